#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "platform/aligned_buffer.h"
#include "storage/io_queue.h"
#include "storage/segment_files.h"

namespace pagepool {

// The outcome of a read, once it has ended. kCorruption means that the stored bytes are damaged or
// unreadable. After any other error they may be intact.
using ReadOutcome = std::shared_ptr<const std::optional<Status>>;

// Asynchronous reads of the store's metadata, which are repeated until their bytes are valid.
// A read does not refer to this object, and ends in IoQueue::process_completions().
class StoreReader {
 public:
  enum class Copies : std::uint8_t { kSingle, kMirrored };
  // Receives the bytes of each attempt, with zeros for unreadable blocks, at the start of a buffer
  // that it may keep. Returns whether the read is complete.
  using Decoder = std::function<bool(const std::shared_ptr<const AlignedBuffer>&)>;

  StoreReader(SegmentFiles files, IoQueue& queue) : files_(std::move(files)), queue_(queue) {}

  // The range is within a segment, and is padded to whole blocks. If the mirrored item at
  // `probe_address` is unreadable too, an I/O error is the whole disk's, and no damage.
  ReadOutcome start_read(StoreAddress address, std::size_t size_bytes, Copies copies,
                         StoreAddress probe_address, Decoder decoder);

 private:
  SegmentFiles files_;
  IoQueue& queue_;
};

}  // namespace pagepool
