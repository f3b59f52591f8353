#include "storage/map/store_reader.h"

#include <algorithm>

#include "storage/map/mirrored_item.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

struct StorePosition {
  std::shared_ptr<const File> file;
  std::uint64_t offset_bytes = 0;
};

// The handlers of its transfers own it.
class RepeatedStoreRead : public std::enable_shared_from_this<RepeatedStoreRead> {
 public:
  struct Request {
    StorePosition position;
    StorePosition probe_position;
    std::size_t size_bytes;
    std::uint32_t copy_count;
    std::uint64_t mirror_offset_bytes;
    StoreReader::Decoder decoder;
    std::shared_ptr<std::optional<Status>> outcome;
  };

  RepeatedStoreRead(IoQueue& queue, Request request)
      : queue_(queue),
        request_(std::move(request)),
        timeout_(kMinTimeout + kTimeoutPerBlock * (request_.size_bytes / kBlockSizeBytes)) {}

  // A new buffer, since the decoder or an overdue transfer may have the previous one.
  void start_attempt() {
    const std::size_t size_bytes = request_.size_bytes;
    buffer_ = std::make_shared<const AlignedBuffer>(size_bytes >= kMaxItemSizeBytes
                                                        ? allocate_huge_buffer(size_bytes)
                                                        : AlignedBuffer(size_bytes));
    copy_offset_bytes_ = started_count_++ % request_.copy_count * request_.mirror_offset_bytes;
    unreadable_bytes_ = 0;
    attempt_errno_ = 0;
    read_range(0, size_bytes);
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(500);
  static constexpr Duration kTimeoutPerBlock = std::chrono::milliseconds(1);
  static constexpr Duration kMaxTimeout = std::chrono::minutes(10);

  void read_range(std::size_t offset_bytes, std::size_t size_bytes) {
    ++pending_count_;
    queue_.enqueue_transfer(
        IoOperation::kRead, *request_.position.file,
        request_.position.offset_bytes + copy_offset_bytes_ + offset_bytes,
        buffer_->get_bytes().subspan(offset_bytes, size_bytes),
        [self = shared_from_this(), buffer = buffer_, offset_bytes, size_bytes](int system_errno) {
          self->complete_range(offset_bytes, size_bytes, system_errno);
        },
        timeout_);
  }

  // Bisects a range with a media error, so that one unreadable block damages only its own item.
  void complete_range(std::size_t offset_bytes, std::size_t size_bytes, int system_errno) {
    if (!is_media_errno(system_errno)) {
      if (system_errno != 0) attempt_errno_ = system_errno;
    } else if (size_bytes > kBlockSizeBytes) {
      const std::size_t half_bytes = pad_to_blocks(size_bytes / 2);
      read_range(offset_bytes, half_bytes);
      read_range(offset_bytes + half_bytes, size_bytes - half_bytes);
    } else {
      std::ranges::fill(buffer_->get_bytes().subspan(offset_bytes, size_bytes), std::byte{0});
      unreadable_bytes_ += size_bytes;
    }
    if (--pending_count_ != 0) return;
    if (attempt_errno_ != 0) return handle_error(attempt_errno_);
    if (request_.decoder(buffer_)) {
      *request_.outcome = Status();
    } else if (unreadable_bytes_ != 0) {
      probe_disk(0);
    } else {
      count_failed_attempt();
    }
  }

  void probe_disk(std::uint32_t copy_index) {
    const auto block = std::make_shared<const AlignedBuffer>(kBlockSizeBytes);
    const StorePosition& position = request_.probe_position;
    queue_.enqueue_transfer(
        IoOperation::kRead, *position.file,
        position.offset_bytes + copy_index * request_.mirror_offset_bytes, block->get_bytes(),
        [self = shared_from_this(), block, copy_index](int system_errno) {
          if (system_errno == 0) return self->count_failed_attempt();
          if (copy_index == 0) return self->probe_disk(1);
          self->handle_error(system_errno);
        },
        timeout_);
  }

  void count_failed_attempt() {
    if (++failed_count_ < kReadAttemptCount * request_.copy_count) return start_attempt();
    *request_.outcome =
        Status(make_error(ErrorCode::kCorruption, "the {} bytes at offset {} of '{}' are damaged",
                          request_.size_bytes, request_.position.offset_bytes, get_path()));
  }

  void handle_error(int system_errno) {
    if (system_errno == IoQueue::kOverdue) {
      timeout_ = std::min(2 * timeout_, kMaxTimeout);
      return start_attempt();
    }
    *request_.outcome = Status(make_system_error(system_errno, "cannot read '{}' at offset {}",
                                                 get_path(), request_.position.offset_bytes));
  }

  [[nodiscard]] const std::string& get_path() const { return request_.position.file->get_path(); }

  IoQueue& queue_;
  Request request_;
  Duration timeout_;
  std::uint32_t started_count_ = 0;
  std::uint32_t failed_count_ = 0;
  // Of the current attempt.
  std::shared_ptr<const AlignedBuffer> buffer_;
  std::uint64_t copy_offset_bytes_ = 0;
  std::size_t pending_count_ = 0;
  std::size_t unreadable_bytes_ = 0;
  int attempt_errno_ = 0;
};

}  // namespace

ReadOutcome StoreReader::start_read(StoreAddress address, std::size_t size_bytes, Copies copies,
                                    StoreAddress probe_address, Decoder decoder) {
  const StoreGeometry& geometry = files_.get_geometry();
  const auto outcome = std::make_shared<std::optional<Status>>();
  const auto find_position = [&](StoreAddress target) -> StorePosition {
    auto file = files_.open_for_reads({geometry.get_segment(target)});
    if (!file) *outcome = Status(Failure(file.error()));
    return {file.value_or(nullptr), geometry.get_file_offset_bytes(target)};
  };
  RepeatedStoreRead::Request request{find_position(address),
                                     find_position(probe_address),
                                     pad_to_blocks(size_bytes),
                                     copies == Copies::kMirrored ? 2U : 1U,
                                     geometry.get_mirror_offset_bytes(),
                                     std::move(decoder),
                                     outcome};
  if (!outcome->has_value())
    std::make_shared<RepeatedStoreRead>(queue_, std::move(request))->start_attempt();
  return outcome;
}

}  // namespace pagepool
