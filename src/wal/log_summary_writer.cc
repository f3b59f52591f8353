#include "wal/log_summary_writer.h"

#include "base/log.h"

namespace pagepool {
namespace {

// Each write starts a thread, and recovery reads the unwritten segments from the log.
constexpr std::size_t kSummariesPerWrite = 4;
// Limits the memory while a write is stuck.
constexpr std::size_t kMaxUnwrittenSummaryCount = 256;

}  // namespace

LogSummaryWriter::LogSummaryWriter(const InstanceConfig& config)
    : path_(get_log_summary_path(std::string(config.data_directory.get_text()))),
      log_block_count_(config.log_block_count) {}

void LogSummaryWriter::add_header(const BatchHeader& header) {
  if (header.lsn < std::exchange(next_lsn_, header.next_lsn)) {  // Batches were abandoned.
    summaries_.clear();
    segment_lsn_.reset();
  }
  const Lsn segment_lsn = round_down(header.lsn, kScanSegmentBlockCount);
  // The first segment gets no summary, because another process may have written its first batch.
  if (std::exchange(segment_lsn_, segment_lsn).value_or(segment_lsn) != segment_lsn) {
    if (summaries_.size() == kMaxUnwrittenSummaryCount) summaries_.erase(summaries_.begin());
    summaries_.emplace_back(segment_lsn);
  }
  if (summaries_.empty()) return;
  summaries_.back().add_header(header);
  write_durable_summaries(header.durable_lsn);
}

void LogSummaryWriter::write_durable_summaries(Lsn durable_lsn) {
  if (summaries_.size() <= kSummariesPerWrite) return;
  if (const std::optional<Status> result = task_.take_result()) {
    if (!*result && !has_failed_) {
      log_warning("{}; the next start may be slower", result->error().message);
    }
    has_failed_ = !*result;
  }
  if (task_.is_pending() || durable_lsn < summaries_.back().get_segment_lsn()) return;

  std::vector<LogSegmentSummary> complete_summaries = std::exchange(summaries_, {});
  summaries_.push_back(std::move(complete_summaries.back()));
  complete_summaries.pop_back();
  task_.start(
      [path = path_, block_count = log_block_count_, summaries = std::move(complete_summaries)] {
        return write_log_summaries(path, block_count, summaries);
      },
      [] {});
}

}  // namespace pagepool
