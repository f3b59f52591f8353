#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <span>

#include "access/disk_queue.h"
#include "access/read_mode.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "pool/page_table.h"
#include "storage/page_locator.h"

namespace pagepool {

// The most adjacent pages in one disk read.
inline constexpr std::uint32_t kMaxMergedPageCount = 16;

struct DiskRead;
class ReadClient;

// One attempt to get one page version into a private buffer.
struct Fetch {
  enum class State : std::uint8_t {
    kUnused,
    kPending,
    kFinished,
    kMergedReadFailed,  // The error may be another page's, so this one must be read by itself.
  };

  State state = State::kUnused;
  PageKey key{};
  PageVersion version;
  TrafficClass traffic_class = TrafficClass::kNormal;
  bool should_cache = false;
  bool is_cached = false;  // Set by the caller; the fetch is then kept only until its client runs.
  ImageLocation location;
  // Once finished: kOk, kCorruption or kIo; or kResourceExhausted or kPermissionDenied, if the
  // limits or credentials of an attached process prevented the read.
  ErrorCode code = ErrorCode::kOk;
  int system_errno = 0;
  DiskRead* read = nullptr;
  std::span<const std::byte> bytes;  // Once finished with kOk.
};

// Returns the most bytes that a read of up to `page_count` pages transfers. A compressed record can
// start anywhere in a block.
[[nodiscard]] constexpr std::size_t get_max_transfer_size(std::size_t page_count,
                                                          std::size_t page_size_bytes) {
  return page_count * page_size_bytes + kBlockSizeBytes;
}

// One I/O request for consecutive pages. It is in use until all of its fetches are released.
struct DiskRead {
  enum class State : std::uint8_t {
    kQueued,
    kStarted,  // It counts as in flight, and awaits the next submission.
    kInFlight,
    kOverdue,
    kFinished,
  };

  [[nodiscard]] bool is_submitted() const { return state > State::kStarted; }
  // For a read that has started and not finished.
  [[nodiscard]] bool awaits_volume_file() const { return get_file_id() != 0 && !volume_file; }
  // For the VolumeFileCache; 0 if the file is one of PageFiles.
  [[nodiscard]] VolumeId get_file_id() const {
    if (location.source == ImageSource::kStore) return location.file_index;
    return location.is_in_volume_file() ? first_key.volume_id : 0;
  }
  [[nodiscard]] std::span<Fetch> get_fetches() { return std::span(fetches).first(page_count); }
  [[nodiscard]] bool covers_page(PageKey key) const {
    return key.page_number - first_key.page_number < page_count &&
           key.volume_id == first_key.volume_id;
  }
  [[nodiscard]] Fetch* find_fetch(PageKey key, PageVersion version) {
    if (!covers_page(key)) return nullptr;
    Fetch& fetch = fetches[key.page_number - first_key.page_number];
    return fetch.state != Fetch::State::kUnused && fetch.version == version ? &fetch : nullptr;
  }

  // Before the submission, these take the page after the last one that either has taken.
  // A skipped page needs no fetch from this read, which spans it if a later page is appended.
  // With `is_packed`, images are merged if their blocks are near each other, in any order, and
  // otherwise only if they are where a flat file would have them.
  bool try_append_fetch(const Fetch& fetch, std::uint64_t page_size_bytes, bool is_packed);
  bool try_skip_page(PageKey key);

  State state = State::kFinished;
  PageKey first_key{};
  std::uint32_t page_count = 0;     // Up to the last fetch. That of a skipped page is unused.
  std::uint32_t skipped_count = 0;  // After the last fetch.
  std::uint32_t max_page_count = 0;
  std::uint32_t unreleased_count = 0;
  std::uint64_t sequence = 0;     // In the order of arrival.
  ImageLocation location;         // The whole blocks that contain all images.
  std::optional<FlowIndex> flow;  // Unless it passes the DiskShares and the DiskQueue.
  bool needs_ticket = false;
  int submission_errno = 0;  // If not 0, the next poll fails the read.
  std::optional<DiskTicket> ticket;
  TimePoint state_time;  // When its share is due, or it took its ticket, started or finished.
  std::uint64_t poll_count = 0;  // The poll in which it finished.
  ReadClient* client = nullptr;
  std::list<DiskRead>::iterator position;  // In the list of `client`.
  DiskRead* next_queued = nullptr;
  AlignedBuffer buffer;               // From the submission on.
  std::shared_ptr<File> volume_file;  // Null unless that is the source and is open.
  std::array<Fetch, kMaxMergedPageCount> fetches;
};

}  // namespace pagepool
