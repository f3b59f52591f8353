#include "access/page_fetcher.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "access/process_errors.h"
#include "platform/access_time.h"
#include "pool/segment_locator.h"
#include "pool/volume_table.h"
#include "storage/page_record.h"

namespace pagepool {
namespace {

// The clients that have reads divide this many prefetches among them.
constexpr std::uint32_t kMaxPrefetchCount = kMaxFetchCount * 3 / 4;
// However small its share, a client gets this many pages for the cost of resuming its request.
constexpr std::uint32_t kMinPrefetchPageCount = 4;
// The pages that a merged read skips can each need a read beyond the share.
constexpr std::uint32_t kMaxClientReadCount = kMaxFetchCount + kMaxMergedPageCount;
// If clients give up on this many reads and none ends, the whole device counts as stalled. Each
// read keeps its buffer, so further ones start at growing intervals until one ends.
constexpr std::uint32_t kMaxAbandonedCount = 4 * kMaxFetchCount;
// With more overdue reads the device counts as stalled, and a third read of a page is of no use.
constexpr std::uint32_t kMaxIsolatedOverdueCount = 8;
// Enough for the reads in flight and those of the previous poll.
constexpr std::uint32_t kMaxUnusedCount = 2 * kMaxFetchCount;
// With the checkpointer's and the log's writes, this many reads fit a device queue of 128.
constexpr std::uint32_t kMaxDirectReadCount = 52;
// Each further read can block a kernel thread, and 1,500 processes would exhaust kernel.pid_max.
// A worker limits those threads. In an attached process that affects the application's own I/O, so
// it first limits its prefetches.
constexpr std::uint32_t kMaxBusyPrefetchCount = 8;
// After this time a failed fetch is repeated, and a page that its client has passed is released.
constexpr Duration kFetchLifetime = std::chrono::milliseconds(250);
constexpr Duration kRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kOverduePollInterval = std::chrono::milliseconds(20);
constexpr Duration kPacingPollInterval = std::chrono::milliseconds(50);
constexpr Duration kEngineRetryInterval = std::chrono::seconds(1);

std::uint32_t get_read_cost(const DiskRead& read) {
  return kReadOperationCost + read.location.size_bytes / kBlockSizeBytes;
}

int get_read_errno(const Error& error) {
  return error.system_errno != 0 ? error.system_errno : EIO;
}

}  // namespace

PageFetcher::PageFetcher(const SharedState& shared, ProcessSlot& slot, const PageFiles& files)
    : shared_(shared),
      slot_(slot),
      slot_index_(&slot - shared.slots.data()),
      disk_queue_(shared),
      files_(files),
      engine_owner_(slot.role.load() == Role::kAttached ? EngineOwner::kApplication
                                                        : EngineOwner::kServer),
      page_table_(shared),
      volume_files_(shared, files.volume_directory, slot.role.load(), engines_),
      engines_(shared.get_config().io_backend, engine_owner_) {
  if (slot.role.load() == Role::kWorker) {
    extent_caches_ = {ExtentCache(files.volume_directory), ExtentCache(files.spare),
                      ExtentCache(files.log), ExtentCache(files.volume_directory)};
  }
  for (std::vector<AlignedBuffer>& buffers : unused_buffers_) buffers.reserve(kMaxUnusedCount);
  reserve_reads(ReadEngines::kQueueDepth);
}

PageFetcher::~PageFetcher() {
  engines_.destroy_engines();  // Waits for the reads in flight, before their buffers are freed.
  default_client_.reads_.clear();
  orphan_client_.reads_.clear();
}

void PageFetcher::detach_reads(std::list<DetachedReads>& destination) {
  DetachedReads& detached = destination.emplace_back(
      DetachedReads{std::vector<AlignedBuffer>(started_reads_.size()),
                    ReadEngines(shared_.get_config().io_backend, engine_owner_)});
  for (std::size_t index = 0; index < started_reads_.size(); ++index)
    detached.buffers[index] = std::move(started_reads_[index]->buffer);
  std::swap(detached.engines, engines_);
}

Fetch* PageFetcher::demand_page(PageKey key, PageVersion version, ReadMode mode) {
  ReadClient& client = *client_;
  client.awaited_key_.reset();
  const std::uint64_t shared_sequence = std::exchange(client.shared_sequence_, 0);
  std::uint32_t overdue_count = 0;
  const std::uint32_t max_repetition_count =
      std::cmp_less_equal(overdue_count_, kMaxIsolatedOverdueCount) ? 2 : 1;
  bool is_pending = false;
  bool is_repeated = false;
  for (auto next = client.reads_.begin(); next != client.reads_.end();) {
    DiskRead& read = *next++;
    Fetch* fetch = read.find_fetch(key, version);
    if (fetch == nullptr) continue;
    is_repeated = true;
    client.demanded_sequence_ = read.sequence;
    if (fetch->state == Fetch::State::kPending) {
      fetch->should_cache |= is_caching_mode(mode);
      is_pending |=
          read.state != DiskRead::State::kOverdue || ++overdue_count > max_repetition_count;
    } else if (fetch->state == Fetch::State::kFinished &&
               (fetch->code == ErrorCode::kOk || read.poll_count == poll_count_ ||
                get_time() - read.state_time < kFetchLifetime)) {
      return fetch;
    } else {
      release_fetch(*fetch);
    }
  }
  if (is_pending) {
    client.awaited_key_ = key;
    return nullptr;
  }

  // The page may not be cached when this client runs, so it relies on only one such read.
  if (const DiskRead* read = find_caching_read(key, version);
      read != nullptr && (client.shared_key_ != key || read->sequence == shared_sequence)) {
    client.shared_key_ = key;
    client.shared_sequence_ = read->sequence;
    return nullptr;
  }

  if (client.reads_.size() < kMaxClientReadCount || release_oldest_read() ||
      abandon_overdue_read(key)) {
    const std::optional<Fetch> fetch = make_fetch(key, version, mode);
    if (!fetch) return nullptr;
    DiskRead* read = create_read(*fetch, is_repeated ? 1 : kMaxMergedPageCount);
    if (read == nullptr) return &allocation_failure_;
    if (!is_repeated) client.demanded_sequence_ = read->sequence;
    client.awaited_key_ = key;
    queue_read(*read, is_repeated);
    if (read->state != DiskRead::State::kFinished) return nullptr;
    if (read->unreleased_count != 0) return read->fetches.data();
  }
  if (count_startable_reads() != 0) has_scheduled_retry_ = true;
  return nullptr;
}

bool PageFetcher::prefetch_page(PageKey key, PageVersion version, ReadMode mode) {
  std::list<DiskRead>& reads = client_->reads_;
  if (std::any_of(reads.begin(), reads.end(),
                  [&](DiskRead& read) { return read.find_fetch(key, version) != nullptr; }) ||
      find_caching_read(key, version) != nullptr) {
    skip_page(key);
    return true;
  }
  const std::optional<Fetch> fetch = make_fetch(key, version, mode);
  if (!fetch) return false;
  for (auto read = reads.rbegin(); read != reads.rend() && !read->is_submitted(); ++read) {
    const std::uint32_t old_cost = get_read_cost(*read);
    if (!read->try_append_fetch(*fetch, shared_.get_config().page_size_bytes, is_packed_)) continue;
    if (read->flow && disk_shares_.is_pacing())
      disk_shares_.reserve_start_time(*read->flow, get_read_cost(*read) - old_cost, get_time());
    skip_page(key);
    return true;
  }
  // A refusal would end the read that skips this page.
  const bool is_skipped = skip_page(key) && reads.size() < kMaxPrefetchCount + kMaxMergedPageCount;
  if (!is_skipped && !can_prefetch()) {
    release_stale_fetches();
    if (!can_prefetch()) return false;
  }
  DiskRead* read = create_read(*fetch, kMaxMergedPageCount);
  if (read != nullptr) queue_read(*read, /*is_repeated=*/false);
  return read != nullptr;
}

bool PageFetcher::skip_page(PageKey key) {
  std::list<DiskRead>& reads = client_->reads_;
  for (auto read = reads.rbegin(); read != reads.rend() && !read->is_submitted(); ++read) {
    if (read->try_skip_page(key)) return true;
  }
  return false;
}

// Returns nothing while the page's leaf is unloaded.
std::optional<Fetch> PageFetcher::make_fetch(PageKey key, PageVersion version, ReadMode mode) {
  const std::optional<ImageLocation> location =
      has_segments_ ? SegmentLocator(shared_).locate_image(key, version.lsn)
                    : locator_.locate_image(key, version.lsn);
  if (!location) {
    schedule_retry();
    return std::nullopt;
  }
  return Fetch{
      .state = Fetch::State::kPending,
      .key = key,
      .version = version,
      .traffic_class = is_background_ ? TrafficClass::kBackground : get_traffic_class(mode),
      .should_cache = is_caching_mode(mode),
      .location = *location};
}

bool PageFetcher::has_image_moved(const Fetch& fetch) const {
  return has_segments_ ? SegmentLocator(shared_).has_image_moved(fetch.location)
                       : locator_.has_image_moved(fetch.key, fetch.version.lsn, fetch.location);
}

bool PageFetcher::is_current(const Fetch& fetch) const {
  return page_table_.load_entry(fetch.key).is_stored_at(fetch.version.lsn);
}

// Returns a read of any client that is expected to put this version into the pool soon.
const DiskRead* PageFetcher::find_caching_read(PageKey key, PageVersion version) const {
  for (DiskRead* read : started_reads_) {
    const Fetch* fetch = read->find_fetch(key, version);
    if (fetch != nullptr && fetch->should_cache && read->state != DiskRead::State::kOverdue) {
      return read;
    }
  }
  return nullptr;
}

bool PageFetcher::is_read_in_flight(std::uint64_t sequence) const {
  return std::any_of(started_reads_.begin(), started_reads_.end(), [=](const DiskRead* read) {
    return read->sequence == sequence && read->state != DiskRead::State::kOverdue;
  });
}

bool PageFetcher::can_prefetch() const {
  if (started_reads_.size() >= kMaxBusyPrefetchCount &&
      engine_owner_ == EngineOwner::kApplication && is_device_busy()) {
    return false;
  }
  if (client_->reads_.size() * reading_client_count_ < kMaxPrefetchCount) return true;
  std::uint32_t page_count = 0;
  for (const DiskRead& read : client_->reads_) page_count += read.unreleased_count;
  return page_count < kMinPrefetchPageCount;
}

void PageFetcher::release_fetch(Fetch& fetch) {
  if (std::exchange(fetch.state, Fetch::State::kUnused) == Fetch::State::kUnused) return;
  DiskRead& read = *fetch.read;
  if (--read.unreleased_count != 0) return;
  AlignedBuffer buffer = std::exchange(read.buffer, {});
  std::vector<AlignedBuffer>& buffers = unused_buffers_[read.page_count > 1 ? 1 : 0];
  if (!buffer.get_bytes().empty() && buffers.size() < kMaxUnusedCount) {
    buffers.push_back(std::move(buffer));
  }
  move_read(read, nullptr);
}

template <typename Predicate>
void PageFetcher::release_finished_fetches(ReadClient& client, const Predicate& should_release) {
  for (auto next = client.reads_.begin(); next != client.reads_.end();) {
    DiskRead& read = *next++;
    if (read.state != DiskRead::State::kFinished) continue;
    for (Fetch& fetch : read.get_fetches()) {
      if (fetch.state != Fetch::State::kUnused && should_release(fetch)) release_fetch(fetch);
    }
  }
}

// Under overload the pool evicts a new page sooner than a read passes the DiskQueue. A request that
// waits for one page would then have to read all later ones again. Its share bounds what it keeps.
void PageFetcher::release_cached_fetches(ReadClient& client) {
  if (client.is_waiting()) return;
  release_finished_fetches(client, [](const Fetch& fetch) { return fetch.is_cached; });
}

// Releases the fetches that the client has found in the pool, will find there, or has passed.
void PageFetcher::release_stale_fetches() {
  release_finished_fetches(*client_, [this](const Fetch& fetch) {
    return fetch.is_cached || !is_current(fetch) ||
           (fetch.read->sequence < client_->demanded_sequence_ &&
            get_time() - fetch.read->state_time >= kFetchLifetime);
  });
}

// Returns false if the client has no finished read that it has had the time to use.
bool PageFetcher::release_oldest_read() {
  for (DiskRead& read : client_->reads_) {
    if (read.state != DiskRead::State::kFinished || read.poll_count == poll_count_) continue;
    release_read(read);
    return true;
  }
  return false;
}

// The earlier calls of a handle may have left stuck reads that nobody waits for.
bool PageFetcher::abandon_overdue_read(PageKey demanded_key) {
  const auto read = std::ranges::find_if(client_->reads_, [&](const DiskRead& other) {
    return other.state == DiskRead::State::kOverdue && !other.covers_page(demanded_key);
  });
  if (read == client_->reads_.end()) return false;
  abandon_read(*read);
  return true;
}

void PageFetcher::abandon_read(DiskRead& read) {
  if (read.is_submitted()) ++abandoned_count_;
  move_read(read, &orphan_client_);
}

void PageFetcher::release_read(DiskRead& read) {
  for (Fetch& fetch : read.get_fetches()) release_fetch(fetch);
}

void PageFetcher::release_client_reads(ReadClient& client) {
  client.awaited_key_.reset();
  release_finished_fetches(client, [](const Fetch&) { return true; });
  while (client.has_reads()) abandon_read(client.reads_.front());
}

// A read without a client is unused.
void PageFetcher::move_read(DiskRead& read, ReadClient* client) {
  ReadClient* previous = std::exchange(read.client, client);
  std::list<DiskRead>& target = client != nullptr ? client->reads_ : unused_reads_;
  if (client != nullptr && !client->has_reads()) ++reading_client_count_;
  target.splice(target.end(), previous != nullptr ? previous->reads_ : unused_reads_,
                read.position);
  if (previous != nullptr && !previous->has_reads()) --reading_client_count_;
}

// Returns null if the process has no memory.
DiskRead* PageFetcher::create_read(const Fetch& fetch, std::uint32_t max_page_count) try {
  if (unused_reads_.empty()) unused_reads_.emplace_back();
  DiskRead& read = unused_reads_.back();
  read.position = std::prev(unused_reads_.end());
  move_read(read, client_);
  read.state = DiskRead::State::kQueued;
  read.first_key = fetch.key;
  read.page_count = read.skipped_count = 0;
  read.max_page_count = max_page_count;
  read.sequence = ++last_sequence_;
  read.location = fetch.location.get_blocks();
  read.try_append_fetch(fetch, shared_.get_config().page_size_bytes, is_packed_);
  return &read;
} catch (const std::bad_alloc&) {
  return nullptr;
}

// A repetition goes first, because its page has already waited in the queue. A checkpoint takes no
// ticket: it pauses during a backlog until the log is nearly full, and then writers wait for it.
void PageFetcher::queue_read(DiskRead& read, bool is_repeated) {
  const bool is_checkpoint =
      slot_.role.load() == Role::kCheckpointer && !read.fetches.front().should_cache;
  read.needs_ticket = !is_repeated && !is_checkpoint;
  read.flow.reset();
  read.state_time = {};
  if (read.needs_ticket) {
    read.flow = get_flow_index(read.first_key.volume_id, read.fetches.front().traffic_class);
    read.state_time = disk_shares_.reserve_start_time(*read.flow, get_read_cost(read), get_time());
  }
  if (read.state_time == TimePoint()) {
    enter_disk_queue(read, /*is_first=*/is_repeated);
    return start_queued_reads();
  }
  DiskRead** link = &first_delayed_;
  while (*link != nullptr && (*link)->state_time <= read.state_time) link = &(*link)->next_queued;
  read.next_queued = std::exchange(*link, &read);
}

void PageFetcher::enter_disk_queue(DiskRead& read, bool is_first) {
  if (first_queued_ == nullptr) last_queued_ = &read;
  if (first_queued_ == nullptr || is_first) {
    read.next_queued = std::exchange(first_queued_, &read);
  } else {
    std::exchange(last_queued_, &read)->next_queued = &read;
  }
}

void PageFetcher::resume_delayed_reads() {
  if (first_delayed_ == nullptr) return;
  const TimePoint end_time = disk_shares_.is_pacing() ? get_time() : TimePoint::max();
  while (first_delayed_ != nullptr && first_delayed_->state_time <= end_time) {
    DiskRead& read = *first_delayed_;
    first_delayed_ = std::exchange(read.next_queued, nullptr);
    enter_disk_queue(read, /*is_first=*/false);
  }
}

std::size_t PageFetcher::count_startable_reads() const {
  const std::size_t limit =
      std::max(extended_limit_, std::size_t{kMaxFetchCount} +
                                    std::min<std::uint32_t>(overdue_count_, kMaxFetchCount));
  return limit - std::min(limit, started_reads_.size());
}

void PageFetcher::reserve_reads(std::size_t read_count) {
  finished_fetches_.reserve(read_count * kMaxMergedPageCount);
  completions_.reserve(read_count);
  started_reads_.reserve(read_count);
  unused_files_.reserve(read_count);
}

// Any number of the queued reads may get stuck too, so none of them may have to wait for another.
// What the clients can demand still bounds the memory.
void PageFetcher::extend_read_limit(TimePoint now) try {
  extended_limit_ = 0;
  if (std::cmp_less(overdue_count_, kMaxFetchCount)) return;
  std::size_t limit = started_reads_.size();
  if (abandoned_count_ < kMaxAbandonedCount) {
    limit += kMaxFetchCount;
    for (const DiskRead* read = first_queued_; read != nullptr; read = read->next_queued) ++limit;
  } else if (now - started_reads_.back()->state_time >=
             kIoReissueDelay * (abandoned_count_ - kMaxAbandonedCount + 1)) {
    ++limit;
  }
  reserve_reads(std::bit_ceil(limit));
  extended_limit_ = limit;
} catch (const std::bad_alloc&) {  // The next poll tries again.
}

void PageFetcher::take_ticket(DiskRead& read) {
  if (!std::exchange(read.needs_ticket, false)) return;
  read.ticket = disk_queue_.take_ticket();
  read.state_time = get_time();
}

// Returns whether the queued `read` may start.
bool PageFetcher::poll_admission(DiskRead& read) {
  take_ticket(read);
  if (!read.ticket || disk_queue_.poll_ticket(*read.ticket, slot_index_)) return true;
  if (get_time() < disk_queue_.get_admission_deadline(read.state_time)) return false;
  disk_queue_.abandon_ticket(*read.ticket);
  read.ticket.reset();
  return true;
}

void PageFetcher::release_ticket(DiskRead& read) {
  if (const auto ticket = std::exchange(read.ticket, std::nullopt))
    disk_queue_.release_ticket(*ticket);
}

void PageFetcher::start_queued_reads() {
  while (awaits_admission() && poll_admission(*first_queued_)) {
    DiskRead& read = *first_queued_;
    first_queued_ = std::exchange(read.next_queued, nullptr);
    const std::span<Fetch> fetches = read.get_fetches();
    if (read.client != &orphan_client_ &&
        std::any_of(fetches.begin(), fetches.end(), [this](const Fetch& fetch) {
          return fetch.state == Fetch::State::kPending && is_current(fetch);
        })) {
      start_read(read);
    } else {
      release_ticket(read);
      set_read_state(read, DiskRead::State::kFinished);
      release_read(read);
    }
    has_scheduled_retry_ |= read.state == DiskRead::State::kFinished;
  }
  // Each read has its own position, so a worker's share follows the number of its waiting clients.
  DiskRead* read = first_queued_;
  for (std::size_t count = count_startable_reads(); read != nullptr && count != 0; --count) {
    if (read->needs_ticket) {
      take_ticket(*read);
      std::ignore = disk_queue_.poll_ticket(*read->ticket, slot_index_);  // Records its owner.
    }
    read = read->next_queued;
  }
}

void PageFetcher::start_read(DiskRead& read) {
  read.state = DiskRead::State::kStarted;
  read.state_time = get_time();
  started_reads_.push_back(&read);
  if (engine_owner_ == EngineOwner::kApplication) return;  // It opens files outside its step.
  if (const Status status = prepare_read(read); !status)
    fail_read(read, get_read_errno(status.error()));
}

void PageFetcher::fail_read(DiskRead& read, int system_errno) {
  const bool is_demanded = read.client->awaited_key_ == read.first_key;
  finish_read(read, system_errno);
  // The cause of an immediate failure may be gone when the page is demanded.
  if (!is_demanded) release_read(read);
}

Status PageFetcher::prepare_read(DiskRead& read) try {
  const auto open_volume_file = [&]() -> Status {
    if (!read.awaits_volume_file()) return {};
    PAGEPOOL_ASSIGN(read.volume_file, volume_files_.open_file(read.get_file_id()));
    return {};
  };
  // First, because an application can do without the descriptor of an engine.
  if (engine_owner_ == EngineOwner::kApplication) PAGEPOOL_TRY(open_volume_file());
  if (read.state_time >= engine_retry_time_ && engines_.is_idle()) {
    if (engine_owner_ == EngineOwner::kServer) {
      for (const File* file : {&files_.log, &files_.spare}) disable_access_time_updates(*file);
    }
    PAGEPOOL_TRY(engines_.create_first_engine());
    engine_retry_time_ =
        engines_.get_descriptor() < 0 ? read.state_time + kEngineRetryInterval : TimePoint::max();
  }
  return open_volume_file();
} catch (const std::bad_alloc&) {
  return Failure(Error{.code = ErrorCode::kResourceExhausted, .system_errno = ENOMEM});
}

void PageFetcher::resume_reads(const VolumeFileCache::FinishedOpen& open) {
  for (std::size_t index = 0; index < started_reads_.size();) {
    DiskRead& read = *started_reads_[index];
    if (!read.awaits_volume_file() || read.get_file_id() != open.volume_id) {
      ++index;
    } else if (open.file) {
      read.volume_file = open.file;
      if (read.is_submitted()) submit_read(read, open.file->get_descriptor());
    } else {
      report_read(read, open.system_errno);  // This removes it from `started_reads_`.
    }
  }
}

// Whether a submission could block on a full device queue, and so delay other requests. A
// synchronous call of an application waits for the device anyway.
bool PageFetcher::is_device_busy() const {
  if (engine_owner_ == EngineOwner::kApplication && default_client_.awaited_key_) return false;
  return disk_queue_.count_admitted_reads() > kMaxDirectReadCount || disk_queue_.may_be_stalled();
}

bool PageFetcher::may_block_on_metadata(const DiskRead& read, int descriptor) const {
  return slot_.role.load() == Role::kWorker &&
         extent_caches_[static_cast<std::size_t>(read.location.source)].may_block(
             descriptor, {read.location.offset_bytes, read.location.size_bytes});
}

void PageFetcher::submit_read(DiskRead& read, int descriptor) {
  const bool is_busy = is_device_busy();
  IoEngine& engine = engines_.acquire_engine();
  if (is_busy && slot_.role.load() == Role::kWorker) engine.limit_kernel_threads();
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const bool is_merged = read.page_count > 1;
  std::vector<AlignedBuffer>& buffers = unused_buffers_[is_merged ? 1 : 0];
  try {
    if (buffers.empty()) {
      // The pages that are decompressed follow the transfer.
      const std::size_t page_count = is_merged ? kMaxMergedPageCount : 1;
      buffers.emplace_back(page_count * page_size_bytes +
                           (is_packed_ ? get_max_transfer_size(page_count, page_size_bytes) : 0));
    }
    read.buffer = std::move(buffers.back());
    buffers.pop_back();
    engine.enqueue_request({.operation = IoOperation::kRead,
                            .descriptor = descriptor,
                            .offset_bytes = read.location.offset_bytes,
                            .buffer = read.buffer.get_bytes().first(read.location.size_bytes),
                            .tag = read.sequence,
                            .may_block = is_busy || may_block_on_metadata(read, descriptor)});
  } catch (const std::bad_alloc&) {
    engine.add_local_completion({.tag = read.sequence, .result = -ENOMEM});
  }
}

void PageFetcher::submit_reads() {
  const File* previous_file = nullptr;
  int descriptor = -1;
  unused_files_.clear();
  for (DiskRead* read : started_reads_) {
    if (read->is_submitted()) continue;
    read->state = DiskRead::State::kInFlight;
    if (engine_owner_ == EngineOwner::kApplication) {
      if (const Status status = prepare_read(*read); !status) {
        read->submission_errno = get_read_errno(status.error());
        has_scheduled_retry_ = true;
        continue;
      }
    }
    if (read->awaits_volume_file()) continue;
    const File* file = read->volume_file ? read->volume_file.get()
                                         : &files_.get_shared_file(read->location.source);
    // In an application, getting the descriptor takes system calls.
    if (std::exchange(previous_file, file) != file) descriptor = file->get_descriptor();
    submit_read(*read, descriptor);
  }
  engines_.submit_requests();
  if (reading_client_count_ == 0) free_unused_memory();
  release_cached_fetches(default_client_);  // This ends its turn.
}

// Otherwise each of thousands of processes would keep megabytes after one scan or backlog.
void PageFetcher::free_unused_memory() {
  unused_buffers_[1].clear();
  while (unused_reads_.size() > kMaxUnusedCount) unused_reads_.pop_front();
}

// For the states in which a waiting client must repeat its demand.
void PageFetcher::set_read_state(DiskRead& read, DiskRead::State state) {
  read.state = state;
  std::optional<PageKey>& awaited_key = read.client->awaited_key_;
  if (awaited_key && read.covers_page(*awaited_key)) awaited_key.reset();
}

void PageFetcher::finish_read(DiskRead& read, int system_errno) {
  release_ticket(read);
  if (read.flow) disk_shares_.record_completion(*read.flow, get_read_cost(read));
  std::erase(started_reads_, &read);
  if (read.state == DiskRead::State::kOverdue) slot_.overdue_read_count.store(--overdue_count_);
  if (engine_owner_ == EngineOwner::kApplication && read.volume_file.use_count() == 1)
    unused_files_.push_back(read.volume_file);
  volume_files_.release_file(read.get_file_id(), std::move(read.volume_file));
  set_read_state(read, DiskRead::State::kFinished);
  read.state_time = get_time();
  read.poll_count = poll_count_;
  for (Fetch& fetch : read.get_fetches()) {
    if (fetch.state == Fetch::State::kPending) finish_fetch(read, fetch, system_errno);
  }
}

// As finish_read(), during a poll.
void PageFetcher::report_read(DiskRead& read, int system_errno) {
  finish_read(read, system_errno);
  for (Fetch& fetch : read.get_fetches()) {
    if (fetch.state == Fetch::State::kFinished) finished_fetches_.push_back(&fetch);
  }
}

void PageFetcher::finish_fetch(const DiskRead& read, Fetch& fetch, int system_errno) {
  // The application closed the file or can have no more threads. The next attempt avoids either.
  if (engine_owner_ == EngineOwner::kApplication &&
      (system_errno == EBADF || system_errno == ECANCELED)) {
    return release_fetch(fetch);
  }
  // The bytes may have been overwritten if the page was rewritten, was removed or has moved.
  if (!is_current(fetch) || check_page_key(shared_, fetch.key) != ErrorCode::kOk ||
      has_image_moved(fetch)) {
    return release_fetch(fetch);
  }
  if (fetch.location.size_bytes == 0 && !shared_.maps_all_nodes()) system_errno = ENOMEM;
  fetch.state = Fetch::State::kFinished;
  fetch.system_errno = system_errno;
  if (system_errno != 0) {
    fetch.code = engine_owner_ == EngineOwner::kServer
                     ? ErrorCode::kIo
                     : classify_process_errno(system_errno).value_or(ErrorCode::kIo);
    if (read.page_count > 1) fetch.state = Fetch::State::kMergedReadFailed;
    return;
  }
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::uint32_t page_index = fetch.key.page_number - read.first_key.page_number;
  const std::span<std::byte> buffer = read.buffer.get_bytes();
  fetch.bytes =
      decode_record(buffer.subspan(fetch.location.offset_bytes - read.location.offset_bytes,
                                   fetch.location.size_bytes),
                    fetch.version.checksum,
                    buffer.last((page_index + 1) * page_size_bytes).first(page_size_bytes));
  // A member publishes a version of its uncommitted tail without a frame, and its checksum later.
  if (fetch.bytes.empty() && shared_.get_config().has_majority_commits() &&
      (fetch.version.lsn >= shared_.header->log.published_lsn.load() ||
       page_table_.load_version(fetch.key) != fetch.version)) {
    return release_fetch(fetch);
  }
  if (fetch.bytes.empty() || fetch.version.lsn == kDamagedLsn) fetch.code = ErrorCode::kCorruption;
}

bool PageFetcher::poll_fetches() {
  ++poll_count_;
  release_finished_fetches(orphan_client_, [](const Fetch&) { return true; });
  finished_fetches_.clear();
  engines_.reap_completions(completions_);
  if (!completions_.empty()) abandoned_count_ = 0;
  // A service's reads are background work, which their own latency must not throttle.
  const Role role = shared_.slots[slot_index_].role.load();
  for (const IoCompletion& completion : completions_) {
    if (VolumeFileCache::owns_request(completion)) {
      if (const auto open = volume_files_.finish_request(completion)) resume_reads(*open);
      continue;
    }
    DiskRead& read = **std::find_if(
        started_reads_.begin(), started_reads_.end(),
        [&](const DiskRead* started) { return started->sequence == completion.tag; });
    // An application sees the end of a prefetch or an asynchronous read arbitrarily late.
    if (role == Role::kWorker || (role == Role::kAttached && default_client_.awaited_key_ &&
                                  read.covers_page(*default_client_.awaited_key_))) {
      shared_.header->latency.record_sample(LatencyKind::kDiskRead, slot_index_,
                                            get_time() - read.state_time);
    }
    report_read(read, completion.get_errno(read.location.size_bytes));
  }
  for (std::size_t index = started_reads_.size(); index-- != 0;) {
    DiskRead& read = *started_reads_[index];
    if (read.submission_errno != 0) fail_read(read, std::exchange(read.submission_errno, 0));
  }
  bool has_progress = !completions_.empty();
  const TimePoint now = started_reads_.empty() ? TimePoint() : get_time();
  for (DiskRead* read : started_reads_) {
    if (now - read->state_time < kIoReissueDelay) break;
    if (read->state != DiskRead::State::kInFlight) continue;
    set_read_state(*read, DiskRead::State::kOverdue);
    slot_.overdue_read_count.store(++overdue_count_);
    has_progress = true;
  }
  resume_delayed_reads();
  extend_read_limit(now);
  start_queued_reads();
  return std::exchange(has_scheduled_retry_, false) || has_progress;
}

Duration PageFetcher::get_sleep_limit() const {
  const Duration timeout = get_admission_timeout();
  if (first_delayed_ == nullptr) return timeout;
  return std::clamp(first_delayed_->state_time - get_time(), Duration::zero(),
                    std::min(timeout, kPacingPollInterval));
}

Duration PageFetcher::get_admission_timeout() const {
  if (!awaits_admission()) return get_completion_timeout();
  const DiskRead& read = *first_queued_;
  if (!read.ticket || disk_queue_.poll_ticket(*read.ticket, slot_index_)) return Duration::zero();
  return std::clamp(disk_queue_.get_admission_deadline(read.state_time) - get_time(),
                    Duration::zero(), get_completion_timeout());
}

Duration PageFetcher::get_completion_timeout() const {
  if (has_scheduled_retry_) return kRetryInterval;
  if (started_reads_.empty()) return Duration::max();
  if (engines_.has_local_completions()) return Duration::zero();
  for (const DiskRead* read : started_reads_) {
    if (read->state == DiskRead::State::kOverdue) continue;
    if (engines_.needs_polling()) return kRetryInterval;
    return std::max(read->state_time + kIoReissueDelay - get_time(), Duration::zero());
  }
  return engines_.needs_polling() || first_queued_ != nullptr ? kOverduePollInterval
                                                              : Duration::max();
}

}  // namespace pagepool
