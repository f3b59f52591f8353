#include "access/page_reader.h"

#include <algorithm>
#include <array>
#include <system_error>

#include "access/access_sampling.h"
#include "base/log.h"
#include "platform/page_copy.h"
#include "pool/frame_adoption.h"
#include "pool/loaded_leaves.h"
#include "pool/pins.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

alignas(kBlockSizeBytes) constexpr std::array<std::byte, kMaxPageSizeBytes> kZeroPage{};

}  // namespace

std::string describe_read_error(const ReadResult& result) {
  if (result.is_mapping_error) {
    return fmt::format("this process cannot map the grown pool or page table{}: {}",
                       describe_attach_limits(result.system_errno),
                       std::generic_category().message(result.system_errno));
  }
  switch (result.code) {
    case ErrorCode::kNotFound:
    case ErrorCode::kOutOfRange:
      return describe_key_error(result.code);
    case ErrorCode::kCorruption:
      return "the stored page does not match its checksum; write the page again or restore a "
             "backup";
    case ErrorCode::kResourceExhausted:
      if (result.system_errno != 0) {
        return "the process has too little memory or too few descriptors for a disk read: " +
               std::generic_category().message(result.system_errno);
      }
      return fmt::format("the handle has {} pins; unpin pages first", kMaxPinCount);
    case ErrorCode::kPermissionDenied:
      return "the process's credentials or seccomp filter forbid the disk read: " +
             std::generic_category().message(result.system_errno);
    default:
      return "the disk read failed: " + std::generic_category().message(result.system_errno);
  }
}

PageReader::PageReader(Participant& participant, const PageFiles& files)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      slot_(participant.get_slot()),
      slot_index_(participant.get_slot_index()),
      page_size_bytes_(shared_.get_config().page_size_bytes),
      frames_per_extent_(shared_.get_config().get_frame_count(/*extent_count=*/1)),
      page_table_(shared_),
      holder_(participant),
      allocator_(shared_, holder_),
      fetcher_(shared_, slot_, files) {}

ReadResult PageReader::read_page(PageKey key, std::byte* destination, ReadMode mode) {
  for (std::optional<ReadResult> result;;) {
    // Checked again after the copy, because a truncation or deletion clears the entry.
    if (const ErrorCode code = check_page_key(shared_, key); code != ErrorCode::kOk) return {code};
    if (result) return *result;

    const ObservedRecord record = page_table_.observe_record(key);
    const PageEntry observed = record.value;
    if (!observed.is_resident()) [[unlikely]] {
      result = read_stored_page(key, destination, mode);
      continue;
    }
    if (!mapping_.try_access_frame(observed.get_frame().index)) [[unlikely]] {
      result = evict_unmapped_frame(observed.get_frame().index);
      continue;
    }
    FrameDescriptor& descriptor = shared_.descriptors[observed.get_frame().index];
    const std::byte* frame_data = mapping_.get_accessible_frame_data(observed.get_frame().index);
    if (descriptor.is_unverified.load()) [[unlikely]] {
      verify_adopted_frame(shared_, record, frame_data);
      continue;
    }
    const Lsn lsn = descriptor.lsn.load();
    copy_shared_page(destination, frame_data, page_size_bytes_);
    if (record.entry->load_after_copy() == observed) {
      record_resident_read(key, descriptor, mode);
      result = ReadResult{.version = lsn};
    }
  }
}

bool PageReader::awaits_deferred_write(PageKey key, Lsn& deferred_end_lsn) {
  if (deferred_pages_.is_empty()) return false;
  if (deferred_end_lsn == 0) deferred_end_lsn = deferred_pages_.get_end_lsn();
  const std::optional<DeferredPage> page = deferred_pages_.find_page(key, deferred_end_lsn);
  if (!page || !deferred_pages_.request_wake(page->lsn, slot_index_)) return false;
  awaits_commit_ = true;
  return true;
}

ReadResult PageReader::read_deferred_page(PageKey key, std::byte* destination, ReadMode mode,
                                          Lsn& deferred_end_lsn) {
  if (dependencies_ == nullptr) {
    return awaits_deferred_write(key, deferred_end_lsn) ? ReadResult{ErrorCode::kBusy}
                                                        : read_page(key, destination, mode);
  }
  // A page with a pending version exists, because its removal would be committed later.
  while (const auto page = deferred_pages_.find_page(key)) {
    if (!mapping_.try_access_frame(page->frame_index)) [[unlikely]] {
      if (awaits_deferred_write(key, deferred_end_lsn)) return {ErrorCode::kBusy};
      break;  // The versions from before the request are committed.
    }
    copy_shared_page(destination, mapping_.get_accessible_frame_data(page->frame_index),
                     page_size_bytes_);
    if (!deferred_pages_.is_pending(page->lsn)) continue;
    record_resident_read(key, shared_.descriptors[page->frame_index], mode);
    dependencies_->add_version(page->lsn);
    return {.version = page->lsn};
  }
  const ReadResult result = read_page(key, destination, mode);
  record_dependency(result.version);
  return result;
}

// A batch enters the page table page by page. After a flush, a handle must find all of each write
// of which it has read a part.
void PageReader::record_dependency(Lsn version) {
  if (dependencies_ != nullptr && version >= shared_.header->log.published_lsn.load())
    dependencies_->add_version(version);
}

// Returns nothing if another attempt to map everything succeeds.
std::optional<ReadResult> PageReader::find_mapping_error() {
  const Status status = mapping_.check_access();
  if (status) return std::nullopt;
  return ReadResult{.code = status.error().code,
                    .is_mapping_error = true,
                    .system_errno = status.error().system_errno};
}

// The disk has every cached page, so a process that cannot map its frame turns the hit into a miss.
std::optional<ReadResult> PageReader::evict_unmapped_frame(FrameIndex index) {
  if (!shared_.maps_all_nodes() || !mapping_.try_access_lone_descriptor(index))
    return find_mapping_error();
  if (const std::optional<FrameReference> frame = holder_.claim_frame(index)) {
    holder_.free_last_frame(*frame);
    return std::nullopt;
  }
  const FrameState state = shared_.descriptors[index].status.load().state;
  if (state == FrameState::kFree || state == FrameState::kResident) return std::nullopt;
  awaits_commit_ = true;  // Another process holds the frame, so the caller polls.
  return ReadResult{ErrorCode::kBusy};
}

void PageReader::record_resident_read(PageKey key, FrameDescriptor& descriptor, ReadMode mode) {
  if (mode == ReadMode::kMaintenance) return;
  const bool is_hit = mode == ReadMode::kScan || record_frame_use(descriptor);
  (is_hit ? slot_.hit_count : slot_.miss_count).add_as_owner(1);
  if (is_caching_mode(mode)) sample_access(shared_, key);
}

bool PageReader::awaits_version(PageKey key) {
  if (page_table_.load_lsn(key) != kUnloadedLsn) return false;
  request_version(key);
  return shared_.header->store.load_errno.load() == 0;
}

// For a read of `lsn` that cannot finish now.
ReadResult PageReader::get_pending_result(PageKey key, Lsn lsn) const {
  const int system_errno = shared_.header->store.load_errno.load();
  const bool has_failed = system_errno != 0 && lsn < shared_.header->log.tail_lsn.load() &&
                          !LoadedLeaves(shared_).is_leaf_loaded(get_map_key(key));
  return has_failed ? ReadResult{.code = ErrorCode::kIo, .system_errno = system_errno}
                    : ReadResult{ErrorCode::kBusy};
}

void PageReader::request_version(PageKey key) {
  LoadedLeaves(shared_).request_leaf(get_map_key(key));
  fetcher_.schedule_retry();
}

// Returns nothing if the page is resident or its entry is changing. After kUnloadedLsn, the caller
// waits as for a disk read.
std::optional<PageVersion> PageReader::load_stored_version(PageKey key) {
  const bool is_loaded = LoadedLeaves(shared_).is_version_loaded(key);
  const ObservedRecord record = page_table_.observe_record(key);
  const PageEntry observed = record.value;
  if (observed.is_resident()) return std::nullopt;
  if (observed.get_lsn() == kUnwrittenLsn) {
    if (is_loaded) return PageVersion{};
    request_version(key);
    return PageVersion{kUnloadedLsn};
  }
  const std::uint32_t checksum = record.checksum->load();
  if (record.entry->load() != observed) return std::nullopt;
  return PageVersion{observed.get_lsn(), checksum};
}

std::optional<ReadResult> PageReader::read_stored_page(PageKey key, std::byte* destination,
                                                       ReadMode mode) {
  const std::optional<PageVersion> version = load_stored_version(key);
  if (!version) return std::nullopt;
  if (version->lsn == kUnloadedLsn) return get_pending_result(key, version->lsn);
  if (version->lsn == kUnwrittenLsn) {
    if (!shared_.maps_all_nodes()) return find_mapping_error();
    std::fill_n(destination, page_size_bytes_, std::byte{0});
    if (mode != ReadMode::kMaintenance) slot_.hit_count.add_as_owner(1);
    return ReadResult{};
  }
  Fetch* fetch = fetcher_.demand_page(key, *version, mode);
  if (fetch == nullptr) return get_pending_result(key, version->lsn);
  if (fetch->code == ErrorCode::kOk) {
    std::copy_n(fetch->bytes.data(), page_size_bytes_, destination);
    if (is_caching_mode(mode) && !fetch->should_cache) cache_fetch(*fetch, /*usage_count=*/0);
  }
  return consume_fetch(*fetch, mode);
}

ReadResult PageReader::consume_fetch(Fetch& fetch, ReadMode mode) {
  const ReadResult result{
      .code = fetch.code, .system_errno = fetch.system_errno, .version = fetch.version.lsn};
  if (mode != ReadMode::kMaintenance) slot_.miss_count.add_as_owner(1);
  if (is_caching_mode(mode)) sample_access(shared_, fetch.key);
  if (result.code == ErrorCode::kCorruption || result.code == ErrorCode::kIo) {
    auto& damaged_keys = shared_.header->stream.damaged_keys;
    damaged_keys[PageKeyHash()(fetch.key) % damaged_keys.size()].store(fetch.key);
    slot_.read_error_count.add_as_owner(1);
    log_error("cannot read volume_id={} page_number={} lsn={} from the {}: {}", fetch.key.volume_id,
              fetch.key.page_number, result.version, describe_image_source(fetch.location.source),
              describe_read_error(result));
  }
  fetcher_.release_fetch(fetch);
  return result;
}

// Returns false if there is no frame.
bool PageReader::cache_fetch(Fetch& fetch, std::uint8_t usage_count) {
  const PageEntry entry = page_table_.load_entry(fetch.key);
  if (entry.is_stored_at(fetch.version.lsn)) {
    const std::optional<FrameReference> frame = allocator_.allocate_frame(entry);
    if (!frame) return false;
    copy_shared_bytes(mapping_.get_frame_data(frame->index), fetch.bytes.data(), page_size_bytes_);
    shared_.descriptors[frame->index].usage_count.store_release(usage_count);
    holder_.install_frame(*frame, fetch.key, fetch.version.lsn);
  }
  fetch.is_cached = true;
  return true;
}

bool PageReader::prefetch_page(PageKey key, ReadMode mode) {
  if (check_page_key(shared_, key) != ErrorCode::kOk) return true;
  const std::optional<PageVersion> version = load_stored_version(key);
  if (version && version->lsn != kUnwrittenLsn) {
    return version->lsn != kUnloadedLsn && fetcher_.prefetch_page(key, *version, mode);
  }
  fetcher_.skip_page(key);
  return true;
}

bool PageReader::process_completions() {
  const bool awaited_commit = std::exchange(awaits_commit_, false);
  if (!fetcher_.poll_fetches()) return awaited_commit;
  for (Fetch* fetch : fetcher_.get_finished_fetches()) {
    if (fetch->code != ErrorCode::kOk || !fetch->should_cache) continue;
    if (fetch->location.source == ImageSource::kLog ||
        (fetch->location.source == ImageSource::kStore &&
         fetch->version.lsn >= shared_.header->log.tail_lsn.load()))
      slot_.log_read_count.add_as_owner(1);
    cache_fetch(*fetch, kPrefetchedUsageCount);
  }
  return true;
}

std::optional<std::uint32_t> PageReader::find_unused_pin() {
  const auto pin_index = static_cast<std::uint32_t>(
      std::find(pinned_pages_.begin(), pinned_pages_.end(), nullptr) - pinned_pages_.begin());
  if (pin_index == kMaxPinCount) return std::nullopt;
  if (pin_index == pinned_pages_.size()) {
    pinned_pages_.push_back(nullptr);
    shared_.header->used_pin_group_count.store_maximum(pin_index / kPinsPerGroup + 1);
  }
  return pin_index;
}

ReadResult PageReader::pin_page(PageKey key, const std::byte*& page, Lsn& deferred_end_lsn) {
  const std::optional<std::uint32_t> pin_index = find_unused_pin();
  if (!pin_index) return {ErrorCode::kResourceExhausted};
  Atomic<std::uint32_t>& pin = get_pin(shared_, slot_index_, *pin_index);
  std::optional<ReadResult> result;
  if (!deferred_pages_.is_empty() && deferred_pages_.find_page(key)) [[unlikely]] {
    result = read_deferred_page(key, select_private_copy(*pin_index, page), ReadMode::kCached,
                                deferred_end_lsn);
  }
  while (true) {
    if (const ErrorCode code = check_page_key(shared_, key); code != ErrorCode::kOk) {
      pin.store_release(0);
      return {code};
    }
    if (result) {
      if (result->code == ErrorCode::kOk) pinned_pages_[*pin_index] = page;
      record_dependency(result->version);
      return *result;
    }

    const ObservedRecord record = page_table_.observe_record(key);
    const PageEntry observed = record.value;
    if (!observed.is_resident()) [[unlikely]] {
      result = pin_stored_page(key, *pin_index, page);
      continue;
    }
    const FrameIndex frame_index = observed.get_frame().index;
    if (!mapping_.try_access_frame(frame_index)) [[unlikely]] {
      result = evict_unmapped_frame(frame_index);
      continue;
    }
    if (is_frame_reserved(shared_, frame_index, frames_per_extent_)) [[unlikely]] {
      result = read_page(key, select_private_copy(*pin_index, page));
      continue;
    }
    FrameDescriptor& descriptor = shared_.descriptors[frame_index];
    page = mapping_.get_accessible_frame_data(frame_index);
    __builtin_prefetch(page);  // Overlaps the caller's first cache miss with the descriptor's.
    if (descriptor.is_unverified.load()) [[unlikely]] {
      verify_adopted_frame(shared_, record, page);
      continue;
    }
    publish_pin(pin, frame_index, descriptor);
    const Lsn lsn = descriptor.lsn.load();
    if (record.entry->load() == observed &&
        !is_frame_reserved(shared_, frame_index, frames_per_extent_)) {
      record_resident_read(key, descriptor, ReadMode::kCached);
      result = ReadResult{.version = lsn};
    } else {
      pin.store_release(0);
    }
  }
}

std::optional<ReadResult> PageReader::pin_stored_page(PageKey key, std::uint32_t pin_index,
                                                      const std::byte*& page) {
  const std::optional<PageVersion> version = load_stored_version(key);
  if (!version) return std::nullopt;
  if (version->lsn == kUnloadedLsn) return get_pending_result(key, version->lsn);
  if (version->lsn == kUnwrittenLsn) {
    if (!shared_.maps_all_nodes()) return find_mapping_error();
    page = kZeroPage.data();
    slot_.hit_count.add_as_owner(1);
    return ReadResult{};
  }
  Fetch* fetch = fetcher_.demand_page(key, *version, ReadMode::kCached);
  if (fetch == nullptr) return get_pending_result(key, version->lsn);
  if (fetch->code != ErrorCode::kOk) return consume_fetch(*fetch, ReadMode::kCached);
  if (!cache_fetch(*fetch, kPrefetchedUsageCount))
    return read_page(key, select_private_copy(pin_index, page));
  fetcher_.release_fetch(*fetch);
  return std::nullopt;
}

std::byte* PageReader::select_private_copy(std::uint32_t pin_index, const std::byte*& page) {
  private_copies_.resize(pinned_pages_.size());
  AlignedBuffer& copy = private_copies_[pin_index];
  if (copy.get_bytes().empty()) copy = AlignedBuffer(page_size_bytes_);
  page = copy.get_bytes().data();
  return copy.get_bytes().data();
}

bool PageReader::unpin_page(const std::byte* page) {
  const auto pinned_page = std::find(pinned_pages_.begin(), pinned_pages_.end(), page);
  if (page == nullptr || pinned_page == pinned_pages_.end()) return false;
  *pinned_page = nullptr;
  get_pin(shared_, slot_index_, pinned_page - pinned_pages_.begin()).store_release(0);
  mapping_.revoke_unpinned_memory();
  return true;
}

}  // namespace pagepool
