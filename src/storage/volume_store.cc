#include "storage/volume_store.h"

#include <algorithm>
#include <limits>
#include <set>
#include <vector>

#include "base/failpoint.h"
#include "base/log.h"
#include "platform/file_attributes.h"
#include "storage/durable_file.h"
#include "storage/file_version.h"
#include "storage/group_file.h"
#include "storage/manifest.h"
#include "storage/term_history.h"

namespace pagepool {
namespace {

Failure make_truncated_catalog_error(const DataPaths& paths, VolumeId volume_id) {
  return make_error(ErrorCode::kCorruption,
                    "the catalog is truncated: it has no entry for '{}'; restore a backup",
                    paths.get_pages_path(volume_id));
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

Result<VolumeStore> VolumeStore::open(const DataPaths& paths, const Catalog& replayed) {
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open(paths, manifest.instance.instance_id));
  VolumeStore store(paths, manifest.instance.page_size_bytes, std::move(catalog));
  PAGEPOOL_TRY(check_volume_files_exist(paths, replayed));
  PAGEPOOL_TRY(store.store_replayed_entries(replayed));
  store.start_epoch_ = manifest.instance.start_epoch;
  store.catalog_.persist_update_count(paths, store.start_epoch_);
  PAGEPOOL_TRY(store.remove_orphan_files());
  for (const CatalogEntry& entry : store.catalog_.get_entries())
    store.ids_.record_id(entry.id, entry.is_live());
  return store;
}

Status VolumeStore::store_replayed_entries(const Catalog& replayed) {
  std::vector<VolumeRecord> records;
  for (const CatalogEntry& entry : replayed.list_replayed_entries()) {
    if (get_volume_index(entry.id) >= catalog_.get_entries().size())
      PAGEPOOL_TRY(reserve_copied_entry(entry));
    if (entry.is_live()) {
      PAGEPOOL_TRY(
          initialize_files(entry.id, replayed.count_stored_pages(entry.id), entry.page_count));
    }
    records.push_back(entry.make_record());
  }
  PAGEPOOL_TRY(sync_directory(paths_.get_volume_directory()));
  if (!records.empty()) PAGEPOOL_FAILPOINT("volume_store.before_replayed_entries");
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths_));
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(paths_));
  if (manifest.spare.run_count == 0) return catalog_.store_records(records);
  return catalog_.store_records(records, replayed.get_unstored_truncations(), is_member);
}

// The copy of release 0.4.0 logs the primary's free entries without reserving them, and cannot
// complete after that. Any other logged entry beyond the catalog proves that it lost entries.
Status VolumeStore::reserve_copied_entry(const CatalogEntry& entry) {
  const Result<Lsn> copy_lsn = read_copy_lsn(paths_);
  const bool is_copying = !copy_lsn && copy_lsn.error().code == ErrorCode::kBusy;
  if (entry.is_live() || !is_copying) return make_truncated_catalog_error(paths_, entry.id);
  // In the extended catalog, the files of a lost entry would be orphans.
  PAGEPOOL_TRY(list_file_volume_ids());
  PAGEPOOL_TRY(catalog_.repair_copies());
  return catalog_.reserve_index(get_volume_index(entry.id));
}

Status VolumeStore::initialize_files(VolumeId volume_id, std::uint32_t retained_page_count,
                                     std::uint32_t page_count) const {
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths_, volume_id, O_CREAT));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(files.pages));
  // Another link is the input of an interrupted adoption, to which its program may have appended.
  // remove_orphan_files() still shortens the file of a truncated volume.
  const bool keeps_input = attributes.link_count > 1 && retained_page_count == page_count &&
                           attributes.size_bytes > std::uint64_t{page_count} * page_size_bytes_;
  PAGEPOOL_TRY(keeps_input ? files.checksums.set_size(get_checksum_file_size(page_count))
                           : files.truncate_pages(page_count, page_size_bytes_));
  const std::uint32_t block_index = retained_page_count / kChecksumsPerBlock;
  const std::uint32_t version_count = retained_page_count % kChecksumsPerBlock;
  ChecksumBlock versions;
  if (version_count != 0) {
    PAGEPOOL_ASSIGN(versions, read_checksum_block(files.checksums, volume_id, block_index));
  }
  PAGEPOOL_TRY(rewrite_checksum_blocks(paths_, files.checksums, volume_id, block_index, page_count,
                                       std::span(versions).first(version_count)));
  // Last, so that one commit of the file system's journal covers both files.
  return files.pages.sync_data();
}

Status VolumeStore::create_volume(VolumeId volume_id, std::string_view name,
                                  std::uint32_t page_count) {
  return import_volume(volume_id, name, page_count, [&]() -> Status {
    PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::open(paths_, volume_id, O_CREAT));
    PAGEPOOL_TRY(files.allocate_pages(0, page_count, page_size_bytes_));
    files = {};
    return initialize_files(volume_id, 0, page_count);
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

  PAGEPOOL_TRY(remove_volume_files(paths_, volume_id));
  Status status = create_files();
  if (status) status = sync_directory(paths_.get_volume_directory());
  PAGEPOOL_FAILPOINT("volume_store.after_file_creation");
  if (status) {
    status = catalog_.store_entry({.id = volume_id,
                                   .state = VolumeState::kLive,
                                   .page_count = page_count,
                                   .name = FixedString<kMaxVolumeNameLength>(name)});
  }
  if (status) {
    ids_.record_id(volume_id, /*is_live=*/true);
    // `create_files` can have raised the epoch.
    if (const Result<Manifest> manifest = read_manifest(paths_))
      start_epoch_ = manifest->instance.start_epoch;
    catalog_.persist_update_count(paths_, start_epoch_);
  } else if (status.error().code != ErrorCode::kOutcomeUnknown) {
    std::ignore = remove_volume_files(paths_, volume_id);  // Otherwise the next start removes them.
  }
  return status;
}

Result<std::vector<VolumeId>> VolumeStore::list_file_volume_ids() const {
  std::vector<VolumeId> ids;
  PAGEPOOL_ASSIGN(const auto names, list_directory(paths_.get_volume_directory()));
  for (const std::string& name : names) {
    const auto id =
        static_cast<VolumeId>(parse_unsigned(name.substr(0, name.find('.'))).value_or(0));
    if (name != get_pages_file_name(id) && name != get_checksums_file_name(id)) continue;
    // Creation reserves the catalog entry first, so this file proves that the catalog lost entries.
    if (get_volume_index(id) >= catalog_.get_entries().size())
      return make_truncated_catalog_error(paths_, id);
    ids.push_back(id);
  }
  return ids;
}

Status VolumeStore::remove_orphan_files() {
  for (const CatalogEntry& volume : catalog_.list_volumes()) {
    if (volume.is_truncated())
      PAGEPOOL_TRY(release_volume_space(paths_, volume.make_record(), page_size_bytes_));
  }
  PAGEPOOL_ASSIGN(const std::vector<VolumeId> ids, list_file_volume_ids());
  for (const VolumeId id : ids) {
    if (catalog_.find_volume(id) == nullptr) PAGEPOOL_TRY(remove_volume_files(paths_, id));
  }
  // A removed hard link must not reappear as the file of a volume that only the log has.
  return sync_directory(paths_.get_volume_directory());
}

Status check_volume_files_exist(const DataPaths& paths, const Catalog& catalog,
                                bool requires_checksum_files) {
  const std::string directory = paths.get_volume_directory();
  PAGEPOOL_ASSIGN(const std::vector<std::string> names, list_directory(directory));
  std::set<std::string> available_names(names.begin(), names.end());
  for (const CatalogEntry& entry : catalog.list_replayed_entries()) {
    if (catalog.count_stored_pages(entry.id) == 0)
      available_names.insert({get_pages_file_name(entry.id), get_checksums_file_name(entry.id)});
  }
  for (const CatalogEntry& volume : catalog.list_volumes()) {
    const std::string pages_name = get_pages_file_name(volume.id);
    const bool has_pages = available_names.contains(pages_name);
    const std::string name = has_pages ? get_checksums_file_name(volume.id) : pages_name;
    if (has_pages && (!requires_checksum_files || available_names.contains(name))) continue;
    return make_error(
        ErrorCode::kCorruption,
        "the file '{}/{}' of volume '{}' is missing; restore a backup, or {}", directory, name,
        volume.name.get_text(),
        has_pages ? "run 'pagepool salvage --keep-unverified-pages' to keep the volume's pages"
                  : "create an empty file of that name to start with the volume's pages damaged");
  }
  return {};
}

}  // namespace pagepool
