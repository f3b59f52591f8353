#include "storage/catalog.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "platform/aligned_buffer.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"
#include "storage/manifest.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

struct EncodedEntry {
  std::uint32_t checksum;  // Of the instance id and this record with its index in this field.
  std::uint32_t format_version;
  std::uint64_t sequence;
  CatalogEntry entry;
};

static_assert(sizeof(EncodedEntry) == 256, "increment kFormatVersion");

constexpr std::uint32_t kEntriesPerBlock = kBlockSizeBytes / sizeof(EncodedEntry);
constexpr std::uint64_t kMaxFileSizeBytes = sizeof(EncodedEntry) << kVolumeIndexBitCount;

std::uint32_t compute_entry_checksum(EncodedEntry record, std::uint32_t index, std::uint32_t seed) {
  record.checksum = index;
  return compute_crc32c(get_record_bytes(record), seed);
}

std::optional<EncodedEntry> decode_entry(std::span<const std::byte> contents, std::uint32_t index,
                                         std::uint32_t seed) {
  if (contents.size() < (index + 1) * sizeof(EncodedEntry)) return std::nullopt;
  const auto record = load_record<EncodedEntry>(contents.subspan(index * sizeof(EncodedEntry)));
  const bool has_valid_id =
      record.entry.id == 0 ? !record.entry.is_live() : get_volume_index(record.entry.id) == index;
  if (record.checksum != compute_entry_checksum(record, index, seed) ||
      record.format_version != kFormatVersion || !has_valid_id) {
    return std::nullopt;
  }
  return record;
}

// Unreadable blocks become zeros, and set `media_status`.
Result<AlignedBuffer> read_contents(const File& file, Status& media_status) {
  if (file.get_descriptor() < 0) return AlignedBuffer();
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  AlignedBuffer buffer(std::min(round_down(size_bytes, kBlockSizeBytes), kMaxFileSizeBytes));
  if (Status status = file.read_at(0, buffer.get_bytes()); !status) {
    if (!is_media_errno(status.error().system_errno)) return Failure(status.error());
    media_status = std::move(status);
    for (std::size_t offset = 0; offset < buffer.get_bytes().size(); offset += kBlockSizeBytes)
      PAGEPOOL_TRY(
          read_or_zero_blocks(file, offset, buffer.get_bytes().subspan(offset, kBlockSizeBytes)));
  }
  return buffer;
}

}  // namespace

bool CatalogEntry::contains_image(PageKey key, Lsn lsn) const {
  return key.page_number < page_count &&
         std::ranges::none_of(marks, [&](const TruncationMark& mark) {
           return lsn < mark.lsn && key.page_number >= mark.page_count;
         });
}

bool CatalogEntry::includes_record(const VolumeRecord& record) const {
  if (id != record.id) return id > record.id;
  if (!is_live() || !record.is_live()) return !is_live();
  return static_cast<std::int32_t>(sequence - record.sequence) >= 0;
}

void CatalogEntry::assign_record(const VolumeRecord& record) {
  if (id != record.id || !record.is_live()) *this = {record.id, record.state};
  if (!record.is_live()) return;
  state = record.state;
  page_count = record.page_count;
  sequence = record.sequence;
  name = record.name;
}

void CatalogEntry::add_mark(TruncationMark mark) {
  for (TruncationMark& other : marks) {
    if (other.lsn <= mark.lsn && other.get_page_count() >= mark.get_page_count() &&
        (other.is_inexact() || !mark.is_inexact())) {
      other = {};
    }
  }
  TruncationMark* const oldest = std::ranges::min_element(marks, {}, &TruncationMark::lsn);
  const TruncationMark removed = std::exchange(*oldest, mark);
  if (removed.lsn == 0) return;
  TruncationMark& next = *std::ranges::min_element(marks, {}, &TruncationMark::lsn);
  next.page_count =
      std::min(next.get_page_count(), removed.get_page_count()) | TruncationMark::kInexactFlag;
}

Catalog::Catalog(const InstanceId& instance_id)
    : checksum_seed_(compute_crc32c(get_record_bytes(instance_id))) {}

Result<Catalog> Catalog::open_files(const DataPaths& paths, const InstanceId& instance_id) {
  Catalog catalog(instance_id);
  for (const int copy_index : {0, 1}) {
    const std::string path = paths.get_catalog_path(copy_index);
    Result<File> file = File::open_path(path, O_RDWR | O_DIRECT);
    if (!file && file.error().code == ErrorCode::kNotFound) {
      file = File::open_path(path, O_RDWR | O_DIRECT | O_CREAT);
      PAGEPOOL_TRY(sync_directory(paths.data_directory));
    }
    PAGEPOOL_ASSIGN(catalog.files_[copy_index], std::move(file));
    PAGEPOOL_TRY(wait_for_lock(catalog.files_[copy_index]));
  }
  return catalog;
}

Status Catalog::create_files(const DataPaths& paths, const InstanceId& instance_id,
                             std::span<const CatalogEntry> entries) {
  PAGEPOOL_ASSIGN(Catalog catalog, open_files(paths, instance_id));
  for (const File& file : catalog.files_) PAGEPOOL_TRY(file.set_size(0));
  const std::uint32_t block_count =
      std::max<std::uint32_t>(divide_rounding_up(entries.size(), kEntriesPerBlock), 1);
  catalog.entries_.assign(entries.begin(), entries.end());
  catalog.sequences_.resize(entries.size());
  for (const int copy_index : {0, 1})
    PAGEPOOL_TRY(catalog.write_blocks({0, copy_index}, block_count));
  return {};
}

Result<Catalog> Catalog::open(const DataPaths& paths, const InstanceId& instance_id) {
  PAGEPOOL_ASSIGN(Catalog catalog, open_files(paths, instance_id));
  PAGEPOOL_TRY(catalog.load_entries());
  return catalog;
}

Result<Catalog> Catalog::open_read_only(const DataPaths& paths, const InstanceId& instance_id) {
  Catalog catalog(instance_id);
  for (const int copy_index : {0, 1}) {
    const std::string path = paths.get_catalog_path(copy_index);
    Result<File> file = File::open_path(path, O_RDONLY | O_DIRECT);
    if (!file && file.error().code == ErrorCode::kNotFound) file = File({}, path);
    PAGEPOOL_ASSIGN(catalog.files_[copy_index], std::move(file));
  }
  PAGEPOOL_TRY(catalog.load_entries());
  return catalog;
}

Status Catalog::load_entries() {
  Status media_status;
  PAGEPOOL_ASSIGN(const AlignedBuffer first_buffer, read_contents(files_[0], media_status));
  PAGEPOOL_ASSIGN(const AlignedBuffer second_buffer, read_contents(files_[1], media_status));
  std::span<const std::byte> first = first_buffer.get_bytes();
  const std::span<const std::byte> second = second_buffer.get_bytes();

  // An interrupted reserve_index() leaves one more block, possibly torn, in the first file.
  if (!second.empty() && first.size() == second.size() + kBlockSizeBytes) {
    bool is_used = false;
    for (std::uint32_t index = second.size() / sizeof(EncodedEntry);
         index < first.size() / sizeof(EncodedEntry); ++index) {
      const auto record = decode_entry(first, index, checksum_seed_);
      is_used |= record && record->entry.id != 0;
    }
    if (!is_used) first = first.first(second.size());
  }
  const std::size_t size_bytes = std::max({first.size(), second.size(), kBlockSizeBytes});
  for (std::uint32_t block_index = 0; block_index < size_bytes / kBlockSizeBytes; ++block_index) {
    if (Status status = load_block(block_index, {first, second}); !status)
      return media_status ? status : media_status;
  }
  return {};
}

Status Catalog::load_block(std::uint32_t block_index,
                           const std::array<std::span<const std::byte>, 2>& contents) {
  std::array<bool, 2> is_stale{};
  for (std::uint32_t offset = 0; offset < kEntriesPerBlock; ++offset) {
    const std::uint32_t index = block_index * kEntriesPerBlock + offset;
    const auto first = decode_entry(contents[0], index, checksum_seed_);
    const auto second = decode_entry(contents[1], index, checksum_seed_);
    if (!first && !second) {
      return make_error(ErrorCode::kCorruption,
                        "the entry for volume_index={} is missing, damaged or from another "
                        "instance in both '{}' and '{}'; restore a backup",
                        index, files_[0].get_path(), files_[1].get_path());
    }
    const EncodedEntry& newest =
        !second || (first && first->sequence >= second->sequence) ? *first : *second;
    is_stale[0] |= !first || first->checksum != newest.checksum;
    is_stale[1] |= !second || second->checksum != newest.checksum;
    entries_.push_back(newest.entry);
    sequences_.push_back(newest.sequence);
  }
  for (const int copy_index : {0, 1}) {
    if (is_stale[copy_index]) stale_blocks_.push_back({block_index, copy_index});
  }
  return {};
}

std::vector<CatalogEntry> Catalog::list_volumes() const {
  std::vector<CatalogEntry> volumes;
  std::ranges::copy_if(entries_, std::back_inserter(volumes), &CatalogEntry::is_live);
  return volumes;
}

const CatalogEntry* Catalog::find_volume(VolumeId volume_id) const {
  const std::uint32_t index = get_volume_index(volume_id);
  if (index >= entries_.size()) return nullptr;
  const CatalogEntry& entry = entries_[index];
  return entry.is_live() && entry.id == volume_id ? &entry : nullptr;
}

const CatalogEntry* Catalog::find_volume(std::string_view name) const {
  const auto match = std::ranges::find_if(entries_, [&](const CatalogEntry& entry) {
    return entry.is_live() && entry.name.get_text() == name;
  });
  return match == entries_.end() ? nullptr : &*match;
}

void Catalog::apply_record(const VolumeRecord& record, Lsn lsn) {
  const Truncation truncation{lsn, get_volume_index(record.id), record.count_retained_pages()};
  replayed_truncations_.add_truncation(truncation);
  change_entry(record);
  if (record.frees_space() && stored_page_counts_.contains(truncation.volume_index))
    unstored_truncations_.push_back(truncation);
}

void Catalog::change_entry(const VolumeRecord& record) {
  const std::uint32_t index = get_volume_index(record.id);
  if (index >= entries_.size()) entries_.resize(index + 1);
  if (entries_[index].includes_record(record)) return;
  const std::uint32_t stored_count =
      std::min(count_stored_pages(record.id), record.count_retained_pages());
  stored_page_counts_[index] = stored_count;
  entries_[index].assign_record(record);
}

std::vector<CatalogEntry> Catalog::list_replayed_entries() const {
  std::vector<CatalogEntry> entries;
  entries.reserve(stored_page_counts_.size());
  for (const auto& [index, page_count] : stored_page_counts_) entries.push_back(entries_[index]);
  return entries;
}

std::uint32_t Catalog::count_stored_pages(VolumeId volume_id) const {
  const CatalogEntry* volume = find_volume(volume_id);
  if (volume == nullptr) return 0;
  const auto replayed = stored_page_counts_.find(get_volume_index(volume_id));
  return replayed == stored_page_counts_.end() ? volume->page_count : replayed->second;
}

std::vector<CatalogEntry> Catalog::list_stored_volumes() const {
  std::vector<CatalogEntry> volumes = list_volumes();
  for (CatalogEntry& volume : volumes) volume.page_count = count_stored_pages(volume.id);
  return volumes;
}

bool Catalog::contains_image(PageKey key, Lsn lsn) const {
  const CatalogEntry* volume = find_volume(key.volume_id);
  return volume != nullptr && volume->contains_image(key, lsn) &&
         !replayed_truncations_.voids_image(key, lsn);
}

std::uint64_t Catalog::count_updates() const {
  return std::accumulate(sequences_.begin(), sequences_.end(), std::uint64_t{0});
}

void Catalog::persist_update_count(const DataPaths& paths, std::uint64_t epoch) const {
  if (!is_synced_ || needs_repair()) return;
  const Status status =
      persist_progress_record(paths, epoch, {.catalog_update_count = count_updates()});
  if (!status) log_warning("cannot record the catalog's update count: {}", status.error().message);
}

Status Catalog::write_blocks(BlockCopy first_block, std::uint32_t block_count) const {
  const AlignedBuffer buffer(block_count * kBlockSizeBytes);
  for (std::uint32_t offset = 0; offset < block_count * kEntriesPerBlock; ++offset) {
    const std::uint32_t index = first_block.block_index * kEntriesPerBlock + offset;
    EncodedEntry record{.format_version = kFormatVersion};
    if (index < entries_.size()) {
      record.sequence = sequences_[index];
      record.entry = entries_[index];
    }
    record.checksum = compute_entry_checksum(record, index, checksum_seed_);
    store_record(record, buffer.get_bytes().subspan(offset * sizeof(record)));
  }
  return write_durably(files_[first_block.copy_index], first_block.block_index * kBlockSizeBytes,
                       buffer.get_bytes());
}

Status Catalog::repair_copies() {
  if (!is_synced_) {
    for (const File& file : files_) PAGEPOOL_TRY(file.sync_data());
    is_synced_ = true;
  }
  for (; !stale_blocks_.empty(); stale_blocks_.pop_back()) {
    PAGEPOOL_TRY(write_blocks(stale_blocks_.back()));
    PAGEPOOL_FAILPOINT("catalog.after_copy_write");
  }
  return {};
}

Status Catalog::reserve_index(std::uint32_t index) {
  while (index >= entries_.size()) {
    const auto block_index = static_cast<std::uint32_t>(entries_.size() / kEntriesPerBlock);
    for (const int copy_index : {0, 1}) PAGEPOOL_TRY(write_blocks({block_index, copy_index}));
    entries_.resize(entries_.size() + kEntriesPerBlock);
    sequences_.resize(entries_.size());
  }
  return {};
}

Status Catalog::store_entry(const CatalogEntry& entry) {
  PAGEPOOL_TRY(repair_copies());
  const std::uint32_t index = get_volume_index(entry.id);
  const CatalogEntry old_entry = std::exchange(entries_.at(index), entry);
  ++sequences_[index];
  for (const int copy_index : {0, 1}) {
    stale_blocks_.push_back({index / kEntriesPerBlock, copy_index});
    if (Status written = write_blocks(stale_blocks_.back()); !written) {
      entries_[index] = old_entry;
      ++sequences_[index];
      if (repair_copies()) return written;
      return make_error(ErrorCode::kOutcomeUnknown,
                        "the catalog update for volume_id={} may or may not be durable: {}",
                        entry.id, written.error().message);
    }
    PAGEPOOL_FAILPOINT("catalog.after_copy_write");
  }
  stale_blocks_.clear();
  return {};
}

Status Catalog::store_records(std::span<const VolumeRecord> records,
                              std::span<const Truncation> truncations, bool is_member) {
  PAGEPOOL_TRY(repair_copies());
  std::set<std::uint32_t> block_indexes;
  for (const VolumeRecord& record : records) {
    const std::uint32_t index = get_volume_index(record.id);
    // A copy from a group's primary can also return an entry to an earlier state.
    const VolumeRecord old_record = entries_.at(index).make_record();
    entries_[index].assign_record(record);
    if (entries_[index].make_record() == old_record) continue;
    for (const Truncation& truncation : truncations) {
      if (truncation.volume_index == index && record.is_live())
        entries_[index].add_mark(
            {truncation.lsn,
             truncation.page_count | (is_member ? TruncationMark::kInexactFlag : 0)});
    }
    ++sequences_[index];
    block_indexes.insert(index / kEntriesPerBlock);
  }
  for (const std::uint32_t block_index : block_indexes) {
    for (const int copy_index : {1, 0}) stale_blocks_.push_back({block_index, copy_index});
  }
  return repair_copies();
}

Status check_catalog_is_current(const DataPaths& paths, const Manifest& manifest,
                                const Catalog& catalog) {
  if (catalog.count_updates() >= manifest.progress.catalog_update_count) return {};
  return make_error(ErrorCode::kCorruption,
                    "the catalog is truncated or an older copy: '{}' and '{}' have "
                    "update_count={}, but had {}; put the current files back, or restore a backup",
                    paths.get_catalog_path(0), paths.get_catalog_path(1), catalog.count_updates(),
                    manifest.progress.catalog_update_count);
}

}  // namespace pagepool
