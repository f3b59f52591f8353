#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "platform/io_engine.h"

namespace pagepool {

using SharedFile = std::shared_ptr<const File>;

Result<SharedFile> open_for_direct_reads(const std::string& path);

// Keeps many direct transfers in flight for synchronous code. After an error it may only be
// destroyed.
class IoPipeline {
 public:
  // Receives the bytes read. It may enqueue requests, but must not wait.
  using ReadHandler = std::function<Status(std::span<const std::byte>)>;
  // Receives the buffer of a failed read. If it fills it and succeeds, the ReadHandler runs.
  using ReadErrorHandler = std::function<Status(std::span<std::byte>)>;

  static Result<IoPipeline> create(IoBackend backend = IoBackend::kAuto);

  void enqueue_read(SharedFile file, std::uint64_t offset_bytes, std::size_t size_bytes,
                    ReadHandler handler, ReadErrorHandler error_handler = {});
  // Copies `bytes`.
  void enqueue_write(SharedFile file, std::uint64_t offset_bytes, std::span<const std::byte> bytes);

  [[nodiscard]] bool has_capacity() const { return requests_.size() < kQueueDepth; }
  // Both run handlers, and return the first error of a transfer or a handler.
  Status wait_for_capacity() { return wait_until_below(kQueueDepth); }
  Status wait_until_idle() { return wait_until_below(1); }

 private:
  static constexpr std::uint32_t kQueueDepth = 64;

  struct Request {
    SharedFile file;
    IoRequest transfer;
    AlignedBuffer buffer;
    ReadHandler handler;
    ReadErrorHandler error_handler;
  };

  Request& add_request(IoOperation operation, SharedFile file, std::uint64_t offset_bytes,
                       std::size_t size_bytes);
  Status complete_request(const IoCompletion& completion);
  Status wait_until_below(std::size_t request_count);

  std::map<std::uint64_t, Request> requests_;  // By tag.
  std::uint64_t next_tag_ = 0;
  std::vector<AlignedBuffer> free_buffers_;
  std::unique_ptr<IoEngine> engine_;  // Destroyed first, which waits for the transfers in flight.
};

}  // namespace pagepool
