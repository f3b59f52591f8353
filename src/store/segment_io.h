#pragma once

#include <functional>
#include <memory>

#include "layout/store_space_state.h"
#include "storage/io_queue.h"
#include "storage/segment_files.h"
#include "store/chunk_pool.h"
#include "store/transfer_limit.h"

namespace pagepool {

// The checkpointer's asynchronous transfers to and from segments. No call blocks.
class SegmentIo {
 public:
  // Runs within process_completions(). A transfer that is overdue fails with ETIMEDOUT, and keeps
  // its buffer and its file until it ends.
  using Handler = std::function<void(Status)>;
  using SharedFile = std::shared_ptr<const File>;

  SegmentIo(SegmentFiles files, std::unique_ptr<IoEngine> engine, StoreSpaceState& state)
      : files_(std::move(files)), state_(state), queue_(std::move(engine)) {}

  [[nodiscard]] SegmentFiles& get_files() { return files_; }
  [[nodiscard]] const StoreGeometry& get_geometry() const { return files_.get_geometry(); }
  [[nodiscard]] IoQueue& get_queue() { return queue_; }
  [[nodiscard]] ChunkPool& get_chunks() { return chunks_; }

  // Offsets are within the segment. `limit` counts the transfer, and outlives this object's use.
  void start_read(SegmentId segment, std::uint64_t offset_bytes, TransferBuffer buffer,
                  TransferLimit& limit, Handler handler);
  // `file` is from SegmentFiles::open_for_writes() for `segment`.
  void start_write(const SharedFile& file, SegmentId segment, std::uint64_t offset_bytes,
                   TransferBuffer buffer, TransferLimit& limit, Handler handler);
  void start_sync(const SharedFile& file, Handler handler);
  // For any file. `limit` may be null.
  void start_transfer(IoOperation operation, const SharedFile& file, std::uint64_t offset_bytes,
                      TransferBuffer buffer, TransferLimit* limit, Handler handler);

  // The time after which a transfer counts as stuck. It grows while transfers are overdue, so that
  // a slow disk makes progress.
  [[nodiscard]] Duration get_timeout() const;
  // For an operation that began with `timeout`, outside this class too.
  void record_overdue_operation(Duration timeout);

  // The role calls these at the start and at the end of each step.
  void process_completions();
  void submit_transfers() { queue_.submit_transfers(); }
  [[nodiscard]] int get_descriptor() const { return queue_.get_descriptor(); }
  [[nodiscard]] bool has_open_failures() const { return !open_failures_.empty(); }

 private:
  SegmentFiles files_;
  StoreSpaceState& state_;
  ChunkPool chunks_;
  std::vector<std::function<void()>> open_failures_;
  Duration raised_timeout_{};
  TimePoint overdue_time_;
  IoQueue queue_;  // Last, so that it is destroyed first.
};

[[nodiscard]] inline bool is_overdue(const Error& error) { return error.system_errno == ETIMEDOUT; }

}  // namespace pagepool
