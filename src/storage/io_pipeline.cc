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
  IoPipeline pipeline;
  PAGEPOOL_ASSIGN(pipeline.engine_, create_io_engine(backend, kQueueDepth));
  return pipeline;
}

IoPipeline::Request& IoPipeline::add_request(IoOperation operation, SharedFile file,
                                             std::uint64_t offset_bytes, std::size_t size_bytes) {
  const std::uint64_t tag = next_tag_++;
  Request& request = requests_[tag];
  if (!free_buffers_.empty()) {
    request.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }
  if (request.buffer.get_bytes().size() < size_bytes) request.buffer = AlignedBuffer(size_bytes);
  request.transfer = {operation, file->get_descriptor(), offset_bytes,
                      request.buffer.get_bytes().first(size_bytes), tag};
  request.file = std::move(file);
  engine_->enqueue_request(request.transfer);
  return request;
}

void IoPipeline::enqueue_read(SharedFile file, std::uint64_t offset_bytes, std::size_t size_bytes,
                              ReadHandler handler, ReadErrorHandler error_handler) {
  Request& request = add_request(IoOperation::kRead, std::move(file), offset_bytes, size_bytes);
  request.handler = std::move(handler);
  request.error_handler = std::move(error_handler);
}

void IoPipeline::enqueue_write(SharedFile file, std::uint64_t offset_bytes,
                               std::span<const std::byte> bytes) {
  const Request& request =
      add_request(IoOperation::kWrite, std::move(file), offset_bytes, bytes.size());
  std::ranges::copy(bytes, request.transfer.buffer.begin());
}

Status IoPipeline::complete_request(const IoCompletion& completion) {
  Request request = std::move(requests_.extract(completion.tag).mapped());
  const IoRequest& transfer = request.transfer;
  const bool is_read = transfer.operation == IoOperation::kRead;
  if (const int system_errno = completion.get_errno(transfer.buffer.size())) {
    if (!request.error_handler) {
      return make_system_error(system_errno, "cannot {} '{}' at offset {}",
                               is_read ? "read" : "write", request.file->get_path(),
                               transfer.offset_bytes);
    }
    PAGEPOOL_TRY(request.error_handler(transfer.buffer));
  }
  if (is_read) PAGEPOOL_TRY(request.handler(transfer.buffer));
  free_buffers_.push_back(std::move(request.buffer));
  return {};
}

Status IoPipeline::wait_until_below(std::size_t request_count) {
  std::vector<IoCompletion> completions;
  while (requests_.size() >= request_count) {
    engine_->submit_requests();
    engine_->reap_completions(completions);
    if (completions.empty()) sleep_for(kPollInterval);
    for (const IoCompletion& completion : completions) PAGEPOOL_TRY(complete_request(completion));
  }
  return {};
}

}  // namespace pagepool
