#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "platform/background_task.h"
#include "storage/data_paths.h"
#include "wal/batch_publisher.h"

namespace pagepool {

// The headers of the batches that are only in the log; see MemberState. A successor reads them
// from the log, and can repeat each call after a kill.
class UncommittedTail {
 public:
  UncommittedTail(const SharedState& shared, Waker& waker, const DataPaths& paths,
                  BatchPublisher& publisher);

  // Saves the read of a header, unless earlier ones are missing.
  void add_header(DecodedBatch batch);
  // Starts or finishes the read of the missing headers.
  void load_headers(TimePoint now);
  [[nodiscard]] bool is_loaded() const { return get_loaded_lsn() >= log_.detached_lsn.load(); }
  // They are consecutive from LogState::published_lsn on.
  [[nodiscard]] const std::deque<DecodedBatch>& get_headers() const { return headers_; }

  // Publishes the batches below `committed_lsn`, but no group or volume record above `stored_lsn`.
  void publish_batches(Lsn committed_lsn, Lsn stored_lsn, TimePoint now);
  // Whether the publication waits for the checkpointer, which does not wake the wal_writer.
  [[nodiscard]] bool awaits_checkpointer() const { return awaits_checkpointer_; }
  // Whether the disk space for the volume record of `header` is allocated.
  [[nodiscard]] bool is_volume_record_prepared(const BatchHeader& header) const {
    return header.lsn == log_.published_lsn.load() && has_submitted_volume_record();
  }
  // Whether the submitted volume record belongs to a batch of the tail, or may do so.
  [[nodiscard]] bool owns_volume_operation() const;

  // Requires is_loaded().
  void remove_headers(Lsn first_lsn);

 private:
  [[nodiscard]] Lsn get_loaded_lsn() const {
    return headers_.empty() ? log_.published_lsn.load() : headers_.back().header.next_lsn;
  }
  [[nodiscard]] bool has_submitted_volume_record() const;
  [[nodiscard]] bool try_install_pages(const BatchHeader& header);
  void install_volume_record(const BatchHeader& header);
  void request_volume_operation(const BatchHeader& header, TimePoint now);
  void complete_volume_operation();

  const SharedState& shared_;
  LogState& log_;
  MemberState& member_;
  Waker& waker_;
  const DataPaths& paths_;
  BatchPublisher& publisher_;
  std::deque<DecodedBatch> headers_;
  std::vector<Lsn> superseded_lsns_;  // By the first batch.
  BackgroundTask load_task_;
  std::shared_ptr<std::vector<DecodedBatch>> loaded_headers_;
  TimePoint load_time_;
  bool awaits_checkpointer_ = false;
  bool has_notified_checkpointer_ = false;
  Lsn requested_volume_lsn_ = 0;
  TimePoint volume_retry_time_;
};

}  // namespace pagepool
