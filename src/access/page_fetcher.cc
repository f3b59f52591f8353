#include "access/page_fetcher.h"

#include <algorithm>

#include "access/process_errors.h"
#include "base/checksum.h"
#include "pool/volume_table.h"
#include "storage/data_paths.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxPrefetchCount = kMaxFetchCount * 3 / 4;
// With the checkpointer's and the log's writes, this many reads fit a device queue of 128.
constexpr std::int32_t kMaxDirectReadCount = 52;
// Each further read can block a kernel thread, and 1,500 processes would exhaust kernel.pid_max.
// A worker limits those threads. In an attached process that would affect the application's own
// I/O, so it limits its prefetches.
constexpr std::uint32_t kMaxBusyPrefetchCount = 8;
constexpr std::size_t kMaxOpenVolumeCount = 16;
// After this time a failed fetch is repeated, and an unread page gives way to a new prefetch.
constexpr Duration kFetchLifetime = std::chrono::milliseconds(250);
constexpr Duration kRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kEngineRetryInterval = std::chrono::seconds(1);

}  // namespace

PageFetcher::PageFetcher(const SharedState& shared, ProcessSlot& slot, const PageFiles& files)
    : shared_(shared),
      slot_(slot),
      files_(files),
      engine_owner_(slot.role.load() == Role::kAttached ? EngineOwner::kApplication
                                                        : EngineOwner::kServer),
      page_table_(shared) {
  reads_.reserve(kMaxFetchCount);  // Also keeps pointers to elements valid.
  unsubmitted_reads_.reserve(kMaxFetchCount);
  finished_fetches_.reserve(std::size_t{kMaxFetchCount} * kMaxMergedPageCount);
  completions_.reserve(kMaxFetchCount);
}

Fetch* PageFetcher::DiskRead::find_fetch(PageKey key, PageVersion version) {
  const std::uint32_t index = key.page_number - first_key.page_number;
  if (index >= page_count || key.volume_id != first_key.volume_id) return nullptr;
  Fetch& fetch = fetches[index];
  return fetch.state != Fetch::State::kUnused && fetch.version == version ? &fetch : nullptr;
}

Fetch* PageFetcher::demand_page(PageKey key, PageVersion version, bool should_cache) {
  std::uint32_t overdue_count = 0;
  bool is_in_flight = false;
  bool is_repeated = false;
  for (DiskRead& read : reads_) {
    Fetch* fetch = read.find_fetch(key, version);
    if (fetch == nullptr) continue;
    is_repeated = true;
    if (fetch->state == Fetch::State::kInFlight) {
      fetch->should_cache |= should_cache;
      is_in_flight |= read.state == DiskRead::State::kInFlight;
      overdue_count += read.state == DiskRead::State::kOverdue ? 1 : 0;
    } else if (fetch->state == Fetch::State::kFinished &&
               (fetch->code == ErrorCode::kOk || read.poll_count == poll_count_ ||
                get_time() - read.state_time < kFetchLifetime)) {
      return fetch;
    } else {
      release_fetch(*fetch);
    }
  }
  if (is_in_flight || overdue_count > 1) return nullptr;

  DiskRead* read = allocate_read();
  if (read != nullptr) {
    start_read(*read, make_fetch(key, version, should_cache),
               is_repeated ? 1 : kMaxMergedPageCount);
    if (read->state == DiskRead::State::kFinished) return read->fetches.data();
    if (read->state == DiskRead::State::kInFlight) return nullptr;
  }
  if (in_flight_count_ < kMaxFetchCount) has_scheduled_retry_ = true;
  return nullptr;
}

bool PageFetcher::prefetch_page(PageKey key, PageVersion version, bool should_cache) {
  for (DiskRead& read : reads_) {
    if (read.find_fetch(key, version) != nullptr) return true;
  }
  const Fetch fetch = make_fetch(key, version, should_cache);
  if (!unsubmitted_reads_.empty() && can_append(*unsubmitted_reads_.back(), fetch)) {
    append_fetch(*unsubmitted_reads_.back(), fetch);
    return true;
  }
  if (used_count_ >= kMaxPrefetchCount) release_stale_fetches();
  if (used_count_ >= kMaxPrefetchCount) return false;
  if (in_flight_count_ >= kMaxBusyPrefetchCount && engine_owner_ == EngineOwner::kApplication &&
      shared_.header->disk_read_count.load() > kMaxDirectReadCount) {
    return false;
  }
  DiskRead& read = *allocate_read();
  start_read(read, fetch, kMaxMergedPageCount);
  // The cause of an immediate failure may be gone when the page is demanded.
  if (read.state == DiskRead::State::kFinished) release_fetch(read.fetches.front());
  return true;
}

Fetch PageFetcher::make_fetch(PageKey key, PageVersion version, bool should_cache) const {
  return {.state = Fetch::State::kInFlight,
          .key = key,
          .version = version,
          .should_cache = should_cache,
          .location = locate_image(shared_, key, version.lsn)};
}

bool PageFetcher::is_current(const Fetch& fetch) const {
  return page_table_.load_entry(fetch.key).is_stored_at(fetch.version.lsn);
}

bool PageFetcher::can_append(const DiskRead& read, const Fetch& fetch) const {
  const std::uint64_t page_size_bytes = shared_.get_config().page_size_bytes;
  return read.page_count < read.max_page_count &&
         fetch.key ==
             PageKey{read.first_key.volume_id, read.first_key.page_number + read.page_count} &&
         read.fetches.front().location.source == fetch.location.source &&
         fetch.location.offset_bytes == read.offset_bytes + read.page_count * page_size_bytes;
}

void PageFetcher::append_fetch(DiskRead& read, Fetch fetch) {
  fetch.read_index = &read - reads_.data();
  read.fetches[read.page_count++] = fetch;
  ++read.unreleased_count;
}

void PageFetcher::release_fetch(Fetch& fetch) {
  if (std::exchange(fetch.state, Fetch::State::kUnused) == Fetch::State::kUnused) return;
  DiskRead& read = reads_[fetch.read_index];
  if (--read.unreleased_count != 0) return;
  read.state = DiskRead::State::kUnused;
  read.page_count = 0;
  --used_count_;
}

void PageFetcher::release_stale_fetches() {
  if (used_count_ == in_flight_count_) return;
  const TimePoint now = get_time();
  for (DiskRead& read : reads_) {
    if (read.state != DiskRead::State::kFinished) continue;
    for (Fetch& fetch : read.get_fetches()) {
      if (fetch.state == Fetch::State::kUnused) continue;
      if (now - read.state_time < kFetchLifetime && is_current(fetch)) break;
      release_fetch(fetch);
    }
  }
}

PageFetcher::DiskRead* PageFetcher::allocate_read() {
  DiskRead* oldest = nullptr;
  for (DiskRead& read : reads_) {
    if (read.state == DiskRead::State::kUnused) return &read;
    // The reader of a fetch from the last poll may not have had its turn yet.
    if (read.state == DiskRead::State::kFinished && read.poll_count != poll_count_ &&
        (oldest == nullptr || read.state_time < oldest->state_time)) {
      oldest = &read;
    }
  }
  if (reads_.size() < kMaxFetchCount) return &reads_.emplace_back();
  if (oldest == nullptr) return nullptr;
  for (Fetch& fetch : oldest->get_fetches()) release_fetch(fetch);
  return oldest;
}

void PageFetcher::start_read(DiskRead& read, const Fetch& fetch, std::uint32_t max_page_count) {
  read.state = DiskRead::State::kInFlight;
  read.first_key = fetch.key;
  read.max_page_count = max_page_count;
  read.offset_bytes = fetch.location.offset_bytes;
  read.state_time = get_time();
  append_fetch(read, fetch);
  ++used_count_;
  ++in_flight_count_;
  if (const Status status = prepare_read(read); !status) {
    return finish_read(read, status.error().system_errno != 0 ? status.error().system_errno : EIO);
  }
  unsubmitted_reads_.push_back(&read);
}

Status PageFetcher::prepare_read(DiskRead& read) try {
  // First, because an application can do without the descriptor of an engine.
  if (read.fetches.front().location.source == ImageSource::kVolume) {
    PAGEPOOL_ASSIGN(read.volume_file, open_volume_file(read.first_key.volume_id));
  }
  if (read.state_time >= engine_retry_time_ && in_flight_count_ == 1) {
    const IoBackend backend = shared_.get_config().io_backend;
    if (engine_owner_ == EngineOwner::kApplication) {
      engine_ = create_application_io_engine(backend, kMaxFetchCount);
    } else {
      PAGEPOOL_ASSIGN(engine_, create_io_engine(backend, kMaxFetchCount));
    }
    engine_retry_time_ =
        engine_->get_descriptor() < 0 ? read.state_time + kEngineRetryInterval : TimePoint::max();
  }
  return {};
} catch (const std::bad_alloc&) {
  return Failure(Error{.code = ErrorCode::kResourceExhausted, .system_errno = ENOMEM});
}

Result<std::shared_ptr<const File>> PageFetcher::open_volume_file(VolumeId volume_id) {
  const auto open = volume_files_.find(volume_id);
  if (open != volume_files_.end() && !open->second->is_lost()) return open->second;
  if (volume_files_.size() == kMaxOpenVolumeCount) volume_files_.clear();
  Result<File> file =
      files_.volume_directory.open_child(get_pages_file_name(volume_id), O_RDONLY | O_DIRECT);
  if (!file) {
    if (file.error().system_errno != EMFILE || volume_files_.empty()) return Failure(file.error());
    volume_files_.clear();
    return open_volume_file(volume_id);
  }
  if (engine_owner_ == EngineOwner::kApplication) PAGEPOOL_TRY(file->enable_guard());
  auto shared_file = std::make_shared<const File>(std::move(*file));
  volume_files_.insert_or_assign(volume_id, shared_file);
  return shared_file;
}

// Returns the new total of all processes.
std::int32_t PageFetcher::count_disk_reads(std::int32_t increment) {
  slot_.disk_read_count.add_as_owner(increment);
  return shared_.header->disk_read_count.fetch_add(increment) + increment;
}

void PageFetcher::enqueue_read(DiskRead& read, int descriptor) {
  const bool is_device_busy = count_disk_reads(1) > kMaxDirectReadCount;
  if (is_device_busy && slot_.role.load() == Role::kWorker) engine_->limit_kernel_threads();
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::uint64_t tag = read.fetches.front().read_index;
  try {
    if (read.buffer.get_bytes().size() < read.page_count * page_size_bytes) {
      const bool is_merged = read.page_count > 1;
      read.buffer = AlignedBuffer((is_merged ? kMaxMergedPageCount : 1) * page_size_bytes);
      has_merged_buffers_ |= is_merged;
    }
    engine_->enqueue_request(
        {.operation = IoOperation::kRead,
         .descriptor = descriptor,
         .offset_bytes = read.offset_bytes,
         .buffer = read.buffer.get_bytes().first(read.page_count * page_size_bytes),
         .tag = tag,
         .is_device_busy = is_device_busy});
  } catch (const std::bad_alloc&) {
    engine_->add_local_completion({.tag = tag, .result = -ENOMEM});
  }
}

void PageFetcher::submit_reads() {
  const File* previous_file = nullptr;
  int descriptor = -1;
  for (DiskRead* read : unsubmitted_reads_) {
    const File* file = read->volume_file ? read->volume_file.get() : &files_.log;
    if (read->fetches.front().location.source == ImageSource::kSpare) file = &files_.spare;
    // In an application, getting the descriptor takes system calls.
    if (std::exchange(previous_file, file) != file) descriptor = file->get_descriptor();
    enqueue_read(*read, descriptor);
  }
  unsubmitted_reads_.clear();
  if (in_flight_count_ != 0) engine_->submit_requests();
  if (used_count_ == 0 && has_merged_buffers_) free_merged_buffers();
}

// Otherwise each of thousands of processes would keep megabytes after one scan.
void PageFetcher::free_merged_buffers() {
  has_merged_buffers_ = false;
  for (DiskRead& read : reads_) {
    if (read.buffer.get_bytes().size() > shared_.get_config().page_size_bytes) read.buffer = {};
  }
}

void PageFetcher::finish_read(DiskRead& read, int system_errno) {
  --in_flight_count_;
  read.volume_file.reset();
  read.state = DiskRead::State::kFinished;
  read.state_time = get_time();
  read.poll_count = poll_count_;
  for (Fetch& fetch : read.get_fetches()) finish_fetch(read, fetch, system_errno);
}

void PageFetcher::finish_fetch(const DiskRead& read, Fetch& fetch, int system_errno) {
  // The application closed the file or can have no more threads. The next attempt avoids either.
  if (engine_owner_ == EngineOwner::kApplication &&
      (system_errno == EBADF || system_errno == ECANCELED)) {
    return release_fetch(fetch);
  }
  // The bytes may have been overwritten if the page was rewritten, was removed or has moved.
  if (!is_current(fetch) || check_page_key(shared_, fetch.key) != ErrorCode::kOk ||
      (fetch.location.source != ImageSource::kVolume &&
       fetch.location != locate_image(shared_, fetch.key, fetch.version.lsn))) {
    return release_fetch(fetch);
  }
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
  fetch.bytes = read.buffer.get_bytes().subspan(page_index * page_size_bytes, page_size_bytes);
  if (fetch.version.lsn == kDamagedLsn || compute_crc32c(fetch.bytes) != fetch.version.checksum) {
    fetch.code = ErrorCode::kCorruption;
  }
}

bool PageFetcher::poll_fetches() {
  ++poll_count_;
  for (Fetch* fetch : finished_fetches_) {
    if (fetch->state == Fetch::State::kFinished && fetch->is_cached) release_fetch(*fetch);
  }
  finished_fetches_.clear();
  bool has_progress = std::exchange(has_scheduled_retry_, false);
  if (!engine_) return has_progress;

  engine_->reap_completions(completions_);
  if (!completions_.empty()) count_disk_reads(-static_cast<std::int32_t>(completions_.size()));
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  for (const IoCompletion& completion : completions_) {
    DiskRead& read = reads_[completion.tag];
    finish_read(read, completion.get_errno(read.page_count * page_size_bytes));
    for (Fetch& fetch : read.get_fetches()) {
      if (fetch.state == Fetch::State::kFinished) finished_fetches_.push_back(&fetch);
    }
    has_progress = true;
  }
  if (in_flight_count_ == 0) return has_progress;

  const TimePoint now = get_time();
  for (DiskRead& read : reads_) {
    if (read.state == DiskRead::State::kInFlight && now - read.state_time >= kIoReissueDelay) {
      read.state = DiskRead::State::kOverdue;
      has_progress = true;
    }
  }
  return has_progress;
}

Duration PageFetcher::get_sleep_limit() const {
  if (has_scheduled_retry_) return kRetryInterval;
  if (in_flight_count_ == 0) return Duration::max();
  if (engine_->has_local_completions()) return Duration::zero();
  TimePoint oldest_start_time = TimePoint::max();
  for (const DiskRead& read : reads_) {
    if (read.state == DiskRead::State::kInFlight) {
      oldest_start_time = std::min(oldest_start_time, read.state_time);
    }
  }
  if (oldest_start_time == TimePoint::max()) return Duration::max();
  return std::max(oldest_start_time + kIoReissueDelay - get_time(), Duration::zero());
}

}  // namespace pagepool
