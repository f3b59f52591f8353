#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "recovery/recovery.h"
#include "recovery/version_recovery.h"
#include "storage/file_version.h"
#include "storage/log_format.h"
#include "storage/private_version_table.h"
#include "storage/volume_store.h"
#include "support/file_contents.h"
#include "support/temporary_directory.h"

namespace pagepool {

// The files of an instance with the volume "main", written as the server's processes write them.
class StoredInstance {
 public:
  static constexpr std::uint32_t kPageSizeBytes = 4096;
  static constexpr VolumeId kVolumeId = 1U << kVolumeIndexBitCount;
  // Maps a page number of "main" to the byte that fills the page.
  using Pages = std::map<std::uint32_t, int>;

  explicit StoredInstance(std::uint64_t log_block_count = 64, std::uint64_t page_count = 600) {
    options.paths = {get_path("data"), get_path("data")};
    options.allow_creation = true;
    options.page_size_bytes = kPageSizeBytes;
    options.log_size_bytes = log_block_count * kBlockSizeBytes;
    options.min_log_size_bytes = kBlockSizeBytes;
    options.volumes = {{"main", page_count * kPageSizeBytes}};
    options.pool_bytes = 64 * kMiB;
    require_value(restart());
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory_.get_path() + "/" + name;
  }

  // Opens and recovers the instance into a new `shared`, and releases its locks.
  Status restart() {
    PAGEPOOL_ASSIGN(const OpenInstance instance, open_instance(options));
    const InstanceConfig config{.instance_id = instance.record.instance_id,
                                .start_epoch = instance.record.start_epoch,
                                .page_size_bytes = instance.record.page_size_bytes,
                                .log_block_count = instance.record.log_block_count,
                                .max_extent_count = 1,
                                .metadata_backing = PageBacking::kSmallPages,
                                .slot_capacity = 8,
                                .channel_capacity = 64,
                                .volume_capacity = 1024,
                                .page_table_node_capacity = 256,
                                .hint_capacity = 64};
    memory_.assign(SharedState::compute_size(config) + 2 * kHugePageSizeBytes, std::byte{0});
    const auto address = reinterpret_cast<std::uintptr_t>(memory_.data());
    shared = SharedState::initialize(
        std::span(memory_).subspan(round_up(address, kHugePageSizeBytes) - address,
                                   SharedState::compute_size(config)),
        config);
    PAGEPOOL_TRY(recover_instance(instance, shared));
    PAGEPOOL_TRY(complete_format_upgrade(instance.paths, shared));
    paths = instance.paths;
    pool = instance.pool;
    header_tag = instance.header_tag;
    next_lsn = shared.header->log.published_lsn.load();
    previous_checksum_ = shared.header->log.published_header_checksum;
    return {};
  }

  [[nodiscard]] static std::vector<std::byte> make_page(int value) {
    return {kPageSizeBytes, static_cast<std::byte>(value)};
  }

  [[nodiscard]] std::uint64_t get_log_offset(Lsn lsn) const {
    return shared.get_config().get_log_offset_bytes(lsn);
  }

  // Returns the LSN of the batch. By default, all earlier batches count as durable.
  Lsn append_batch(const Pages& pages, std::optional<Lsn> durable_lsn = std::nullopt,
                   VolumeId volume_id = kVolumeId) {
    const Lsn ring_end_lsn = round_up(next_lsn + 1, shared.get_config().log_block_count);
    const std::uint64_t block_count = get_batch_block_count(pages.size(), kPageSizeBytes);
    if (next_lsn + block_count > ring_end_lsn) write_batch(0, {}, ring_end_lsn, durable_lsn);
    return write_batch(volume_id, pages, next_lsn + block_count, durable_lsn);
  }

  // Stores the log's volume records, as a start does.
  [[nodiscard]] VolumeStore open_store() const {
    return require_value(VolumeStore::open(paths, load_catalog()));
  }

  [[nodiscard]] Catalog load_catalog() const {
    return require_value(recover_catalog(paths, require_value(read_manifest(paths))));
  }

  // Returns the LSN of the batch. Like the server, it then frees the space of removed pages. It
  // adds nothing to the files, as if a power loss had undone that.
  Lsn append_record(const VolumeRecord& record, std::optional<Lsn> durable_lsn = std::nullopt) {
    const Lsn lsn = write_batch(0, {}, next_lsn + 1, durable_lsn, record);
    if (record.frees_space() && !durable_lsn)
      std::ignore = release_volume_space(paths, record, kPageSizeBytes);
    return lsn;
  }

  [[nodiscard]] VolumeRecord make_resize_record(std::uint32_t page_count,
                                                VolumeId volume_id = kVolumeId) const {
    return load_catalog().find_volume(volume_id)->make_record().make_successor(page_count);
  }

  void append_creation(VolumeId volume_id, std::string_view name, std::uint32_t page_count) {
    append_record({volume_id, VolumeState::kLive, page_count, 0, VolumeName(name)});
  }

  void append_deletion(VolumeId volume_id = kVolumeId) {
    VolumeRecord record = make_resize_record(0, volume_id);
    record.state = VolumeState::kFree;
    append_record(record);
  }

  void store_versions(VolumeId volume_id, std::span<const PageVersion> versions) const {
    const auto files = require_value(LockedVolumeFiles::open(paths, volume_id));
    require_value(
        rewrite_checksum_blocks(paths, files.checksums, volume_id, 0, versions.size(), versions));
  }

  // Copies the logged pages to the volume files, and advances the tail if `persists_tail`.
  void checkpoint(bool persists_tail = true) const {
    const Manifest manifest = require_value(read_manifest(paths));
    std::ignore = open_store();
    Catalog catalog = require_value(Catalog::open_read_only(paths, manifest.instance.instance_id));
    PrivateVersionTable table;
    const LogScan log =
        require_value(recover_versions(paths, manifest, catalog, StoredRuns(), table));
    const std::vector<std::byte> ring = read_file_bytes(paths.get_log_path());
    for (const CatalogEntry& volume : catalog.list_volumes()) {
      const std::span<const PageVersion> versions = table.get_versions(volume);
      for (std::size_t page_number = 0; page_number < versions.size(); ++page_number) {
        if (versions[page_number].lsn < manifest.tail_lsn) continue;
        overwrite_file(paths.get_pages_path(volume.id), page_number * kPageSizeBytes,
                       {&ring[get_log_offset(versions[page_number].lsn)], kPageSizeBytes});
      }
      store_versions(volume.id, versions);
    }
    if (persists_tail) require_value(persist_log_tail(paths, log.end_lsn));
  }

  void truncate_and_extend(std::uint32_t retained_page_count, std::uint32_t page_count) {
    append_record(make_resize_record(retained_page_count));
    append_record(make_resize_record(page_count));
  }

  InstanceOptions options;
  DataPaths paths;
  PoolRecord pool;
  HeaderTag header_tag;
  SharedState shared;
  Lsn next_lsn = 0;
  std::uint32_t batch_format_version = kNewestFormatVersion;

 private:
  Lsn write_batch(VolumeId volume_id, const Pages& pages, Lsn end_lsn,
                  std::optional<Lsn> durable_lsn,
                  std::optional<VolumeRecord> record = std::nullopt) {
    const InstanceConfig& config = shared.get_config();
    BatchHeader header{
        config.instance_id, config.start_epoch, next_lsn, end_lsn, durable_lsn.value_or(next_lsn),
        previous_checksum_};
    header.volume_record = record;
    header.format_version = batch_format_version;
    std::vector<std::byte> blocks(get_header_block_count(pages.size()) * kBlockSizeBytes);
    for (const auto& [page_number, value] : pages) {
      const std::vector<std::byte> page = make_page(value);
      header.pages.push_back({{volume_id, page_number}, compute_page_checksum(page)});
      blocks.insert(blocks.end(), page.begin(), page.end());
    }
    header.images_checksum = compute_images_checksum(
        std::span(blocks).subspan(get_header_block_count(pages.size()) * kBlockSizeBytes));
    previous_checksum_ = encode_batch_header(header, blocks, header_tag);
    overwrite_file(paths.get_log_path(), get_log_offset(next_lsn), blocks);
    return std::exchange(next_lsn, end_lsn);
  }

  TemporaryDirectory directory_;
  std::vector<std::byte> memory_;
  std::uint32_t previous_checksum_ = 0;
};

}  // namespace pagepool
