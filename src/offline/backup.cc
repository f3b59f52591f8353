// A backup copies the volume files while it applies the log to the copy.
//
// Let T be a log tail that the follower has passed without a gap. The newest version of a page is
// either at or above T, and then the follower delivers it, or below T, and then it stays in a
// run until it is in the volume file with a matching checksum record. So after one pass over each
// volume, the copy is consistent whenever the follower reaches the end of the log. The catalog is
// read after the first tail, so it has the volume records below that, and the follower delivers the
// others. A pass omits the pages that those records remove or add. An overrun requires new passes,
// which copy only pages whose versions differ.

#include "offline/backup.h"

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/checksum.h"
#include "base/log.h"
#include "offline/backup_completeness.h"
#include "offline/backup_writer.h"
#include "offline/log_follower.h"
#include "platform/clock.h"
#include "recovery/initial_volumes.h"
#include "recovery/instance_id.h"
#include "recovery/replaced_files.h"
#include "recovery/witness_key.h"
#include "storage/commit_file.h"
#include "storage/file_version.h"
#include "storage/repeated_reads.h"
#include "storage/term_history.h"
#include "storage/volume_reader.h"

namespace pagepool {
namespace {

constexpr Duration kLogPollInterval = std::chrono::milliseconds(5);
// An idle server logs that its last batch is published after 20 ms.
constexpr Duration kPublicationPollInterval = std::chrono::milliseconds(30);
constexpr Duration kPublicationTimeout = std::chrono::seconds(60);
constexpr std::uint32_t kMaxOverrunCount = 100;

class Backup {
 public:
  Backup(const BackupOptions& options, const BackupSource& source, LogFollower follower,
         BackupWriter& writer, const VolumeObserver& observer)
      : options_(options),
        backup_source_(source),
        source_(source.paths),
        follower_(std::move(follower)),
        writer_(writer),
        observer_(observer),
        page_size_bytes_(follower_.get_manifest().instance.page_size_bytes),
        buffer_(kPagesPerChunk * page_size_bytes_),
        image_buffer_(kPagesPerChunk * page_size_bytes_) {}

  Result<VolumeSummary> copy_instance() {
    PAGEPOOL_ASSIGN(pipeline_, IoPipeline::create());
    PAGEPOOL_ASSIGN(copy_lsn_, read_copy_lsn(source_));
    PAGEPOOL_ASSIGN(const Lsn acknowledged_lsn, read_acknowledged_lsn());
    while (true) {
      PAGEPOOL_ASSIGN(catalog_, read_catalog());
      is_overrun_ = false;
      logged_pages_.clear();
      PAGEPOOL_TRY(follow_log());
      if (!is_overrun_) PAGEPOOL_TRY(copy_volumes());
      if (!is_overrun_) PAGEPOOL_TRY(follower_.find_durable_lsn());
      if (!is_overrun_) PAGEPOOL_TRY(follow_log());
      // Only now, because the follower repairs no batch that it knows to be durable.
      follower_.raise_durable_lsn(acknowledged_lsn);
      if (!is_overrun_ && follower_.get_next_lsn() < acknowledged_lsn) PAGEPOOL_TRY(follow_log());
      if (!is_overrun_) PAGEPOOL_TRY(confirm_last_batches());
      if (!is_overrun_) return commit_backup();
    }
  }

 private:
  Result<Lsn> read_acknowledged_lsn() const {
    const InstanceRecord& instance = follower_.get_manifest().instance;
    // A running server can still abandon a batch that the commit file has.
    const StoredCommit commit = backup_source_.start_token
                                    ? StoredCommit()
                                    : read_stored_commit(source_, instance.start_epoch);
    Result<Lsn> lsn = check_host_witness(source_, instance, UINT64_MAX, commit,
                                         backup_source_.start_token.has_value());
    if (lsn) return lsn;
    PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(source_));
    if (manifest.instance.start_epoch != instance.start_epoch)
      return make_restarted_source_error(source_);
    return lsn;
  }

  Result<Catalog> read_catalog() const {
    const Manifest& manifest = follower_.get_manifest();
    PAGEPOOL_ASSIGN(Catalog catalog,
                    Catalog::open_read_only(source_, manifest.instance.instance_id));
    PAGEPOOL_TRY(check_catalog_is_current(source_, manifest, catalog));
    return catalog;
  }

  // Returns `version` with the checksum of the backup's format.
  [[nodiscard]] PageVersion convert_version(PageVersion version,
                                            std::span<const std::byte> image) const {
    if (options_.uses_format_1 && version.lsn != kUnwrittenLsn)
      version.checksum = compute_crc32c(image);
    return version;
  }

  // After an overrun it must not be called until the catalog has been read again.
  Status follow_log() {
    PAGEPOOL_TRY(options_.check_interrupt());
    const auto store_image = [&](PageKey key, PageVersion version, std::span<const std::byte> image,
                                 bool is_intact) -> Status {
      PAGEPOOL_TRY(writer_.write_pages(key, image));
      return writer_.set_version(key, convert_version(version, image), is_intact);
    };
    const auto apply_record = [&](const VolumeRecord& record, Lsn lsn) {
      catalog_->apply_record(record, lsn);
      return writer_.discard_pages(record);
    };
    PAGEPOOL_ASSIGN(const LogFollower::Outcome outcome,
                    follower_.read_batches({store_image, apply_record}));
    next_poll_time_ = get_time() + kLogPollInterval;
    is_overrun_ = outcome == LogFollower::Outcome::kOverrun;
    if (!is_overrun_) return {};
    if (++overrun_count_ > kMaxOverrunCount) {
      return make_error(ErrorCode::kResourceExhausted,
                        "cannot complete the backup: the server overwrote unread parts of the "
                        "log {} times; use a faster backup disk or a larger --wal-size",
                        kMaxOverrunCount);
    }
    log_warning("the server overwrote an unread part of the log; comparing the volumes again");
    return {};
  }

  // Waits until the server has published or abandoned each batch that the follower has visited.
  Status wait_for_batch_outcomes() {
    const TimePoint deadline = get_time() + kPublicationTimeout;
    while (follower_.has_undecided_batches()) {
      // The next start recovers each batch that is still in the log.
      PAGEPOOL_ASSIGN(const auto start_token, find_start_token(backup_source_.pins.front()));
      if (!start_token) return follower_.sync_log();
      if (start_token != backup_source_.start_token) return make_restarted_source_error(source_);
      const Result<ServerStatus> status = query_source_status(options_, backup_source_);
      if (status) {
        follower_.raise_durable_lsn(status->durable_lsn);
      } else {
        PAGEPOOL_TRY(follower_.find_durable_lsn());
      }
      if (!follower_.has_undecided_batches()) break;
      const bool has_write_error = status && !status->write_error.empty();
      if (has_write_error || get_time() >= deadline) {
        return make_unpublished_batch_error(
            has_write_error ? status->write_error
                            : "it is incomplete after " + format_duration(kPublicationTimeout));
      }
      PAGEPOOL_TRY(options_.check_interrupt());
      sleep_for(status ? kLogPollInterval : kPublicationPollInterval);
    }
    return {};
  }

  // Fails if the copy has a batch that the server has abandoned. It can end with an overrun.
  Status confirm_last_batches() {
    while (!is_overrun_) {
      PAGEPOOL_TRY(wait_for_batch_outcomes());
      PAGEPOOL_ASSIGN(const bool is_unchanged, follower_.verify_last_batches());
      if (is_unchanged) break;
      // If the ring has wrapped instead, the follower finds a successor or an overrun.
      const Lsn end_lsn = follower_.get_next_lsn();
      PAGEPOOL_TRY(follow_log());
      if (follower_.get_next_lsn() == end_lsn)
        return make_unpublished_batch_error("the server erased it");
    }
    return {};
  }

  [[nodiscard]] Failure make_unpublished_batch_error(const std::string& reason) const {
    return make_error(ErrorCode::kIo,
                      "the backup has read a write below lsn={} that may never take effect: {}; "
                      "repeat the backup once writes succeed or the server has stopped",
                      follower_.get_next_lsn(), reason);
  }

  // Follows the log until the rate limit and the server allow the next read.
  Status wait_for_next_read(std::uint64_t read_bytes) {
    const Duration pause = options_.request_pause(get_time() - next_read_time_);
    if (options_.max_bytes_per_second != 0) {
      next_read_time_ += from_seconds(static_cast<double>(read_bytes) /
                                      static_cast<double>(options_.max_bytes_per_second));
    }
    next_read_time_ = std::max(next_read_time_, get_time() + pause);
    while (true) {
      if (get_time() >= next_poll_time_) PAGEPOOL_TRY(follow_log());
      const TimePoint now = get_time();
      if (now >= next_read_time_ || is_overrun_) break;
      sleep_for(std::min(next_read_time_ - now, kLogPollInterval));
    }
    next_read_time_ = get_time();
    return {};
  }

  // The server reuses the index of a run that it has merged, after it has updated the manifest.
  Status load_runs() {
    PAGEPOOL_ASSIGN(Manifest manifest, read_manifest(source_));
    while (true) {
      Result<StoredRuns> runs = StoredRuns::load(source_, manifest);
      if (runs) {
        runs_ = std::move(*runs);
        return {};
      }
      const SweepPosition position = manifest.spare.sweep_position;
      PAGEPOOL_ASSIGN(manifest, read_manifest(source_));
      if (manifest.spare.run_count != 0 && manifest.spare.sweep_position == position)
        return Failure(runs.error());
    }
  }

  // Images that were read before this call are valid if `runs_` still has them afterwards.
  Status refresh_runs() {
    PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(source_));
    runs_.advance_sweep(manifest.spare);
    return {};
  }

  // Returns early after an overrun, which invalidates the tail that the passes use.
  Status copy_volumes() {
    const Lsn tail_lsn = follower_.get_manifest().tail_lsn;
    const std::vector<CatalogEntry> volumes = catalog_->list_stored_volumes();
    const std::uint64_t total_bytes = summarize_volumes(volumes, 0).page_count * page_size_bytes_;
    std::uint64_t completed_bytes = 0;
    PAGEPOOL_TRY(load_runs());
    PAGEPOOL_TRY(check_file_versions(source_, volumes, pipeline_));
    for (const CatalogEntry& volume : volumes) {
      const auto count_pages = [&] { return catalog_->count_stored_pages(volume.id); };
      for (PageKey key{volume.id, 0}; key.page_number < count_pages() && !is_overrun_;) {
        const std::uint32_t page_count = std::min(kPagesPerChunk, count_pages() - key.page_number);
        const Result<std::uint64_t> read_bytes = copy_chunk(key, page_count, tail_lsn);
        if (!read_bytes) {  // The files shrink only after the log has the record that explains it.
          PAGEPOOL_TRY(follow_log());
          if (is_overrun_ || count_pages() < key.page_number + page_count) continue;
          return Failure(read_bytes.error());
        }
        key.page_number += page_count;
        completed_bytes += std::uint64_t{page_count} * page_size_bytes_;
        observer_.report_progress(completed_bytes, total_bytes);
        PAGEPOOL_TRY(wait_for_next_read(*read_bytes));
      }
      PAGEPOOL_TRY(copy_misplaced_pages(tail_lsn));
    }
    return check_file_versions(source_, catalog_->list_stored_volumes(), pipeline_);
  }

  // A checksum block at the wrong offset leaves valid but stale records at its intended offset.
  void find_misplaced_pages(VolumeId volume_id, std::uint32_t block_index,
                            std::span<const std::byte> block) {
    const std::uint32_t intended_index =
        identify_checksum_block(volume_id, block).value_or(block_index);
    if (intended_index == block_index) return;
    for (PageKey key{volume_id, intended_index * kChecksumsPerBlock};
         const PageVersion& version : decode_checksum_block(volume_id, intended_index, block)) {
      misplaced_pages_.push_back({key, version});
      ++key.page_number;
    }
  }

  Status copy_misplaced_pages(Lsn tail_lsn) {
    for (const VersionedPage& page : std::exchange(misplaced_pages_, {})) {
      if (is_overrun_ || page.key.page_number >= catalog_->count_stored_pages(page.key.volume_id) ||
          !lacks_version(page) || writer_.get_version(page.key).lsn == kDamagedLsn)
        continue;
      if (page.version.lsn < tail_lsn) {
        PAGEPOOL_TRY(copy_pages({&page, 1}));
      } else {
        expect_logged_page(page);
      }
    }
    return {};
  }

  // A checksum file names only published versions, so it proves that their batches were durable.
  void expect_logged_page(const VersionedPage& page) {
    follower_.raise_durable_lsn(page.version.lsn + 1);
    if (lacks_version(page)) logged_pages_.push_back(page);
  }

  [[nodiscard]] bool lacks_version(const VersionedPage& page) const {
    return writer_.get_version(page.key).lsn < page.version.lsn &&
           catalog_->contains_image(page.key, page.version.lsn);
  }

  Result<std::vector<PageVersion>> read_versions(PageKey first_key, std::uint32_t page_count) {
    PAGEPOOL_ASSIGN(const auto file,
                    open_for_direct_reads(source_.get_checksums_path(first_key.volume_id)));
    std::uint32_t block_index = first_key.page_number / kChecksumsPerBlock;
    auto blocks = buffer_.get_bytes().first(get_checksum_file_size(page_count));
    PAGEPOOL_TRY(read_or_zero_blocks(*file, block_index * kBlockSizeBytes, blocks));
    std::vector<PageVersion> versions;
    for (; !blocks.empty(); blocks = blocks.subspan(kBlockSizeBytes)) {
      find_misplaced_pages(first_key.volume_id, block_index, blocks);
      std::ranges::copy(decode_checksum_block(first_key.volume_id, block_index++, blocks),
                        std::back_inserter(versions));
    }
    versions.resize(page_count);
    return versions;
  }

  // Copies the versions below `tail_lsn` that the backup lacks. Returns the number of bytes read.
  Result<std::uint64_t> copy_chunk(PageKey first_key, std::uint32_t page_count, Lsn tail_lsn) {
    PAGEPOOL_ASSIGN(std::vector<PageVersion> versions, read_versions(first_key, page_count));
    runs_.apply_versions(*catalog_, first_key, versions);
    std::vector<VersionedPage> pages;
    for (PageKey key = first_key; const PageVersion& version : versions) {
      if (version.lsn >= tail_lsn) expect_logged_page({key, version});
      const Lsn copied_lsn = writer_.get_version(key).lsn;
      if (version.lsn != copied_lsn && std::max(version.lsn, copied_lsn) < tail_lsn) {
        pages.push_back({key, version});
      }
      ++key.page_number;
    }
    return pages.empty() ? 0 : copy_pages(pages);
  }

  // A page that fails its checksum was either superseded, and then the follower replaces it, or is
  // damaged.
  Result<std::uint64_t> copy_pages(std::span<const VersionedPage> pages) {
    const PageKey first_key = pages.front().key;
    const auto get_bytes = [&](PageKey first, PageKey last) {
      return buffer_.get_bytes().subspan(
          (first.page_number - first_key.page_number) * page_size_bytes_,
          (last.page_number - first.page_number + 1) * page_size_bytes_);
    };
    PAGEPOOL_ASSIGN(const auto file,
                    open_for_direct_reads(source_.get_pages_path(first_key.volume_id)));
    const std::span<std::byte> bytes = get_bytes(first_key, pages.back().key);
    // First, because an image is in its volume file before the server reuses its segment.
    // The follower copies the versions that are in the log.
    const StoredPageLocator locator(follower_.get_manifest().instance, /*tail_lsn=*/UINT64_MAX,
                                    runs_);
    std::vector<ImageLocation> locations(bytes.size() / page_size_bytes_);
    std::vector<ImageRead> reads;
    for (const auto& [key, version] : pages) {
      const std::size_t index = key.page_number - first_key.page_number;
      locations[index] = locator.locate_image(key, version.lsn);
      if (!locations[index].is_in_volume_file())
        reads.push_back({runs_.get_file(), locations[index], index});
    }
    const std::span<std::byte> images = image_buffer_.get_bytes().first(bytes.size());
    std::vector<bool> has_image(locations.size());
    PAGEPOOL_TRY(read_images(pipeline_, reads, images, has_image));
    if (!reads.empty()) PAGEPOOL_TRY(refresh_runs());
    auto is_readable = read_stored_pages(*file, page_size_bytes_, first_key.page_number, bytes);
    for (const auto& [key, version] : pages) {
      const std::size_t index = key.page_number - first_key.page_number;
      const auto image = images.subspan(index * page_size_bytes_, page_size_bytes_);
      if (!has_image[index] || locator.has_image_moved(key, version.lsn, locations[index]) ||
          !decode_image(locations[index], version, image))
        continue;
      std::ranges::copy(image, get_bytes(key, key).begin());
      is_readable[index] = true;
    }
    for (auto run = pages.begin(); run != pages.end();) {
      auto last = run;
      while (last + 1 != pages.end() && last[1].key.page_number == last->key.page_number + 1)
        ++last;
      PAGEPOOL_TRY(writer_.write_pages(run->key, get_bytes(run->key, last->key)));
      run = last + 1;
    }
    for (const auto& [key, version] : pages) {
      const bool is_intact = version.lsn != kDamagedLsn &&
                             is_readable[key.page_number - first_key.page_number] &&
                             matches_page_checksum(get_bytes(key, key), version.checksum);
      PAGEPOOL_TRY(writer_.set_version(key, convert_version(version, get_bytes(key, key)),
                                       is_intact || version.lsn == kUnwrittenLsn));
    }
    return bytes.size();
  }

  Result<VolumeSummary> commit_backup() {
    // A copy from a group's primary changes pages without the log.
    PAGEPOOL_ASSIGN(const Lsn copy_lsn, read_copy_lsn(source_));
    if (copy_lsn != copy_lsn_) {
      return make_error(
          ErrorCode::kBusy,
          "this member has copied pages from its primary during the backup; repeat it");
    }
    for (const VersionedPage& page : logged_pages_) {
      if (lacks_version(page))
        PAGEPOOL_TRY(writer_.set_version(page.key, {kDamagedLsn}, /*is_intact=*/false));
    }
    const Manifest& manifest = follower_.get_manifest();
    const auto age =
        get_unix_milliseconds() - get_instance_creation_time(manifest.instance.instance_id);
    BackupRecord record{manifest.instance, follower_.get_next_lsn(), manifest.pool, age.count()};
    record.last_header_checksum = follower_.find_last_header_checksum();
    std::error_code error;
    const std::string path = std::filesystem::canonical(source_.data_directory, error).string() +
                             std::string(kDefaultLogDirectorySuffix);
    if (record.instance.log_directory.get_text().empty() && !error &&
        path.size() <= kMaxLogDirectoryLength) {
      record.instance.log_directory = FixedString<kMaxLogDirectoryLength>(path);
    }
    record.instance.set_format_version(options_.uses_format_1 ? kFormatVersion
                                                              : kNewestFormatVersion);
    PAGEPOOL_TRY(copy_initial_volume_ids(source_, {options_.backup_directory}));
    PAGEPOOL_TRY(copy_state_directory_record(source_, {options_.backup_directory}));
    return writer_.commit_backup(*catalog_, record, observer_);
  }

  const BackupOptions& options_;
  const BackupSource& backup_source_;
  const DataPaths& source_;
  LogFollower follower_;
  BackupWriter& writer_;
  const VolumeObserver& observer_;
  const std::uint32_t page_size_bytes_;
  const AlignedBuffer buffer_;
  const AlignedBuffer image_buffer_;
  StoredRuns runs_;
  IoPipeline pipeline_;
  std::optional<Catalog> catalog_;
  std::vector<VersionedPage> logged_pages_;     // Versions that the follower must deliver.
  std::vector<VersionedPage> misplaced_pages_;  // Of the volume that is being copied.
  Lsn copy_lsn_ = 0;
  bool is_overrun_ = false;
  std::uint32_t overrun_count_ = 0;
  TimePoint next_poll_time_;
  TimePoint next_read_time_ = get_time();
};

}  // namespace

Result<VolumeSummary> create_backup(const BackupOptions& options, const VolumeObserver& observer) {
  PAGEPOOL_ASSIGN(const auto source, open_backup_source(options.data_directory, options.server));
  PAGEPOOL_ASSIGN(LogFollower follower, LogFollower::create(source.paths, source.manifest));
  PAGEPOOL_ASSIGN(const Lsn required_lsn, find_required_lsn(options, source));
  follower.raise_durable_lsn(required_lsn);
  PAGEPOOL_ASSIGN(
      BackupWriter writer,
      BackupWriter::create(options.backup_directory, source.manifest.instance.page_size_bytes));
  auto summary = Backup(options, source, std::move(follower), writer, observer).copy_instance();
  if (!summary) writer.remove_files();
  return summary;
}

}  // namespace pagepool
