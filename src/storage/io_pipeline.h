#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "storage/io_queue.h"

namespace pagepool {

using SharedFile = std::shared_ptr<const File>;

Result<SharedFile> open_for_direct_reads(const std::string& path);

// An IoQueue for synchronous code, with its own buffers. After an error it may only be
// destroyed.
class IoPipeline {
 public:
  // Receives the bytes read. It may enqueue requests, but must not wait.
  using ReadHandler = std::function<Status(std::span<const std::byte>)>;
  // Receives the buffer of a failed read. If it fills it and succeeds, the ReadHandler runs.
  using ReadErrorHandler = std::function<Status(std::span<std::byte>)>;

  static Result<IoPipeline> create(IoBackend backend = IoBackend::kAuto);

  void enqueue_read(const SharedFile& file, std::uint64_t offset_bytes, std::size_t size_bytes,
                    ReadHandler handler, ReadErrorHandler error_handler = {});
  // Copies `bytes`.
  void enqueue_write(const SharedFile& file, std::uint64_t offset_bytes,
                     std::span<const std::byte> bytes);

  [[nodiscard]] bool has_capacity() const { return queue_.count_pending() < kQueueDepth; }
  // Both run handlers, and return the first error of a transfer or a handler.
  Status wait_for_capacity() { return wait_until_below(kQueueDepth); }
  Status wait_until_idle() { return wait_until_below(1); }

 private:
  static constexpr std::uint32_t kQueueDepth = 64;

  // The handlers refer to it, and the pipeline can be moved.
  struct Results {
    Status status;
    std::vector<AlignedBuffer> free_buffers;
  };

  // Returns the transfer's buffer.
  std::span<std::byte> add_transfer(IoOperation operation, const SharedFile& file,
                                    std::uint64_t offset_bytes, std::size_t size_bytes,
                                    ReadHandler handler, ReadErrorHandler error_handler);
  Status wait_until_below(std::size_t request_count);

  std::unique_ptr<Results> results_ = std::make_unique<Results>();
  IoQueue queue_{nullptr};
};

}  // namespace pagepool
