// A checkpoint skips a page that has a newer version in the log, writes pages before their checksum
// records, and stores records of versions that are only in the log. So without the log a page is
//   - verified: it matches its record, but may be older than any write from the tail on; or
//   - unverified: it is some older or newer version than its record names, or it is torn.
// A page whose image in a run is lost is unverified too. If the run's index is lost, the page can
// also be verified and older. A page without a valid record is unverified whether or not the log
// is lost.

#include "offline/salvage.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "offline/client_exclusion.h"
#include "offline/counter_bound.h"
#include "offline/log_search.h"
#include "offline/volume_replay.h"
#include "recovery/directory_copy.h"
#include "recovery/instance_id.h"
#include "recovery/log_replacement.h"
#include "recovery/replaced_files.h"
#include "recovery/version_recovery.h"
#include "storage/commit_file.h"
#include "storage/file_version.h"
#include "storage/group_file.h"
#include "storage/log_file.h"
#include "storage/private_version_table.h"
#include "storage/repeated_reads.h"
#include "storage/volume_ids.h"
#include "storage/volume_reader.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

class VolumeSalvage {
 public:
  VolumeSalvage(const StoppedInstance& instance, const Catalog& catalog,
                const VolumeObserver& observer)
      : paths_(instance.paths),
        manifest_(instance.manifest),
        catalog_(catalog),
        observer_(observer),
        volumes_(catalog.list_volumes()),
        page_size_bytes_(manifest_.instance.page_size_bytes) {}

  // Returns the LSN up to which the records prove that the log was durable.
  Result<Lsn> load_records(const StoredRuns& runs) {
    PAGEPOOL_ASSIGN(reader_, VolumeReader::create(paths_, manifest_, runs));
    PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
    PAGEPOOL_ASSIGN(outdated_volumes_,
                    find_outdated_volumes(paths_, catalog_.list_stored_volumes(), pipeline));
    std::vector<CatalogEntry> recorded_volumes;
    for (const CatalogEntry& volume : catalog_.list_stored_volumes()) {
      const auto attributes = get_file_attributes(paths_.get_checksums_path(volume.id));
      const bool is_outdated =
          std::ranges::count(outdated_volumes_, volume.id, &CatalogEntry::id) != 0;
      if (!is_outdated && (attributes || attributes.error().code != ErrorCode::kNotFound)) {
        recorded_volumes.push_back(volume);
      } else {
        std::ranges::fill(stored_versions_.get_versions(volume), PageVersion{kDamagedLsn});
      }
    }
    PAGEPOOL_ASSIGN(const auto logged_pages,
                    load_checksum_files(paths_, recorded_volumes, manifest_.tail_lsn,
                                        stored_versions_, pipeline));
    PAGEPOOL_TRY(reader_.get_runs().apply_versions(catalog_, stored_versions_));
    Lsn durable_lsn = 0;
    for (const auto& [key, version] : logged_pages) {
      // No log reaches that far beyond its tail, so an interrupted salvage assigned the version.
      if (version.lsn < manifest_.tail_lsn + manifest_.instance.log_block_count)
        durable_lsn = std::max(durable_lsn, version.lsn + page_size_bytes_ / kBlockSizeBytes);
      recorded_lsns_[key] = version.lsn;
      // Any LSN below the tail makes the reader use the pages file.
      PAGEPOOL_TRY(stored_versions_.set_version(key, {kAdoptedLsn, version.checksum}));
    }
    return durable_lsn;
  }

  // Chooses between the pages file and `log` for each page, and reports those that neither has.
  // The images at `repairable_lsns` count as intact.
  Result<VolumeSummary> verify_volumes(const LogRemainder& log,
                                       const std::set<Lsn>& repairable_lsns) {
    VolumeSummary summary =
        summarize_volumes(volumes_, log.gaps.empty() ? log.end_lsn : log.gaps.front().first_lsn);
    std::uint64_t completed_page_count = 0;
    std::set<PageKey> mismatched_pages;
    for (const CatalogEntry& volume : volumes_) {
      if (catalog_.count_stored_pages(volume.id) == 0) continue;
      const std::span<PageVersion> versions = stored_versions_.get_versions(volume);
      distrust_truncated_images(volume, summary.lsn, versions);
      PAGEPOOL_TRY(reader_.read_volume(volume.id, versions, [&](const PageChunk& chunk) {
        for (const std::uint32_t page_number : chunk.damaged_page_numbers) {
          if (std::exchange(versions[page_number], {kDamagedLsn}).lsn != kDamagedLsn)
            mismatched_pages.insert({volume.id, page_number});
        }
        completed_page_count += chunk.page_count;
        observer_.report_progress(completed_page_count * page_size_bytes_,
                                  summary.page_count * page_size_bytes_);
        return Status();
      }));
    }
    reader_.add_logged_pages(log.images);
    for (const auto& [key, version, extent] : log.images) {
      if (!catalog_.contains_image(key, version.lsn)) continue;
      if (version.lsn >= get_recorded_lsn(key) ||
          stored_versions_.get_version(key).lsn == kDamagedLsn) {
        PAGEPOOL_TRY(logged_versions_.set_version(key, version));
      }
    }
    for (const CatalogEntry& volume : volumes_) {
      PAGEPOOL_TRY(discard_damaged_images(volume, repairable_lsns, mismatched_pages));
      summary.damaged_page_count += report_unverified_pages(volume, mismatched_pages);
    }
    return summary;
  }

  // Any update raises the file version, after which an outdated file's records would be trusted.
  Status erase_outdated_records() const {
    for (const CatalogEntry& volume : outdated_volumes_) {
      PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths_, volume.id));
      PAGEPOOL_TRY(files.checksums.set_size(0));
      PAGEPOOL_TRY(files.checksums.sync_data());
    }
    return {};
  }

  // Bytes whose version is uncertain get the unused version `new_lsn`. Returns the number of pages
  // that are damaged afterwards.
  Result<std::uint64_t> write_volume(const CatalogEntry& volume, Lsn new_lsn,
                                     bool keep_unverified_pages) {
    PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths_, volume.id));
    const std::span<PageVersion> versions = stored_versions_.get_versions(volume);
    PAGEPOOL_TRY(reader_.copy_images_to_volume(volume.id, versions, files.pages));
    for (PageKey key{volume.id, 0}; key.page_number < volume.page_count; ++key.page_number) {
      PageVersion& version = versions[key.page_number];
      if (version.lsn != kDamagedLsn && recorded_lsns_.contains(key)) version.lsn = new_lsn;
    }
    if (keep_unverified_pages) accept_unverified_pages(volume, files.pages, new_lsn);
    PAGEPOOL_TRY(write_logged_pages(volume, files.pages));
    PAGEPOOL_TRY(files.pages.sync_data());
    PAGEPOOL_TRY(rewrite_checksum_blocks(paths_, files.checksums, volume.id, 0, volume.page_count,
                                         versions));
    return std::ranges::count(versions, kDamagedLsn, &PageVersion::lsn);
  }

 private:
  [[nodiscard]] Lsn get_recorded_lsn(PageKey key) const {
    const auto record = recorded_lsns_.find(key);
    return record == recorded_lsns_.end() ? 0 : record->second;
  }

  [[nodiscard]] bool is_unverified(PageKey key) const {
    return stored_versions_.get_version(key).lsn == kDamagedLsn &&
           logged_versions_.get_version(key).lsn == kUnwrittenLsn;
  }

  // A truncation whose record is lost may have discarded the images in the runs. The log is
  // complete below `complete_lsn`.
  void distrust_truncated_images(const CatalogEntry& volume, Lsn complete_lsn,
                                 std::span<PageVersion> versions) const {
    for (const TruncationMark& mark : volume.marks) {
      if (!mark.is_inexact() || mark.lsn < complete_lsn) continue;
      for (std::size_t index = mark.get_page_count(); index < versions.size(); ++index) {
        const PageKey key{volume.id, static_cast<std::uint32_t>(index)};
        if (reader_.get_runs().find_image(key, versions[index].lsn))
          versions[index] = {kDamagedLsn};
      }
    }
  }

  // A page whose newest image is damaged is outdated, unless the volume has the same bytes.
  Status discard_damaged_images(const CatalogEntry& volume, const std::set<Lsn>& repairable_lsns,
                                std::set<PageKey>& mismatched_pages) {
    const std::span<PageVersion> stored = stored_versions_.get_versions(volume);
    const std::span<PageVersion> logged = logged_versions_.get_versions(volume);
    return reader_.read_logged_pages(logged, [&](const PageChunk& chunk) {
      for (const std::uint32_t page_number : chunk.damaged_page_numbers) {
        if (repairable_lsns.contains(logged[page_number].lsn)) continue;
        const PageVersion lost = std::exchange(logged[page_number], {});
        PageVersion& version = stored[page_number];
        recorded_lsns_[{volume.id, page_number}] = lost.lsn;
        if (version.lsn == kUnwrittenLsn || version.checksum != lost.checksum)
          version = {kDamagedLsn};
        if (version.lsn == kDamagedLsn) mismatched_pages.insert({volume.id, page_number});
      }
      return Status();
    });
  }

  // Consecutive pages without a record share one line. Returns the number of pages.
  [[nodiscard]] std::uint64_t report_unverified_pages(
      const CatalogEntry& volume, const std::set<PageKey>& mismatched_pages) const {
    const auto lacks_record = [&](std::uint32_t page_number) {
      const PageKey key{volume.id, page_number};
      return is_unverified(key) && !mismatched_pages.contains(key);
    };
    const std::string_view name = volume.name.get_text();
    std::uint64_t page_count = 0;
    for (PageKey key{volume.id, 0}; key.page_number < volume.page_count; ++key.page_number) {
      if (!is_unverified(key)) continue;
      const std::uint32_t first_number = key.page_number;
      while (lacks_record(key.page_number) && lacks_record(key.page_number + 1)) ++key.page_number;
      page_count += key.page_number - first_number + 1;
      observer_.report_note(
          key.page_number != first_number
              ? fmt::format("unverified pages {0}:{1} to {0}:{2}", name, first_number,
                            key.page_number)
              : fmt::format("{} page {}:{}",
                            recorded_lsns_.contains(key) ? "outdated" : "unverified", name,
                            key.page_number));
    }
    return page_count;
  }

  // Gives the readable unverified pages the version `new_lsn`.
  void accept_unverified_pages(const CatalogEntry& volume, const File& pages, Lsn new_lsn) {
    const std::span<PageVersion> versions = stored_versions_.get_versions(volume);
    const AlignedBuffer buffer(kPagesPerChunk * page_size_bytes_);
    for (std::uint32_t first_number = 0; first_number < volume.page_count;) {
      std::uint32_t page_count = 0;
      while (page_count < kPagesPerChunk && is_unverified({volume.id, first_number + page_count}))
        ++page_count;
      const auto bytes = buffer.get_bytes().first(page_count * page_size_bytes_);
      const auto is_readable = read_stored_pages(pages, page_size_bytes_, first_number, bytes);
      for (std::uint32_t index = 0; index < page_count; ++index) {
        const auto page = bytes.subspan(index * page_size_bytes_, page_size_bytes_);
        if (is_readable[index])
          versions[first_number + index] = {new_lsn, compute_page_checksum(page)};
      }
      first_number += std::max(page_count, 1U);
    }
  }

  Status write_logged_pages(const CatalogEntry& volume, const File& pages) {
    const std::span<PageVersion> stored = stored_versions_.get_versions(volume);
    const std::span<const PageVersion> logged = logged_versions_.get_versions(volume);
    return reader_.read_logged_pages(logged, [&](const PageChunk& chunk) -> Status {
      for (std::uint32_t index = 0; index < chunk.page_count; ++index) {
        const auto page_number = static_cast<std::uint32_t>(chunk.first_page_number + index);
        if (logged[page_number].lsn == kUnwrittenLsn) continue;
        if (std::ranges::binary_search(chunk.damaged_page_numbers, page_number)) {
          return make_error(
              ErrorCode::kIo,
              "cannot read the image of page {}:{} at lsn={} again; repeat the salvage",
              volume.name.get_text(), page_number, logged[page_number].lsn);
        }
        stored[page_number] = logged[page_number];
        PAGEPOOL_TRY(
            pages.write_at(page_number * page_size_bytes_,
                           chunk.bytes.subspan(index * page_size_bytes_, page_size_bytes_)));
      }
      return {};
    });
  }

  const DataPaths paths_;
  const Manifest manifest_;
  const Catalog& catalog_;
  const VolumeObserver& observer_;
  const std::vector<CatalogEntry> volumes_;
  const std::uint64_t page_size_bytes_;
  std::vector<CatalogEntry> outdated_volumes_;
  VolumeReader reader_;
  PrivateVersionTable stored_versions_;  // Of the pages files.
  PrivateVersionTable logged_versions_;  // The images of the old log that replace those.
  // The versions at or above the tail that a checksum record or a damaged image has. The checksum
  // of such a record may belong to another version.
  std::map<PageKey, Lsn> recorded_lsns_;
};

// Returns whether a start would find a page without a valid checksum record.
Result<bool> try_recovery(const DataPaths& paths, bool is_dry_run) {
  PAGEPOOL_ASSIGN(const StoppedInstance instance, load_stopped_instance(paths, is_dry_run));
  const Manifest& manifest = instance.manifest;
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(paths, manifest.instance.instance_id));
  PAGEPOOL_ASSIGN(const StoredRuns runs, StoredRuns::load(paths, manifest));
  PrivateVersionTable table;
  std::set<Lsn> repairable_lsns;
  PAGEPOOL_TRY(recover_versions(instance.paths, manifest, catalog, runs, table, IoBackend::kAuto,
                                is_dry_run ? &repairable_lsns : nullptr));
  return std::ranges::any_of(catalog.list_volumes(), [&](const CatalogEntry& volume) {
    return std::ranges::count(table.get_versions(volume), kDamagedLsn, &PageVersion::lsn) != 0;
  });
}

// Fails unless pages lack their records, or recovery fails for a reason that a salvage removes.
// Returns whether recovery succeeds.
Result<bool> check_salvage_is_needed(const SalvageOptions& options) {
  const Result<bool> lacks_records = try_recovery(options.paths, options.is_dry_run);
  if (lacks_records) {
    if (*lacks_records && (options.keep_unverified_pages || !options.allow_damaged_pages))
      return true;
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' needs no salvage: its log is usable; start the server",
                      options.paths.data_directory);
  }
  const ErrorCode code = lacks_records.error().code;
  if (code != ErrorCode::kNotFound && code != ErrorCode::kCorruption && code != ErrorCode::kIo)
    return Failure(lacks_records.error());
  log_info("recovery fails: {}", lacks_records.error().message);
  return false;
}

// Returns where a start would find the log if that were intact.
std::string find_log_directory(const std::string& data_directory, const InstanceRecord& record) {
  const DataPaths recorded{data_directory, get_log_directory(data_directory, record)};
  const bool is_recorded_own = get_file_attributes(recorded.log_directory) &&
                               find_enclosing_copy(recorded, record.instance_id).empty();
  const std::string nested_directory =
      find_nested_log_directory(data_directory, record, [&](const DataPaths& nested) {
        return is_recorded_own ? check_log_file(nested.get_log_path(), record).has_value()
                               : get_file_attributes(nested.log_directory + "/.").has_value();
      });
  return nested_directory.empty() ? recorded.log_directory : nested_directory;
}

// Returns the directory of what remains of the instance's current log, or an empty string.
Result<std::string> find_old_log(const DataPaths& paths, const InstanceRecord& record) {
  for (const std::string& directory :
       {paths.log_directory, find_log_directory(paths.data_directory, record)}) {
    const DataPaths candidate{paths.data_directory, directory};
    if (!File::open_path(candidate.get_log_path(), O_RDONLY | O_DIRECT)) continue;
    // Each batch header identifies the instance too.
    const Result<LogIdentity> identity = read_log_identity(candidate.get_log_path());
    if (!identity || check_log_file(candidate.get_log_path(), record)) return directory;
    if (identity->instance_id == record.instance_id && identity->epoch > record.start_epoch) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot salvage '{}' (epoch={}): it is older than the log '{}' (epoch={}); "
                        "attach the current disk, or run 'pagepool restore' with that --wal-dir",
                        paths.data_directory, record.start_epoch, candidate.get_log_path(),
                        identity->epoch);
    }
    if (identity->instance_id != record.instance_id && directory == paths.log_directory) {
      return make_error(ErrorCode::kAlreadyExists,
                        "'{}' belongs to another instance; choose another --wal-dir",
                        candidate.get_log_path());
    }
  }
  return "";
}

Result<Catalog> replay_catalog(const SalvageOptions& options, const InstanceRecord& record,
                               const LogRemainder& log, const VolumeObserver& observer) {
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(options.paths, record.instance_id));
  PAGEPOOL_TRY(infer_deletions(catalog, options.paths, log, options.allow_damaged_pages, observer));
  replay_volume_records(catalog, log, observer);
  PAGEPOOL_TRY(check_volume_files_exist(options.paths, catalog, /*requires_checksum_files=*/false));
  return catalog;
}

// Gives a missing or short checksum file its size. The added records are invalid, and so are those
// of an unreadable last block, which would fail the replay of a resize.
Status extend_checksum_file(const DataPaths& paths, const CatalogEntry& volume) {
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths, volume.id, O_CREAT));
  const std::uint64_t size_bytes = get_checksum_file_size(volume.page_count);
  PAGEPOOL_TRY(files.checksums.allocate_range(0, size_bytes));
  const AlignedBuffer block(kBlockSizeBytes);
  const std::uint64_t offset_bytes = size_bytes - kBlockSizeBytes;
  if (size_bytes == 0 || read_with_retries(files.checksums, offset_bytes, block.get_bytes()))
    return {};
  std::ranges::fill(block.get_bytes(), std::byte{0});
  return files.checksums.write_at(offset_bytes, block.get_bytes());
}

// See VolumeIds. The lost part of the log may have created volumes.
Status store_volume_id_marker(const DataPaths& paths, const InstanceId& instance_id,
                              std::uint64_t seed) {
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open(paths, instance_id));
  VolumeIds ids;
  for (const CatalogEntry& entry : catalog.get_entries()) ids.record_id(entry.id, entry.is_live());
  const std::optional<VolumeId> marker_id = ids.choose_marker_id(seed);
  if (!marker_id) return {};
  PAGEPOOL_TRY(catalog.repair_copies());
  PAGEPOOL_TRY(catalog.reserve_index(get_volume_index(*marker_id)));
  return catalog.store_entry({.id = *marker_id});
}

void report_missing_writes(const LogRemainder& log, const VolumeObserver& observer) {
  for (const LsnRange& gap : log.gaps) {
    observer.report_note(
        fmt::format("lost: the acknowledged writes {}, unless a checkpoint copied them",
                    format_lsn_range(gap)));
  }
  observer.report_note(fmt::format("may be missing: any write from lsn={} on", log.end_lsn));
  observer.report_note(
      "a page that such a write changed can have any earlier contents, even zeros, and a "
      "multi-page write can be partly present; all other pages are current");
}

}  // namespace

Result<VolumeSummary> salvage_instance(const SalvageOptions& options,
                                       const VolumeObserver& observer) {
  DataPaths paths = options.paths;
  PAGEPOOL_ASSIGN(const auto directory, lock_directory(paths, /*allow_creation=*/false));
  // Equal terms and LSNs must mean equal pages in all members.
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(paths));
  if (is_member) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot salvage '{}': it belongs to a member of a group; empty it and its log "
        "directory, and start the member, which then copies from the primary; if no "
        "other member has the data, remove its files 'group' and 'terms' and salvage "
        "it as a single instance",
        paths.data_directory);
  }
  PAGEPOOL_TRY(wait_for_manifest_writers(paths));
  PAGEPOOL_TRY(check_file_is_not_saved(paths.get_manifest_path()));
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  PAGEPOOL_TRY(check_has_no_segments(manifest.instance, "salvage"));
  const InstanceRecord& record = manifest.instance;
  if (options.log_size_bytes)
    PAGEPOOL_TRY(validate_log_size(*options.log_size_bytes, record.page_size_bytes));
  PAGEPOOL_ASSIGN(const WitnessRecord witness,
                  read_own_witness(paths.witness_path, record.instance_id));
  PAGEPOOL_TRY(check_witness_is_unshared(paths));
  if (witness.epoch > record.start_epoch) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot salvage '{}' (epoch={}): it is older than the witness file '{}' "
                      "(epoch={}); attach the current disk, or run 'pagepool restore'",
                      paths.data_directory, record.start_epoch, paths.witness_path, witness.epoch);
  }
  PAGEPOOL_ASSIGN(const Catalog stored_catalog, Catalog::open_read_only(paths, record.instance_id));
  PAGEPOOL_TRY(check_catalog_is_current(paths, manifest, stored_catalog));
  PAGEPOOL_ASSIGN(const bool is_recoverable, check_salvage_is_needed(options));
  const DataPaths recorded{paths.data_directory, get_log_directory(paths.data_directory, record)};
  if (paths.log_directory.empty())
    paths.log_directory = find_log_directory(paths.data_directory, record);
  if (paths.log_directory == recorded.log_directory || get_file_attributes(recorded.get_log_path()))
    PAGEPOOL_TRY(check_recorded_log_directory(options.paths, record));
  PAGEPOOL_TRY(check_log_is_not_inherited(paths));
  if (const std::string other = find_enclosing_copy(paths, record.instance_id); !other.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the log '{}' is in the data directory '{}'; choose another --wal-dir",
                      paths.get_log_path(), other);
  }

  PAGEPOOL_ASSIGN(paths.log_directory, resolve_log_directory(paths));
  StoppedInstance instance{paths, manifest};
  PAGEPOOL_ASSIGN(instance.paths.log_directory, find_old_log(paths, record));
  std::set<Lsn> repairable_lsns;
  LogRing ring{.instance = record,
               .unstored_repair_lsns = options.is_dry_run ? &repairable_lsns : nullptr};
  if (!instance.paths.log_directory.empty()) {
    PAGEPOOL_ASSIGN(ring.file, open_for_direct_reads(instance.paths.get_log_path()));
    if (const auto identity = read_log_identity(instance.paths.get_log_path()))
      ring.header_tag = identity->header_tag;
  }
  const bool allows_read_errors =
      options.is_dry_run || options.allow_damaged_pages || options.keep_unverified_pages;
  PAGEPOOL_ASSIGN(const StoredRuns runs,
                  StoredRuns::load_remainder(paths, manifest, allows_read_errors));
  PAGEPOOL_ASSIGN(
      const Lsn acknowledged_lsn,
      check_host_witness(
          paths, record, UINT64_MAX,
          ring.file ? read_stored_commit(instance.paths, record.start_epoch) : StoredCommit()));
  // The log's volume records tell which checksum records are valid, and those can prove that the
  // log is longer.
  LogRemainder log;
  Lsn proven_lsn = 0;
  for (Lsn durable_lsn =
           std::max({witness.durable_lsn, acknowledged_lsn, manifest.get_durable_lsn()});
       durable_lsn > log.end_lsn;) {
    proven_lsn = durable_lsn;
    log = search_log(ring, manifest.tail_lsn, durable_lsn);
    PAGEPOOL_ASSIGN(const Catalog catalog, replay_catalog(options, record, log, {}));
    PAGEPOOL_ASSIGN(durable_lsn, VolumeSalvage(instance, catalog, {}).load_records(runs));
  }
  PAGEPOOL_ASSIGN(const Catalog catalog, replay_catalog(options, record, log, observer));
  VolumeSalvage salvage(instance, catalog, observer);
  PAGEPOOL_TRY(salvage.load_records(runs));
  PAGEPOOL_ASSIGN(VolumeSummary summary, salvage.verify_volumes(log, repairable_lsns));
  const bool has_all_runs = runs.get_entries().size() == manifest.spare.run_count;
  if (!has_all_runs) {
    observer.report_note(fmt::format(
        "lost: the acknowledged writes below lsn={} that were only in '{}'; their pages are "
        "unknown without '{}'",
        runs.get_first_lsn(), paths.get_spare_path(), paths.get_spare_index_path()));
  }
  const bool lacks_only_checksum_files = has_all_runs && log.gaps.empty() &&
                                         !log.has_unreadable_end &&
                                         check_log_file(instance.paths.get_log_path(), record) &&
                                         !check_volume_files_exist(paths, catalog);
  const bool may_lack_writes = !is_recoverable && !lacks_only_checksum_files;
  if (may_lack_writes) report_missing_writes(log, observer);
  if (options.is_dry_run) return summary;
  if (summary.damaged_page_count != 0 && !options.allow_damaged_pages &&
      !options.keep_unverified_pages) {
    return make_error(ErrorCode::kCorruption,
                      "cannot salvage '{}': {} pages do not match their checksums; nothing was "
                      "changed; pass --allow-damaged-pages to make their reads fail until they are "
                      "written, or --keep-unverified-pages to serve them as they are",
                      paths.data_directory, summary.damaged_page_count);
  }

  PAGEPOOL_ASSIGN(const std::uint64_t tick,
                  choose_counter_bound({log.end_lsn}, get_unix_milliseconds()));
  PAGEPOOL_TRY(check_volumes_are_unlocked(paths, record.instance_id, catalog));
  if (const Status replaced = replace_volume_directory(paths);
      !replaced) {  // As for a mount point.
    observer.report_note(fmt::format(
        "restart every process that was attached, because it cannot be told of the salvage: {}",
        replaced.error().message));
  }
  if (File::open_path(paths.get_log_path(), O_PATH)) {
    PAGEPOOL_TRY(retain_log_file(paths.get_log_path(), record.start_epoch, observer));
  }
  PAGEPOOL_TRY(upgrade_format(instance));
  // A repetition must know this too, but the checksum records that prove it are overwritten.
  PAGEPOOL_TRY(persist_progress_record(paths, record.start_epoch, {proven_lsn}));
  PAGEPOOL_TRY(salvage.erase_outdated_records());
  for (const CatalogEntry& volume : catalog.list_stored_volumes())
    PAGEPOOL_TRY(extend_checksum_file(paths, volume));
  PAGEPOOL_TRY(VolumeStore::open(paths, catalog));
  if (may_lack_writes) PAGEPOOL_TRY(store_volume_id_marker(paths, record.instance_id, tick));
  summary.damaged_page_count = 0;
  Lsn new_lsn = tick * kLsnsPerTick;  // One per volume, because a rename can swap volumes.
  for (const CatalogEntry& volume : catalog.list_volumes()) {
    PAGEPOOL_ASSIGN(const std::uint64_t page_count,
                    salvage.write_volume(volume, new_lsn++, options.keep_unverified_pages));
    summary.damaged_page_count += page_count;
  }
  PAGEPOOL_FAILPOINT("salvage.after_volumes");
  instance.manifest.tail_lsn = new_lsn;
  const std::uint64_t log_size_bytes =
      options.log_size_bytes.value_or(record.log_block_count * kBlockSizeBytes);
  PAGEPOOL_TRY(switch_to_empty_log(instance, paths.log_directory, log_size_bytes / kBlockSizeBytes,
                                   ExistingLog::kReplace));
  return summary;
}

}  // namespace pagepool
