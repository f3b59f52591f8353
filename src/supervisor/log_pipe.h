#pragma once

#include "platform/file_descriptor.h"
#include "supervisor/fork_process.h"

namespace pagepool {

inline constexpr const char* kLoggerName = "logger";

// Carries the log records of all server processes to the logger, the only process that blocks on
// stderr. Records that do not fit into the pipe are dropped.
struct LogPipe {
  static Result<LogPipe> create();

  // The logger exits once every copy of `write_end` is closed, or 1 s after the supervisor.
  [[nodiscard]] ProcessDefinition define_logger() const;

  FileDescriptor read_end;
  FileDescriptor write_end;  // Non-blocking.
};

}  // namespace pagepool
