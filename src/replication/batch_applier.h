#pragma once

#include <optional>
#include <vector>

#include "access/page_writer.h"
#include "replication/stream_context.h"

namespace pagepool {

// Returns the last request of a BatchApplier for a volume record, if it has failed and the log has
// not moved since. Requires MemberLog::is_settled().
[[nodiscard]] std::optional<VolumeRequest> find_failed_volume_request(const StreamContext& context);

// Appends another member's batches to the local log, at the same LSNs. Their pages take the path
// of a client's write, and their volume records that of a volume operation.
class BatchApplier {
 public:
  // Requires MemberLog::is_settled().
  explicit BatchApplier(StreamContext& context);

  // Returns the first error of anything that was submitted.
  Status check_results();
  // Both are as of the last check_results().
  [[nodiscard]] bool is_changing_volume() const;
  [[nodiscard]] bool is_idle() const {
    return !has_volume_request_ && consumed_count_ == channel_.submitted_count.load();
  }

  // Returns false if the call must be repeated in a later step.
  Result<bool> submit_batch(const EncodedBatch& batch);
  // Requires is_idle(). The record takes one LSN. Without an `origin`, the batch is this member's.
  void submit_volume_record(const VolumeRecord& record, const BatchOrigin& origin = {});

 private:
  [[nodiscard]] bool decode_pages(const EncodedBatch& batch);
  void store_control_record(const BatchHeader& header, std::uint64_t position);
  bool request_capacity();
  Result<bool> submit_pages(const EncodedBatch& batch);

  StreamContext& context_;
  Channel& channel_;
  PageWriter writer_;
  std::uint64_t consumed_count_;
  bool has_volume_request_ = false;
  Lsn volume_record_end_lsn_ = 0;  // Of the last one that has not used the mailbox.
  Lsn next_lsn_;
  Lsn verified_lsn_ = 0;              // Of the last batch whose images matched their checksums.
  AlignedBuffer decompressed_pages_;  // Of that batch, by page index.
  std::vector<LoggedRecord> records_;
  std::vector<PageWrite> pages_;
};

}  // namespace pagepool
