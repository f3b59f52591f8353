#pragma once

#include <cstdint>
#include <string>

#include "base/fixed_string.h"
#include "base/result.h"
#include "layout/single_writer.h"

namespace pagepool {

// The effect of a change that another program made to the instance's files, by rising severity.
enum class FileFault : std::uint8_t {
  kNone,
  kUnhealthy,         // A restart would lose nothing, so everything continues.
  kLostVolumeFile,    // Writes, checkpoints and volume operations other than deletions fail.
  kLostRequiredFile,  // Deletions fail too.
};

struct FileStatus {
  using Message = FixedString<1023>;

  [[nodiscard]] bool stops_writes() const { return fault.load() >= FileFault::kLostVolumeFile; }
  // Deleting the volume whose file is lost lets the others be written again.
  [[nodiscard]] bool stops_volume_operation(bool is_deletion) const {
    return fault.load() >=
           (is_deletion ? FileFault::kLostRequiredFile : FileFault::kLostVolumeFile);
  }
  // Describes the current fault, or the last one if there is none now.
  [[nodiscard]] Error get_error() const {
    return {ErrorCode::kIo, std::string(message.load().get_text())};
  }
  // Returns an empty string if every file, the witness file included, is in order.
  [[nodiscard]] std::string describe_current_error() const {
    return std::string(
        (fault.load() != FileFault::kNone ? message.load() : witness_message.load()).get_text());
  }

  // The file_monitor stores `message` and then `fault`.
  Atomic<FileFault, Owner::kFileMonitor> fault;
  PublishedValue<Message, Owner::kFileMonitor> message;
  PublishedValue<Message, Owner::kCheckpointer> witness_message;  // Written by the checkpointer.
};

}  // namespace pagepool
