#pragma once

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

namespace pagepool {

// Disk reads per participant. With Linux AIO, each one that has missed takes this much of
// fs.aio-max-nr.
inline constexpr std::uint32_t kMaxFetchCount = 32;
// An I/O request that takes this long is issued once more.
inline constexpr Duration kIoReissueDelay = std::chrono::milliseconds(500);

// One read of one page version into a private buffer.
struct Fetch {
  enum class State : std::uint8_t { kUnused, kInFlight, kOverdue, kFinished };

  State state = State::kUnused;
  PageKey key{};
  PageVersion version;
  bool should_cache = false;
  bool is_cached = false;  // Set by the caller; the fetch is then kept only until the next poll.
  bool is_from_log = false;
  ErrorCode code = ErrorCode::kOk;  // Once finished: kOk, kCorruption or kIo.
  int system_errno = 0;
  TimePoint state_time;          // When it was started, or finished.
  std::uint64_t poll_count = 0;  // The poll in which it finished.
  AlignedBuffer buffer;
  std::shared_ptr<const File> volume_file;
};

// Reads page versions from the log or their volume file, and verifies them. A finished fetch stays
// available until it is released or its buffer is needed.
class PageFetcher {
 public:
  PageFetcher(const SharedState& shared, const PageFiles& files)
      : shared_(shared), files_(files), page_table_(shared) {
    fetches_.reserve(kMaxFetchCount);  // Keeps pointers to elements valid.
  }

  // Returns the finished fetch of this version, or else makes sure that one will finish.
  [[nodiscard]] Fetch* demand_page(PageKey key, PageVersion version, bool should_cache);

  // Starts a fetch unless one exists. Returns false if that would leave too few buffers.
  bool prefetch_page(PageKey key, PageVersion version, bool should_cache);

  void release_fetch(Fetch& fetch);

  // Makes a later poll report progress, for a read that no completion would resume.
  void schedule_retry() { has_scheduled_retry_ = true; }

  // Finishes the reads that have ended. Returns true if demand_page() may give another answer.
  bool poll_fetches();

  // Returns the fetches that the last poll finished.
  [[nodiscard]] std::span<Fetch* const> get_finished_fetches() const { return finished_fetches_; }

  void submit_reads() {
    if (in_flight_count_ != 0) engine_->submit_requests();
  }
  [[nodiscard]] int get_io_descriptor() const { return engine_ ? engine_->get_descriptor() : -1; }
  [[nodiscard]] Duration get_sleep_limit() const;

 private:
  [[nodiscard]] Fetch* allocate_fetch();
  void release_stale_fetches();
  void start_fetch(Fetch& fetch, PageKey key, PageVersion version, bool should_cache);
  Status enqueue_read(Fetch& fetch);
  Result<std::shared_ptr<const File>> open_volume_file(VolumeId volume_id);
  void finish_fetch(Fetch& fetch, int system_errno);

  const SharedState& shared_;
  const PageFiles& files_;
  PageTable page_table_;
  std::vector<Fetch> fetches_;
  std::vector<Fetch*> finished_fetches_;
  std::map<VolumeId, std::shared_ptr<const File>> volume_files_;
  std::vector<IoCompletion> completions_;
  std::uint32_t used_count_ = 0;
  std::uint32_t in_flight_count_ = 0;
  std::uint64_t poll_count_ = 0;
  bool has_scheduled_retry_ = false;
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the buffers.
};

}  // namespace pagepool
