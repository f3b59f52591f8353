#include "access/page_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "pool/volume_table.h"
#include "storage/data_paths.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxPrefetchCount = kMaxFetchCount * 3 / 4;
constexpr std::size_t kMaxOpenVolumeCount = 16;
// After this time a failed fetch is repeated, and an unread page gives way to a new prefetch.
constexpr Duration kFetchLifetime = std::chrono::milliseconds(250);
constexpr Duration kRetryInterval = std::chrono::milliseconds(1);

}  // namespace

Fetch* PageFetcher::demand_page(PageKey key, PageVersion version, bool should_cache) {
  std::uint32_t overdue_count = 0;
  bool is_in_flight = false;
  for (Fetch& fetch : fetches_) {
    if (fetch.state == Fetch::State::kUnused || fetch.key != key || fetch.version != version) {
      continue;
    }
    if (fetch.state != Fetch::State::kFinished) {
      fetch.should_cache |= should_cache;
      is_in_flight |= fetch.state == Fetch::State::kInFlight;
      overdue_count += fetch.state == Fetch::State::kOverdue ? 1 : 0;
    } else if (fetch.code == ErrorCode::kOk || fetch.poll_count == poll_count_ ||
               get_time() - fetch.state_time < kFetchLifetime) {
      return &fetch;
    } else {
      release_fetch(fetch);
    }
  }
  if (is_in_flight || overdue_count > 1) return nullptr;

  Fetch* fetch = allocate_fetch();
  if (fetch != nullptr) start_fetch(*fetch, key, version, should_cache);
  if (fetch != nullptr && fetch->state == Fetch::State::kFinished) return fetch;
  const bool is_started = fetch != nullptr && fetch->state == Fetch::State::kInFlight;
  if (!is_started && in_flight_count_ < kMaxFetchCount) schedule_retry();
  return nullptr;
}

bool PageFetcher::prefetch_page(PageKey key, PageVersion version, bool should_cache) {
  for (const Fetch& fetch : fetches_) {
    if (fetch.state != Fetch::State::kUnused && fetch.key == key && fetch.version == version) {
      return true;
    }
  }
  if (used_count_ >= kMaxPrefetchCount) release_stale_fetches();
  if (used_count_ >= kMaxPrefetchCount) return false;
  start_fetch(*allocate_fetch(), key, version, should_cache);
  return true;
}

void PageFetcher::release_fetch(Fetch& fetch) {
  fetch.state = Fetch::State::kUnused;
  --used_count_;
}

void PageFetcher::release_stale_fetches() {
  if (used_count_ == in_flight_count_) return;
  const TimePoint now = get_time();
  for (Fetch& fetch : fetches_) {
    if (fetch.state == Fetch::State::kFinished &&
        (now - fetch.state_time >= kFetchLifetime ||
         !page_table_.load_entry(fetch.key).is_stored_at(fetch.version.lsn))) {
      release_fetch(fetch);
    }
  }
}

Fetch* PageFetcher::allocate_fetch() {
  Fetch* oldest = nullptr;
  for (Fetch& fetch : fetches_) {
    if (fetch.state == Fetch::State::kUnused) return &fetch;
    // The reader of a fetch from the last poll may not have had its turn yet.
    if (fetch.state == Fetch::State::kFinished && fetch.poll_count != poll_count_ &&
        (oldest == nullptr || fetch.state_time < oldest->state_time)) {
      oldest = &fetch;
    }
  }
  if (fetches_.size() < kMaxFetchCount) {
    fetches_.push_back({.buffer = AlignedBuffer(shared_.get_config().page_size_bytes)});
    return &fetches_.back();
  }
  if (oldest != nullptr) release_fetch(*oldest);
  return oldest;
}

void PageFetcher::start_fetch(Fetch& fetch, PageKey key, PageVersion version, bool should_cache) {
  fetch = {.state = Fetch::State::kInFlight,
           .key = key,
           .version = version,
           .should_cache = should_cache,
           .is_from_log = version.lsn >= shared_.header->log.tail_lsn.load(),
           .state_time = get_time(),
           .buffer = std::move(fetch.buffer)};
  ++used_count_;
  ++in_flight_count_;
  if (const Status status = enqueue_read(fetch); !status) {
    finish_fetch(fetch, status.error().system_errno != 0 ? status.error().system_errno : EIO);
  }
}

Status PageFetcher::enqueue_read(Fetch& fetch) {
  const InstanceConfig& config = shared_.get_config();
  if (!engine_) {
    PAGEPOOL_ASSIGN(engine_, create_io_engine(config.io_backend, kMaxFetchCount));
  }
  IoRequest request{.operation = IoOperation::kRead,
                    .descriptor = files_.log.get_descriptor(),
                    .offset_bytes = config.get_log_offset_bytes(fetch.version.lsn),
                    .buffer = fetch.buffer.get_bytes(),
                    .tag = static_cast<std::uint64_t>(&fetch - fetches_.data())};
  if (!fetch.is_from_log) {
    PAGEPOOL_ASSIGN(fetch.volume_file, open_volume_file(fetch.key.volume_id));
    request.descriptor = fetch.volume_file->get_descriptor();
    request.offset_bytes = std::uint64_t{fetch.key.page_number} * config.page_size_bytes;
  }
  engine_->enqueue_request(request);
  return {};
}

Result<std::shared_ptr<const File>> PageFetcher::open_volume_file(VolumeId volume_id) {
  if (const auto open = volume_files_.find(volume_id); open != volume_files_.end()) {
    return open->second;
  }
  if (volume_files_.size() == kMaxOpenVolumeCount) volume_files_.clear();
  PAGEPOOL_ASSIGN(File file, files_.volume_directory.open_child(get_pages_file_name(volume_id),
                                                                O_RDONLY | O_DIRECT));
  return volume_files_[volume_id] = std::make_shared<const File>(std::move(file));
}

void PageFetcher::finish_fetch(Fetch& fetch, int system_errno) {
  --in_flight_count_;
  fetch.volume_file.reset();
  // The bytes may have been overwritten if the page was rewritten, was removed or has left the log.
  if (!page_table_.load_entry(fetch.key).is_stored_at(fetch.version.lsn) ||
      check_page_key(shared_, fetch.key) != ErrorCode::kOk ||
      (fetch.is_from_log && fetch.version.lsn < shared_.header->log.tail_lsn.load())) {
    return release_fetch(fetch);
  }
  fetch.state = Fetch::State::kFinished;
  fetch.state_time = get_time();
  fetch.poll_count = poll_count_;
  fetch.system_errno = system_errno;
  if (system_errno != 0) {
    fetch.code = ErrorCode::kIo;
  } else if (fetch.version.lsn == kDamagedLsn ||
             compute_crc32c(fetch.buffer.get_bytes()) != fetch.version.checksum) {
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
  for (const IoCompletion& completion : completions_) {
    Fetch& fetch = fetches_[completion.tag];
    finish_fetch(fetch, completion.get_errno(fetch.buffer.get_bytes().size()));
    if (fetch.state == Fetch::State::kFinished) finished_fetches_.push_back(&fetch);
    has_progress = true;
  }
  if (in_flight_count_ == 0) return has_progress;
  const TimePoint now = get_time();
  for (Fetch& fetch : fetches_) {
    if (fetch.state == Fetch::State::kInFlight && now - fetch.state_time >= kIoReissueDelay) {
      fetch.state = Fetch::State::kOverdue;
      has_progress = true;
    }
  }
  return has_progress;
}

Duration PageFetcher::get_sleep_limit() const {
  if (has_scheduled_retry_) return kRetryInterval;
  TimePoint oldest_start_time = TimePoint::max();
  for (const Fetch& fetch : fetches_) {
    if (fetch.state == Fetch::State::kInFlight) {
      oldest_start_time = std::min(oldest_start_time, fetch.state_time);
    }
  }
  if (oldest_start_time == TimePoint::max()) return Duration::max();
  return std::max(oldest_start_time + kIoReissueDelay - get_time(), Duration::zero());
}

}  // namespace pagepool
