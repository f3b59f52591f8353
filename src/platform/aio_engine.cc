#include <libaio.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "platform/io_engine.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

void prepare_control_block(iocb* block, const IoRequest& request) {
  const auto offset_bytes = static_cast<long long>(request.offset_bytes);
  switch (request.operation) {
    case IoOperation::kRead:
      ::io_prep_pread(block, request.descriptor, request.buffer.data(), request.buffer.size(),
                      offset_bytes);
      break;
    case IoOperation::kWrite:
    case IoOperation::kDurableWrite:
      ::io_prep_pwrite(block, request.descriptor, request.buffer.data(), request.buffer.size(),
                       offset_bytes);
      if (request.operation == IoOperation::kDurableWrite) block->aio_rw_flags = RWF_DSYNC;
      break;
    case IoOperation::kSyncData:
      ::io_prep_fdsync(block, request.descriptor);
      break;
    case IoOperation::kOpenForReads:
    case IoOperation::kClose:  // io_submit() rejects this, so the request is performed directly.
      *block = {.aio_lio_opcode = IO_CMD_NOOP, .aio_fildes = -1};
      break;
  }
  block->data = reinterpret_cast<void*>(request.tag);  // NOLINT(performance-no-int-to-ptr)
}

class AioEngine final : public IoEngine {
 public:
  AioEngine(io_context_t context, FileDescriptor event, std::uint32_t queue_depth)
      : IoEngine(queue_depth),
        context_(context),
        event_(std::move(event)),
        blocks_(queue_depth),
        events_(queue_depth) {
    for (iocb& block : blocks_) block_pointers_.push_back(&block);
  }
  AioEngine(const AioEngine&) = delete;
  AioEngine& operator=(const AioEngine&) = delete;

  ~AioEngine() override {
    if (::getpid() == creator_pid_) ::io_destroy(context_);
  }

  void submit_requests() override {
    while (!queued_requests_.empty() && in_flight_count_ < blocks_.size()) {
      const std::size_t count =
          std::min(queued_requests_.size(), blocks_.size() - in_flight_count_);
      const int event = event_.get();
      for (std::size_t index = 0; index < count; ++index) {
        prepare_control_block(&blocks_[index], queued_requests_[index]);
        ::io_set_eventfd(&blocks_[index], event);
      }
      const int result = ::io_submit(context_, static_cast<long>(count), block_pointers_.data());
      if (result > 0) {
        in_flight_count_ += result;
        queued_requests_.erase(queued_requests_.begin(), queued_requests_.begin() + result);
      } else if (result == -EAGAIN && in_flight_count_ != 0) {
        return;  // A completion makes room.
      } else {   // If the first request itself is at fault, this reports the same error.
        add_local_completion(perform_request(queued_requests_.front()));
        queued_requests_.pop_front();
        signal_wake_descriptor(event);
      }
    }
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
    drain_wake_descriptor(event_.get());
    if (in_flight_count_ == 0) return;
    timespec no_wait{};
    const int count = ::io_getevents(context_, /*min_nr=*/0, static_cast<long>(events_.size()),
                                     events_.data(), &no_wait);
    for (int index = 0; index < count; ++index, --in_flight_count_) {
      completions.push_back({.tag = reinterpret_cast<std::uint64_t>(events_[index].data),
                             .result = static_cast<std::int64_t>(events_[index].res)});
    }
  }

  [[nodiscard]] int get_descriptor() const override { return event_.get_unverified(); }

 private:
  io_context_t context_;
  FileDescriptor event_;
  std::vector<iocb> blocks_;
  std::vector<iocb*> block_pointers_;
  std::vector<io_event> events_;
  std::size_t in_flight_count_ = 0;
  pid_t creator_pid_ = ::getpid();
};

}  // namespace

Result<std::unique_ptr<IoEngine>> create_aio_engine(QueueDepth queue_depth, EngineOwner owner) {
  PAGEPOOL_ASSIGN(FileDescriptor event, create_wake_event());
  if (owner == EngineOwner::kApplication) PAGEPOOL_TRY(event.enable_guard());
  io_context_t context = nullptr;
  if (const int result = ::io_setup(static_cast<int>(queue_depth.reserved_count), &context);
      result < 0) {
    return make_system_error(
        -result, "cannot create a Linux AIO context with queue_depth={} (limit: fs.aio-max-nr)",
        queue_depth.reserved_count);
  }
  return std::make_unique<AioEngine>(context, std::move(event), queue_depth.max_count);
}

}  // namespace pagepool
