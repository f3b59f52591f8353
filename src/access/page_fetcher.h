#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "access/disk_queue.h"
#include "access/disk_read.h"
#include "access/disk_shares.h"
#include "access/page_files.h"
#include "access/read_engines.h"
#include "access/volume_file_cache.h"
#include "layout/shared_state.h"
#include "platform/extent_cache.h"
#include "pool/live_page_locator.h"

namespace pagepool {

// Disk reads in flight per participant, while fewer than this many are overdue. With Linux AIO,
// each one that has missed takes this much of fs.aio-max-nr.
inline constexpr std::uint32_t kMaxFetchCount = ReadEngines::kQueueDepth / 2;
// An I/O request that takes this long is issued once more.
inline constexpr Duration kIoReissueDelay = std::chrono::milliseconds(500);

class PageFetcher;

// Disk reads that have outlived their PageFetcher. Destruction waits for them.
struct DetachedReads {
  std::vector<AlignedBuffer> buffers;
  ReadEngines engines;
};

// One of the requesters that share a PageFetcher, which must outlive its reads: a connection, or an
// asynchronous request of the library. It owns the reads that are requested during its ReadTurn.
class ReadClient {
 public:
  explicit ReadClient(PageFetcher& fetcher) : fetcher_(fetcher) {}
  ReadClient(const ReadClient&) = delete;
  ReadClient& operator=(const ReadClient&) = delete;
  ~ReadClient() { release_reads(); }

  // Whether repeating the last demand is known to be useless.
  [[nodiscard]] bool is_waiting() const;
  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }
  void release_reads();

 private:
  friend class PageFetcher;
  friend class ReadTurn;

  PageFetcher& fetcher_;
  std::list<DiskRead> reads_;            // By DiskRead::sequence.
  std::optional<PageKey> awaited_key_;   // Until one of `reads_` that covers it changes its state.
  std::uint64_t demanded_sequence_ = 0;  // Of the read for the last demand.
  // The last demand that waited for a read of another client.
  PageKey shared_key_{};
  std::uint64_t shared_sequence_ = 0;  // 0 after any other demand.
};

// Reads page versions from where the PageLocator finds them, and decodes them.
//
// A read waits for its flow's share of the disk, and then in the DiskQueue. Each client may
// prefetch an equal share of the reads in flight. A finished read keeps its buffer for its client
// and no longer counts as in flight, so a client that stalls delays no other. Only the constructor
// throws: a later allocation failure fails the fetch.
class PageFetcher {
 public:
  PageFetcher(const SharedState& shared, ProcessSlot& slot, const PageFiles& files);
  ~PageFetcher();

  // Returns the finished fetch of this version, or else makes sure that one will finish.
  [[nodiscard]] Fetch* demand_page(PageKey key, PageVersion version, ReadMode mode);

  // Requests a fetch unless one exists. A page that follows an unsubmitted one, in its volume and
  // on disk, shares its disk read. Returns false if the client has its share of the disk reads.
  bool prefetch_page(PageKey key, PageVersion version, ReadMode mode);

  // Reports that the client's next page needs no fetch. Returns true if a disk read can span it.
  bool skip_page(PageKey key);

  void release_fetch(Fetch& fetch);

  // Applies to the reads that are requested from now on. A service starts with true.
  void set_background_priority(bool is_background) { is_background_ = is_background; }

  // Makes a poll return true soon, for a client that waits for something other than a read.
  void schedule_retry() { has_scheduled_retry_ = true; }

  // Finishes the reads that have ended. Returns true if demand_page() may give another answer.
  bool poll_fetches();

  // Returns the fetches that the last poll finished.
  [[nodiscard]] std::span<Fetch* const> get_finished_fetches() const { return finished_fetches_; }

  // In an attached process it can wait for the disk, so call it outside a step there.
  void submit_reads();
  // Call it directly before the destruction, which then does not wait. If it throws, it has no
  // effect.
  void detach_reads(std::list<DetachedReads>& destination);
  [[nodiscard]] int get_io_descriptor() const { return engines_.get_descriptor(); }
  [[nodiscard]] Duration get_sleep_limit() const;
  // Whether a read waits in the DiskQueue, which wakes the slot and not the I/O descriptor.
  [[nodiscard]] bool awaits_admission() const {
    return first_queued_ != nullptr && count_startable_reads() != 0;
  }
  [[nodiscard]] std::uint64_t count_requested_reads() const { return last_sequence_; }
  [[nodiscard]] bool has_reads_in_flight() const { return !started_reads_.empty(); }

 private:
  friend class ReadClient;
  friend class ReadTurn;

  [[nodiscard]] std::optional<Fetch> make_fetch(PageKey key, PageVersion version, ReadMode mode);
  [[nodiscard]] bool has_image_moved(const Fetch& fetch) const;
  [[nodiscard]] bool is_current(const Fetch& fetch) const;
  [[nodiscard]] const DiskRead* find_caching_read(PageKey key, PageVersion version) const;
  [[nodiscard]] bool is_read_in_flight(std::uint64_t sequence) const;
  [[nodiscard]] bool can_prefetch() const;
  [[nodiscard]] Duration get_completion_timeout() const;

  template <typename Predicate>
  void release_finished_fetches(ReadClient& client, const Predicate& should_release);
  void release_cached_fetches(ReadClient& client);
  void release_stale_fetches();
  bool release_oldest_read();
  bool abandon_overdue_read(PageKey demanded_key);
  void abandon_read(DiskRead& read);
  void release_read(DiskRead& read);
  void release_client_reads(ReadClient& client);
  void move_read(DiskRead& read, ReadClient* client);

  [[nodiscard]] DiskRead* create_read(const Fetch& fetch, std::uint32_t max_page_count);
  void queue_read(DiskRead& read, bool is_repeated);
  void enter_disk_queue(DiskRead& read, bool is_first);
  void resume_delayed_reads();
  [[nodiscard]] Duration get_admission_timeout() const;
  [[nodiscard]] std::size_t count_startable_reads() const;
  void reserve_reads(std::size_t read_count);
  void extend_read_limit(TimePoint now);
  void take_ticket(DiskRead& read);
  [[nodiscard]] bool poll_admission(DiskRead& read);
  void release_ticket(DiskRead& read);
  void start_queued_reads();
  void start_read(DiskRead& read);
  void fail_read(DiskRead& read, int system_errno);
  Status prepare_read(DiskRead& read);
  void resume_reads(const VolumeFileCache::FinishedOpen& open);
  [[nodiscard]] bool is_device_busy() const;
  [[nodiscard]] bool may_block_on_metadata(const DiskRead& read, int descriptor) const;
  void submit_read(DiskRead& read, int descriptor);
  void free_unused_memory();
  static void set_read_state(DiskRead& read, DiskRead::State state);
  void finish_read(DiskRead& read, int system_errno);
  void report_read(DiskRead& read, int system_errno);
  void finish_fetch(const DiskRead& read, Fetch& fetch, int system_errno);

  const SharedState& shared_;
  ProcessSlot& slot_;
  SlotIndex slot_index_;
  DiskQueue disk_queue_;
  DiskShares disk_shares_{shared_.header->disk_queue.read_shares};
  bool is_background_ = slot_.role.load() != Role::kWorker && slot_.role.load() != Role::kAttached;
  const PageFiles& files_;
  EngineOwner engine_owner_;
  PageTable page_table_;
  LivePageLocator locator_{shared_};
  bool has_segments_ = shared_.get_config().has_feature(TestFeature::kSegments);
  const bool is_packed_ = shared_.get_config().has_feature(TestFeature::kPackedLog);
  ReadClient default_client_{*this};  // Outside any ReadTurn.
  ReadClient orphan_client_{*this};   // Has the unfinished reads that their clients have released.
  ReadClient* client_ = &default_client_;
  std::uint32_t reading_client_count_ = 0;  // The clients that have reads.
  std::list<DiskRead> unused_reads_;
  std::array<std::vector<AlignedBuffer>, 2> unused_buffers_;  // For one page, and for several.
  DiskRead* first_delayed_ = nullptr;  // These wait for their share, in the order of `state_time`.
  DiskRead* first_queued_ = nullptr;
  DiskRead* last_queued_ = nullptr;
  std::vector<DiskRead*> started_reads_;  // In the order of their start, until they finish.
  std::int32_t overdue_count_ = 0;        // Among those.
  std::size_t extended_limit_ = 0;        // Of `started_reads_`, while many are overdue.
  std::uint32_t abandoned_count_ = 0;     // Submitted reads, since any read last ended.
  std::vector<Fetch*> finished_fetches_;
  Fetch allocation_failure_{.code = ErrorCode::kResourceExhausted, .system_errno = ENOMEM};
  VolumeFileCache volume_files_;
  std::vector<std::shared_ptr<File>> unused_files_;  // Of an application, until submit_reads().
  std::array<ExtentCache, kImageSourceCount> extent_caches_;  // Only a worker has them.
  std::vector<IoCompletion> completions_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t poll_count_ = 0;
  bool has_scheduled_retry_ = false;                // For a read that no completion would resume.
  TimePoint engine_retry_time_ = TimePoint::min();  // When to try for an asynchronous engine.
  ReadEngines engines_;
};

// While it exists, demands and prefetches are those of `client`.
class ReadTurn {
 public:
  explicit ReadTurn(ReadClient& client) : fetcher_(client.fetcher_) { fetcher_.client_ = &client; }
  ReadTurn(const ReadTurn&) = delete;
  ReadTurn& operator=(const ReadTurn&) = delete;
  ~ReadTurn() {
    ReadClient& client = *std::exchange(fetcher_.client_, &fetcher_.default_client_);
    if (client.has_reads()) fetcher_.release_cached_fetches(client);
  }

 private:
  PageFetcher& fetcher_;
};

inline bool ReadClient::is_waiting() const {
  return awaited_key_ || (shared_sequence_ != 0 && fetcher_.is_read_in_flight(shared_sequence_));
}

inline void ReadClient::release_reads() {
  if (has_reads()) fetcher_.release_client_reads(*this);
}

}  // namespace pagepool
