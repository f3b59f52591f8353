#include "storage/volume_store.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/failpoint.h"
#include "base/log.h"
#include "storage/durable_file.h"
#include "storage/manifest.h"

namespace pagepool {
namespace {

constexpr VolumeId kVolumeIdIncrement = 1U << kVolumeIndexBitCount;

// An index whose ids are exhausted is never used again.
bool is_available(const CatalogEntry& entry) {
  return !entry.is_live() && entry.id <= std::numeric_limits<VolumeId>::max() - kVolumeIdIncrement;
}

std::uint32_t find_available_index(std::span<const CatalogEntry> entries, std::uint32_t index) {
  while (index < entries.size() && !is_available(entries[index])) ++index;
  return index;
}

// Voids the log records of the pages that the last truncation of `entry` removed.
Status add_truncation_mark(CatalogEntry& entry, Lsn published_lsn, Lsn tail_lsn) {
  for (TruncationMark& mark : entry.marks) {
    if (mark.lsn <= tail_lsn || mark.page_count >= entry.page_count) mark = {};
  }
  if (published_lsn <= tail_lsn) return {};
  const auto unused = std::ranges::find(entry.marks, Lsn{0}, &TruncationMark::lsn);
  if (unused == entry.marks.end()) {
    return make_error(ErrorCode::kBusy,
                      "cannot extend volume '{}': {} earlier truncations await a checkpoint",
                      entry.name.get_text(), entry.marks.size());
  }
  *unused = {published_lsn, entry.page_count};
  return {};
}

}  // namespace

Status validate_volume_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxVolumeNameLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid volume name of {} bytes: the length must be 1 to {} bytes",
                      name.size(), kMaxVolumeNameLength);
  }
  const auto is_forbidden = [](unsigned char character) {
    return character < 0x20 || character == 0x7f || character == '/' || character == '\\' ||
           character == ':';
  };
  if (name == "." || name == ".." || std::ranges::any_of(name, is_forbidden)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid volume name '{}': a name is not a path and contains no '/', '\\', "
                      "':' or control character",
                      escape_control_characters(name));
  }
  return {};
}

Result<std::uint32_t> count_volume_pages(std::uint64_t size_bytes, std::uint32_t page_size_bytes) {
  constexpr std::uint64_t kMaxPageCount = std::numeric_limits<std::uint32_t>::max();
  if (size_bytes > kMaxPageCount * page_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "invalid volume size {}: the limit is {} pages",
                      format_size(size_bytes), kMaxPageCount);
  }
  return divide_rounding_up(size_bytes, page_size_bytes);
}

Status create_checksum_file(const DataPaths& paths, VolumeId volume_id,
                            std::span<const PageVersion> versions) {
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(paths.get_checksums_path(volume_id),
                                  O_WRONLY | O_CREAT | O_DIRECT, kVolumeFilePermissions));
  return write_checksum_blocks(file, volume_id, 0, versions.size(), versions);
}

Result<LockedVolumeFiles> LockedVolumeFiles::open(const DataPaths& paths, VolumeId volume_id,
                                                  int extra_flags) {
  const int flags = O_RDWR | O_DIRECT | extra_flags;
  LockedVolumeFiles files;
  PAGEPOOL_ASSIGN(files.pages,
                  File::open_path(paths.get_pages_path(volume_id), flags, kVolumeFilePermissions));
  PAGEPOOL_ASSIGN(files.checksums, File::open_path(paths.get_checksums_path(volume_id), flags,
                                                   kVolumeFilePermissions));
  PAGEPOOL_TRY(wait_for_lock(files.pages));
  PAGEPOOL_TRY(wait_for_lock(files.checksums));
  return files;
}

VolumeStore::VolumeStore(DataPaths paths, std::uint32_t page_size_bytes, Catalog catalog)
    : paths_(std::move(paths)),
      page_size_bytes_(page_size_bytes),
      catalog_(std::move(catalog)),
      volume_count_(std::ranges::count_if(catalog_.get_entries(), &CatalogEntry::is_live)) {}

Result<VolumeStore> VolumeStore::open(const DataPaths& paths, std::uint32_t page_size_bytes) {
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open(paths, manifest.instance.instance_id));
  PAGEPOOL_TRY(catalog.repair_copies());
  return VolumeStore(paths, page_size_bytes, std::move(catalog));
}

Result<VolumeId> VolumeStore::choose_volume_id() const {
  const auto entries = catalog_.get_entries();
  const std::uint32_t index = find_available_index(entries, first_free_index_);
  if (volume_count_ >= kMaxVolumeCount || index >= kVolumeIdIncrement) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot create a volume: no id is free with volume_count={} (limit {})",
                      volume_count_, kMaxVolumeCount);
  }
  const VolumeId last_id = index < entries.size() ? entries[index].id : 0;
  return std::max(last_id, index) + kVolumeIdIncrement;
}

Result<CatalogEntry> VolumeStore::get_entry(VolumeId volume_id) {
  PAGEPOOL_TRY(catalog_.repair_copies());
  const CatalogEntry* entry = catalog_.find_volume(volume_id);
  if (entry == nullptr) {
    return make_error(ErrorCode::kNotFound, "no volume has volume_id={}", volume_id);
  }
  return *entry;
}

Status VolumeStore::create_volume(VolumeId volume_id, std::string_view name,
                                  std::uint32_t page_count) {
  return import_volume(volume_id, name, page_count, [&]() -> Status {
    PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths_, volume_id, O_CREAT));
    return extend_files(files, {.id = volume_id}, page_count, {});
  });
}

Status VolumeStore::import_volume(VolumeId volume_id, std::string_view name,
                                  std::uint32_t page_count,
                                  const std::function<Status()>& create_files) {
  PAGEPOOL_TRY(validate_volume_name(name));
  PAGEPOOL_TRY(catalog_.repair_copies());
  if (catalog_.find_volume(volume_id) != nullptr) return {};
  const std::uint32_t index = get_volume_index(volume_id);
  PAGEPOOL_TRY(catalog_.reserve_index(index));
  if (const CatalogEntry& entry = catalog_.get_entries()[index];
      entry.is_live() || entry.id >= volume_id) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot create volume_id={}: its index was assigned to volume_id={}",
                      volume_id, entry.id);
  }

  // A leftover file may be a hard link to a user's file, so it is unlinked and never truncated.
  PAGEPOOL_TRY(remove_files(volume_id));
  Status status = create_files();
  if (status) status = sync_directory(paths_.get_volume_directory());
  PAGEPOOL_FAILPOINT("volume_store.after_file_creation");
  if (status) {
    status = catalog_.store_entry({.id = volume_id,
                                   .state = CatalogEntry::State::kLive,
                                   .page_count = page_count,
                                   .name = FixedString<kMaxVolumeNameLength>(name)});
  }
  if (status) {
    ++volume_count_;
    first_free_index_ = find_available_index(catalog_.get_entries(), first_free_index_);
  } else if (status.error().code != ErrorCode::kOutcomeUnknown) {
    std::ignore = remove_files(volume_id);  // Otherwise the next start removes them.
  }
  return status;
}

Status VolumeStore::rename_volume(VolumeId volume_id, std::string_view name) {
  PAGEPOOL_TRY(validate_volume_name(name));
  PAGEPOOL_ASSIGN(CatalogEntry entry, get_entry(volume_id));
  if (entry.name.get_text() == name) return {};
  entry.name = FixedString<kMaxVolumeNameLength>(name);
  return catalog_.store_entry(entry);
}

Status VolumeStore::commit_truncation(VolumeId volume_id, std::uint32_t page_count) {
  PAGEPOOL_ASSIGN(CatalogEntry entry, get_entry(volume_id));
  if (page_count == entry.page_count) return {};
  if (page_count > entry.page_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot truncate volume '{}' from {} to {} pages", entry.name.get_text(),
                      entry.page_count, page_count);
  }
  entry.page_count = page_count;
  entry.truncation_sequence = (entry.truncation_sequence + 1) | 1;
  return catalog_.store_entry(entry);
}

Status VolumeStore::commit_deletion(VolumeId volume_id) {
  if (catalog_.find_volume(volume_id) == nullptr) return catalog_.repair_copies();
  PAGEPOOL_TRY(catalog_.store_entry({.id = volume_id}));
  --volume_count_;
  first_free_index_ = std::min(first_free_index_, get_volume_index(volume_id));
  return {};
}

Status VolumeStore::release_space(VolumeId volume_id) {
  PAGEPOOL_TRY(catalog_.repair_copies());
  const CatalogEntry* entry = catalog_.find_volume(volume_id);
  const auto files = LockedVolumeFiles::open(paths_, volume_id);
  if (files) {
    // Truncation frees the space even while other processes keep the files open.
    PAGEPOOL_TRY(truncate_files(*files, entry == nullptr ? 0 : entry->page_count));
  } else if (entry != nullptr || files.error().code != ErrorCode::kNotFound) {
    return Failure(files.error());
  }
  return entry == nullptr ? remove_files(volume_id) : Status();
}

Status VolumeStore::extend_volume(
    VolumeId volume_id, std::uint32_t page_count,
    std::span<const PageVersion, kChecksumsPerBlock> boundary_versions, Lsn published_lsn,
    Lsn tail_lsn) {
  PAGEPOOL_ASSIGN(CatalogEntry entry, get_entry(volume_id));
  if (page_count == entry.page_count) return {};
  if (page_count < entry.page_count) {
    return make_error(ErrorCode::kInvalidArgument, "cannot extend volume '{}' from {} to {} pages",
                      entry.name.get_text(), entry.page_count, page_count);
  }
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths_, volume_id));
  if (entry.is_truncated()) {
    ++entry.truncation_sequence;
    PAGEPOOL_TRY(add_truncation_mark(entry, published_lsn, tail_lsn));
    PAGEPOOL_TRY(truncate_files(files, entry.page_count));
  }
  const auto retained_versions = boundary_versions.first(entry.page_count % kChecksumsPerBlock);
  if (Status extended = extend_files(files, entry, page_count, retained_versions); !extended) {
    std::ignore = truncate_files(files, entry.page_count);  // A failure only wastes space.
    return extended;
  }
  PAGEPOOL_FAILPOINT("volume_store.after_file_extension");
  entry.page_count = page_count;
  return catalog_.store_entry(entry);
}

Status VolumeStore::extend_files(const LockedVolumeFiles& files, const CatalogEntry& old_entry,
                                 std::uint32_t page_count,
                                 std::span<const PageVersion> retained_versions) const {
  const std::uint64_t old_size_bytes = std::uint64_t{old_entry.page_count} * page_size_bytes_;
  PAGEPOOL_TRY(files.pages.allocate_range(
      old_size_bytes, std::uint64_t{page_count} * page_size_bytes_ - old_size_bytes));
  PAGEPOOL_TRY(write_checksum_blocks(files.checksums, old_entry.id,
                                     old_entry.page_count / kChecksumsPerBlock, page_count,
                                     retained_versions));
  // Last, so that one commit of the file system's journal covers both files.
  return files.pages.sync_data();
}

Status VolumeStore::truncate_files(const LockedVolumeFiles& files, std::uint32_t page_count) const {
  PAGEPOOL_TRY(files.pages.set_size(std::uint64_t{page_count} * page_size_bytes_));
  return files.checksums.set_size(get_checksum_file_size(page_count));
}

Status VolumeStore::remove_files(VolumeId volume_id) const {
  PAGEPOOL_TRY(remove_file(paths_.get_pages_path(volume_id)));
  return remove_file(paths_.get_checksums_path(volume_id));
}

Status VolumeStore::remove_orphan_files() {
  const std::string directory = paths_.get_volume_directory();
  PAGEPOOL_ASSIGN(const std::vector<std::string> names, list_directory(directory));
  std::set<std::string> orphan_names(names.begin(), names.end());
  for (const CatalogEntry& volume : catalog_.list_volumes()) {
    for (const auto& name : {get_pages_file_name(volume.id), get_checksums_file_name(volume.id)}) {
      if (orphan_names.erase(name) != 0) continue;
      return make_error(ErrorCode::kCorruption,
                        "the file '{}/{}' of volume '{}' is missing; restore a backup, or create "
                        "an empty file of that name to start with the volume's pages damaged",
                        directory, name, volume.name.get_text());
    }
    if (volume.is_truncated()) PAGEPOOL_TRY(release_space(volume.id));
  }
  for (const std::string& name : orphan_names) {
    const auto id =
        static_cast<VolumeId>(parse_unsigned(name.substr(0, name.find('.'))).value_or(0));
    if (name != get_pages_file_name(id) && name != get_checksums_file_name(id)) continue;
    // Creation reserves the catalog entry first, so this file proves that the catalog lost entries.
    if (get_volume_index(id) >= catalog_.get_entries().size()) {
      return make_error(ErrorCode::kCorruption,
                        "the catalog is truncated: it has no entry for '{}/{}'; restore a backup",
                        directory, name);
    }
    PAGEPOOL_TRY(remove_files(id));
  }
  return {};
}

}  // namespace pagepool
