#include "checkpoint/witness_writer.h"

#include "base/log.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

constexpr Duration kWriteInterval = std::chrono::milliseconds(500);

}  // namespace

void WitnessWriter::run_step() {
  if (path_.empty()) return;
  if (const std::optional<Status> result = task_.take_result()) {
    if (!*result && !has_failed_) log_warning("{}", result->error().message);
    has_failed_ = !*result;
  }
  const Lsn published_lsn = shared_.header->log.published_lsn.load();
  const bool is_current = published_lsn == recorded_lsn_ && !has_failed_;
  if (is_current || task_.is_pending() || get_time() < next_write_time_) return;

  recorded_lsn_ = published_lsn;
  next_write_time_ = get_time() + kWriteInterval;
  const InstanceConfig& config = shared_.get_config();
  const WitnessRecord record{config.instance_id, config.start_epoch, published_lsn};
  task_.start([path = path_, record] { return persist_witness(path, record); }, [] {});
}

}  // namespace pagepool
