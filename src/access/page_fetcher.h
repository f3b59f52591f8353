#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "access/page_files.h"
#include "layout/shared_state.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/io_engine.h"
#include "pool/page_table.h"
#include "pool/run_table.h"

namespace pagepool {

// Disk reads per participant. With Linux AIO, each one that has missed takes this much of
// fs.aio-max-nr.
inline constexpr std::uint32_t kMaxFetchCount = 32;
// An I/O request that takes this long is issued once more.
inline constexpr Duration kIoReissueDelay = std::chrono::milliseconds(500);

// The most adjacent pages in one disk read.
inline constexpr std::uint32_t kMaxMergedPageCount = 16;

// One attempt to get one page version into a private buffer.
struct Fetch {
  enum class State : std::uint8_t {
    kUnused,
    kInFlight,
    kFinished,
    kMergedReadFailed,  // The error may be another page's, so this one must be read by itself.
  };

  State state = State::kUnused;
  PageKey key{};
  PageVersion version;
  bool should_cache = false;
  bool is_cached = false;  // Set by the caller; the fetch is then kept only until the next poll.
  ImageLocation location;
  // Once finished: kOk, kCorruption or kIo; or kResourceExhausted or kPermissionDenied, if the
  // limits or credentials of an attached process prevented the read.
  ErrorCode code = ErrorCode::kOk;
  int system_errno = 0;
  std::uint32_t read_index = 0;
  std::span<const std::byte> bytes;  // Valid once finished.
};

// Reads page versions from the log, the spare file or their volume file, and verifies them. A
// finished fetch stays available until it is released or its buffer is needed. Only the constructor
// throws: a later allocation failure fails the fetch.
class PageFetcher {
 public:
  PageFetcher(const SharedState& shared, ProcessSlot& slot, const PageFiles& files);

  // Returns the finished fetch of this version, or else makes sure that one will finish.
  [[nodiscard]] Fetch* demand_page(PageKey key, PageVersion version, bool should_cache);

  // Starts a fetch unless one exists. A page that follows the last unsubmitted one, in its volume
  // and on disk, shares its disk read. Returns false if too few disk reads would be left.
  bool prefetch_page(PageKey key, PageVersion version, bool should_cache);

  void release_fetch(Fetch& fetch);

  // Finishes the reads that have ended. Returns true if demand_page() may give another answer.
  bool poll_fetches();

  // Returns the fetches that the last poll finished.
  [[nodiscard]] std::span<Fetch* const> get_finished_fetches() const { return finished_fetches_; }

  void submit_reads();
  [[nodiscard]] int get_io_descriptor() const { return engine_ ? engine_->get_descriptor() : -1; }
  [[nodiscard]] Duration get_sleep_limit() const;

 private:
  // One I/O request. It is in use until all of its fetches are released.
  struct DiskRead {
    enum class State : std::uint8_t { kUnused, kInFlight, kOverdue, kFinished };

    [[nodiscard]] std::span<Fetch> get_fetches() { return std::span(fetches).first(page_count); }
    [[nodiscard]] Fetch* find_fetch(PageKey key, PageVersion version);

    State state = State::kUnused;
    PageKey first_key{};
    std::uint32_t page_count = 0;  // 0 while unused.
    std::uint32_t max_page_count = 0;
    std::uint32_t unreleased_count = 0;
    std::uint64_t offset_bytes = 0;
    TimePoint state_time;          // When it was started, or finished.
    std::uint64_t poll_count = 0;  // The poll in which it finished.
    AlignedBuffer buffer;
    std::shared_ptr<const File> volume_file;  // Null unless that is the source.
    std::array<Fetch, kMaxMergedPageCount> fetches;
  };

  [[nodiscard]] Fetch make_fetch(PageKey key, PageVersion version, bool should_cache) const;
  [[nodiscard]] bool is_current(const Fetch& fetch) const;
  [[nodiscard]] bool can_append(const DiskRead& read, const Fetch& fetch) const;
  void append_fetch(DiskRead& read, Fetch fetch);
  [[nodiscard]] DiskRead* allocate_read();
  void release_stale_fetches();
  std::int32_t count_disk_reads(std::int32_t increment);
  void start_read(DiskRead& read, const Fetch& fetch, std::uint32_t max_page_count);
  Status prepare_read(DiskRead& read);
  void enqueue_read(DiskRead& read, int descriptor);
  Result<std::shared_ptr<const File>> open_volume_file(VolumeId volume_id);
  void finish_read(DiskRead& read, int system_errno);
  void finish_fetch(const DiskRead& read, Fetch& fetch, int system_errno);
  void free_merged_buffers();

  const SharedState& shared_;
  ProcessSlot& slot_;
  const PageFiles& files_;
  EngineOwner engine_owner_;
  PageTable page_table_;
  std::vector<DiskRead> reads_;
  std::vector<DiskRead*> unsubmitted_reads_;
  std::vector<Fetch*> finished_fetches_;
  std::map<VolumeId, std::shared_ptr<const File>> volume_files_;
  std::vector<IoCompletion> completions_;
  std::uint32_t used_count_ = 0;  // This and the next count disk reads.
  std::uint32_t in_flight_count_ = 0;
  std::uint64_t poll_count_ = 0;
  bool has_scheduled_retry_ = false;  // For a read that no completion would resume.
  bool has_merged_buffers_ = false;
  TimePoint engine_retry_time_ = TimePoint::min();  // When to try for an asynchronous engine.
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the buffers.
};

}  // namespace pagepool
