#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "layout/instance_config.h"
#include "platform/background_task.h"
#include "storage/log_summary.h"

namespace pagepool {

// Collects the wal_writer's batch headers and saves them as summaries, without blocking.
class LogSummaryWriter {
 public:
  explicit LogSummaryWriter(const InstanceConfig& config);

  // Call it for every batch, in LSN order.
  void add_header(const BatchHeader& header);

 private:
  void write_durable_summaries(Lsn durable_lsn);

  std::string path_;
  std::uint64_t log_block_count_;
  Lsn next_lsn_ = 0;
  std::optional<Lsn> segment_lsn_;            // Of the previous header.
  std::vector<LogSegmentSummary> summaries_;  // Unwritten. The last one is incomplete.
  BackgroundTask task_;
  bool has_failed_ = false;
};

}  // namespace pagepool
