#include "offline/volume_adoption.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <tuple>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "offline/sqlite_adoption.h"
#include "offline/user_file.h"
#include "platform/confined_path.h"
#include "recovery/directory_copy.h"
#include "recovery/instance_directory.h"
#include "recovery/log_replacement.h"
#include "recovery/replaced_files.h"
#include "recovery/witness_key.h"
#include "storage/durable_file.h"
#include "storage/file_version.h"
#include "storage/group_file.h"
#include "storage/repeated_reads.h"
#include "storage/volume_reader.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;

bool is_same_file(const std::string& first_path, const std::string& second_path) {
  std::error_code error;
  return fs::equivalent(first_path, second_path, error);
}

Status check_input_is_unused(const std::string& path) {
  PAGEPOOL_ASSIGN(const bool is_in_use, is_file_in_use(path));
  if (!is_in_use) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "cannot adopt '{}': another process locks it or has it open for writing; stop that process",
      path);
}

struct AdoptionInput {
  std::uint64_t volume_size_bytes = 0;
  bool is_vfs_database = false;
};

// Counts the hard links to `path` that interrupted adoptions have left in the volume directory.
// VolumeStore::open() removes them.
Result<std::uint64_t> count_orphan_links(const std::string& path, const DataPaths& paths,
                                         const Catalog& catalog) {
  PAGEPOOL_ASSIGN(const auto names, list_directory(paths.get_volume_directory()));
  return std::ranges::count_if(names, [&](const std::string& name) {
    const auto id =
        static_cast<VolumeId>(parse_unsigned(fs::path(name).stem().string()).value_or(0));
    return name == get_pages_file_name(id) && catalog.find_volume(id) == nullptr &&
           is_same_file(path, paths.get_pages_path(id));
  });
}

// Fails unless the input file can become a volume.
Result<AdoptionInput> inspect_input(const AdoptionOptions& options, const DataPaths& paths,
                                    const OfflineReader& reader, const VolumeObserver& observer) {
  const std::uint32_t page_size_bytes = reader.get_page_size();
  const std::string& path = options.input_path;
  const auto refuse_input = [&](const std::string& reason) {
    return make_error(ErrorCode::kInvalidArgument, "cannot adopt '{}': {}", path, reason);
  };
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (error) return make_system_error(error.value(), "cannot adopt '{}'", path);
  if (!fs::is_regular_file(status)) return refuse_input("it is not a regular file");
  PAGEPOOL_ASSIGN(const auto orphan_count, count_orphan_links(path, paths, reader.get_catalog()));
  if (fs::hard_link_count(path, error) > 1 + orphan_count) {
    return refuse_input("it has other hard links, which would see every write; adopt a copy");
  }
  if (is_same_file(get_parent_directory(path), paths.get_volume_directory()) ||
      is_reserved_path(path)) {
    return refuse_input(
        "it is a file of this instance, of another one or of a backup; use 'volume export' to copy "
        "a volume");
  }
  PAGEPOOL_TRY(check_input_is_unused(path));
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  PAGEPOOL_ASSIGN(const bool is_vfs_database,
                  inspect_sqlite_input(options, page_size_bytes, observer));
  if (is_vfs_database) return AdoptionInput{page_size_bytes + size_bytes, true};
  if (size_bytes % page_size_bytes != 0 && !options.allow_padding) {
    return refuse_input(fmt::format(
        "its {0} bytes are not a whole number of {1}-byte pages; pass --pad to append zeros, and "
        "later --size {0} to 'volume export'",
        size_bytes, page_size_bytes));
  }
  return AdoptionInput{size_bytes};
}

Status link_input(const std::string& input_path, const std::string& pages_path) {
  Status linked = link_file(input_path, pages_path);
  if (!linked && linked.error().system_errno == EXDEV) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot adopt '{}': it is not on the file system of the data directory; copy "
                      "it to that file system first",
                      input_path);
  }
  return linked;
}

Result<std::vector<PageVersion>> compute_versions(const File& file, std::uint32_t page_count,
                                                  std::uint64_t page_size_bytes, Lsn lsn,
                                                  const VolumeObserver& observer) {
  std::vector<PageVersion> versions;
  versions.reserve(page_count);
  const AlignedBuffer buffer(kPagesPerChunk * page_size_bytes);
  while (versions.size() < page_count) {
    auto bytes = buffer.get_bytes().first(
        std::min<std::size_t>(kPagesPerChunk, page_count - versions.size()) * page_size_bytes);
    PAGEPOOL_TRY(read_until_confirmed(file, versions.size() * page_size_bytes, bytes));
    for (; !bytes.empty(); bytes = bytes.subspan(page_size_bytes)) {
      versions.push_back({lsn, compute_page_checksum(bytes.first(page_size_bytes))});
    }
    observer.report_progress(versions.size() * page_size_bytes, page_count * page_size_bytes);
  }
  return versions;
}

// Whether an interrupted adoption has copied the input, which has not changed since, to `volume`.
bool is_unchanged_copy(const AdoptionOptions& options, const DataPaths& paths,
                       OfflineReader& reader, const CatalogEntry& volume) {
  const Result<AdoptionInput> input = inspect_input(options, paths, reader, {});
  return input && input->is_vfs_database &&
         is_sqlite_database_copy(options.input_path, reader, volume);
}

// Fails if a program has used the old name of the file of `volume` since an interrupted adoption.
Status check_linked_input(const std::string& path, OfflineReader& reader,
                          const CatalogEntry& volume, const VolumeObserver& observer) {
  PAGEPOOL_TRY(check_input_is_unused(path));
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  reader.begin_pass({&volume, 1}, {.report_progress = observer.report_progress});
  PAGEPOOL_TRY(reader.read_volume(volume, [](const PageChunk&) { return Status(); }));
  if (size_bytes <= volume.page_count * reader.get_page_size() &&
      reader.get_summary().damaged_page_count == 0) {
    return file.sync_data();
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "cannot adopt '{0}': it has changed since an interrupted adoption made it the "
                    "file of volume '{1}'; delete that volume, which keeps '{0}', and repeat the "
                    "command",
                    path, volume.name.get_text());
}

// Empties the log. Both copies of the catalog are then current and durable.
Result<VolumeStore> open_checkpointed_store(StoppedInstance& instance) {
  PAGEPOOL_TRY(upgrade_format(instance));
  PAGEPOOL_TRY(checkpoint_instance(instance));
  PAGEPOOL_ASSIGN(const Catalog stored_catalog,
                  Catalog::open_read_only(instance.paths, instance.manifest.instance.instance_id));
  return VolumeStore::open(instance.paths, stored_catalog);
}

// Needs an empty log. The mode changes last: until then, the file is still reachable outside the
// volume directory.
Status finish_move(const StoppedInstance& instance, const std::string& input_path,
                   const std::string& pages_path) {
  // Without the input, a start must not accept the files from before.
  const InstanceRecord& record = instance.manifest.instance;
  HostWitness::create(make_host_witness_key(instance.paths, record.instance_id),
                      {record.start_epoch, instance.manifest.tail_lsn})
      .store_final_record(/*is_copy_writable=*/true);
  PAGEPOOL_FAILPOINT("adoption.after_commit");
  if (Status removed = remove_file(input_path); !removed) {
    return make_error(
        removed.error().code,
        "the volume exists, but its file still has its old name: {}; remove that name",
        removed.error().message);
  }
  PAGEPOOL_TRY(sync_directory(get_parent_directory(input_path)));
  PAGEPOOL_TRY(File::open_path(pages_path, O_RDWR | O_CREAT, kVolumeFilePermissions));
  return {};
}

}  // namespace

Status adopt_volume(const AdoptionOptions& options, const VolumeObserver& observer) {
  PAGEPOOL_TRY(validate_volume_name(options.volume_name));
  PAGEPOOL_ASSIGN(const auto directory, lock_directory(options.paths, /*allow_creation=*/false));
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(options.paths));
  if (is_member) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot adopt '{}': '{}' belongs to a group, which would delete the volume because its "
        "pages are not in the log; write them to the primary, or see \"Leaving a group\" in "
        "docs/replication.md",
        options.input_path, options.paths.data_directory);
  }
  PAGEPOOL_ASSIGN(StoppedInstance instance, load_stopped_instance(options.paths));
  PAGEPOOL_TRY(check_has_no_segments(instance.manifest.instance, "volume adopt"));
  const DataPaths& paths = instance.paths;
  PAGEPOOL_TRY(check_log_is_not_inherited(paths));
  const std::uint32_t page_size_bytes = instance.manifest.instance.page_size_bytes;
  PAGEPOOL_ASSIGN(std::optional<OfflineReader> reader,
                  OfflineReader::open_locked_instance(instance));

  if (const CatalogEntry* existing = reader->get_catalog().find_volume(options.volume_name)) {
    const std::string pages_path = paths.get_pages_path(existing->id);
    const bool is_linked = is_same_file(options.input_path, pages_path);
    if ((!is_linked && !is_unchanged_copy(options, paths, *reader, *existing)) ||
        is_same_file(get_parent_directory(options.input_path), paths.get_volume_directory())) {
      return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists",
                        options.volume_name);
    }
    if (is_linked)
      PAGEPOOL_TRY(check_linked_input(options.input_path, *reader, *existing, observer));
    reader.reset();
    PAGEPOOL_TRY(open_checkpointed_store(instance));
    return finish_move(instance, options.input_path, pages_path);
  }

  PAGEPOOL_ASSIGN(const AdoptionInput input, inspect_input(options, paths, *reader, observer));
  if (input.is_vfs_database) {
    PAGEPOOL_TRY(check_sqlite_volume_name(options.volume_name, reader->get_catalog()));
  }
  reader.reset();  // The checkpoint allocates its own table of page versions.
  PAGEPOOL_ASSIGN(const std::uint32_t page_count,
                  count_volume_pages(input.volume_size_bytes, page_size_bytes));
  PAGEPOOL_ASSIGN(VolumeStore store, open_checkpointed_store(instance));
  const Lsn lsn = instance.manifest.tail_lsn;
  PAGEPOOL_ASSIGN(const VolumeId id, store.choose_volume_id());
  const std::string pages_path = paths.get_pages_path(id);
  PAGEPOOL_TRY(store.import_volume(id, options.volume_name, page_count, [&]() -> Status {
    if (input.is_vfs_database)
      PAGEPOOL_TRY(copy_sqlite_database(options.input_path, pages_path, page_size_bytes));
    // Root opens no hard link in the volume directory to a file that is not its owner's.
    PAGEPOOL_ASSIGN(const File pages,
                    File::open_path(input.is_vfs_database ? pages_path : options.input_path,
                                    O_RDWR | O_DIRECT));
    if (!input.is_vfs_database) PAGEPOOL_TRY(link_input(options.input_path, pages_path));
    // Fills holes and pads the last page, so that no later write needs disk space.
    PAGEPOOL_TRY(pages.allocate_range(0, std::uint64_t{page_count} * page_size_bytes));
    PAGEPOOL_TRY(pages.sync_data());
    PAGEPOOL_ASSIGN(const auto versions,
                    compute_versions(pages, page_count, page_size_bytes, lsn, observer));
    PAGEPOOL_ASSIGN(const File checksums,
                    File::open_path(paths.get_checksums_path(id), O_RDWR | O_CREAT | O_DIRECT,
                                    kVolumeFilePermissions));
    PAGEPOOL_TRY(rewrite_checksum_blocks(paths, checksums, id, 0, page_count, versions));
    PAGEPOOL_ASSIGN(const FileAttributes owner, get_file_attributes(directory.pin.get_file()));
    PAGEPOOL_TRY(copy_file_owner(owner, pages));
    return allocate_unlogged_version(instance);
  }));
  return finish_move(instance, options.input_path, pages_path);
}

}  // namespace pagepool
