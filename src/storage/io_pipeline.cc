#include "storage/io_pipeline.h"

#include <algorithm>

#include "platform/clock.h"

namespace pagepool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(20);

}  // namespace

Result<SharedFile> open_for_direct_reads(const std::string& path) {
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDONLY | O_DIRECT));
  return std::make_shared<const File>(std::move(file));
}

Result<IoPipeline> IoPipeline::create(IoBackend backend) {
  PAGEPOOL_ASSIGN(auto engine, create_io_engine(backend, kQueueDepth));
  IoPipeline pipeline;
  pipeline.queue_ = IoQueue(std::move(engine));
  return pipeline;
}

std::span<std::byte> IoPipeline::add_transfer(IoOperation operation, const SharedFile& file,
                                              std::uint64_t offset_bytes, std::size_t size_bytes,
                                              ReadHandler handler, ReadErrorHandler error_handler) {
  const auto buffer = std::make_shared<AlignedBuffer>();
  if (!results_->free_buffers.empty()) {
    *buffer = std::move(results_->free_buffers.back());
    results_->free_buffers.pop_back();
  }
  if (buffer->get_bytes().size() < size_bytes) *buffer = AlignedBuffer(size_bytes);
  const std::span<std::byte> bytes = buffer->get_bytes().first(size_bytes);
  auto complete = [=, handler = std::move(handler),
                   error_handler = std::move(error_handler)](int system_errno) -> Status {
    if (system_errno != 0 && !error_handler) {
      return make_system_error(system_errno, "cannot {} '{}' at offset {}",
                               operation == IoOperation::kRead ? "read" : "write", file->get_path(),
                               offset_bytes);
    }
    if (system_errno != 0) PAGEPOOL_TRY(error_handler(bytes));
    return handler ? handler(bytes) : Status();
  };
  queue_.enqueue_transfer(
      operation, *file, offset_bytes, bytes,
      [&results = *results_, buffer, complete = std::move(complete)](int system_errno) {
        if (results.status) results.status = complete(system_errno);
        results.free_buffers.push_back(std::move(*buffer));
      });
  return bytes;
}

void IoPipeline::enqueue_read(const SharedFile& file, std::uint64_t offset_bytes,
                              std::size_t size_bytes, ReadHandler handler,
                              ReadErrorHandler error_handler) {
  add_transfer(IoOperation::kRead, file, offset_bytes, size_bytes, std::move(handler),
               std::move(error_handler));
}

void IoPipeline::enqueue_write(const SharedFile& file, std::uint64_t offset_bytes,
                               std::span<const std::byte> bytes) {
  std::ranges::copy(
      bytes, add_transfer(IoOperation::kWrite, file, offset_bytes, bytes.size(), {}, {}).begin());
}

Status IoPipeline::wait_until_below(std::size_t request_count) {
  while (results_->status && queue_.count_pending() >= request_count) {
    queue_.submit_transfers();
    if (!queue_.process_completions()) sleep_for(kPollInterval);
  }
  return results_->status;
}

}  // namespace pagepool
