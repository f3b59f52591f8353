#include "storage/manifest.h"

#include <algorithm>

#include "storage/durable_file.h"
#include "storage/mirrored_record.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

static_assert(sizeof(InstanceRecord) == 2096 && sizeof(PoolRecord) == 96,
              "increment kFormatVersion");

struct InstanceSection {
  InstanceRecord instance;
  ProgressRecord progress;
  StoreRecord store;
};

struct TailRecord {
  [[nodiscard]] std::uint32_t get_format_version() const {
    return spare.run_count == 0 ? kFormatVersion : kRunFormatVersion;
  }

  Lsn tail_lsn = 0;
  SpareRecord spare;
};

std::uint32_t get_section_index(RecordKind kind) { return static_cast<std::uint32_t>(kind) - 1; }

MirroredRecord get_section_record(const File& file, RecordKind kind) {
  return {file, kind, get_section_index(kind) * MirroredRecord::kSizeBytes};
}

constexpr std::uint32_t kFileVersionsPerRecord = 500;
using FileVersionArray = std::array<std::uint64_t, kFileVersionsPerRecord>;

// These records follow the other sections, and share one lock.
MirroredRecord get_file_version_record(const File& file, std::uint32_t volume_index) {
  const std::uint32_t section_index =
      get_section_index(RecordKind::kPool) + 1 + volume_index / kFileVersionsPerRecord;
  return {file, RecordKind::kFileVersions, section_index * MirroredRecord::kSizeBytes};
}

// A record that was never written has only zeros.
Result<FileVersionArray> read_file_version_array(const MirroredRecord& record) {
  Result<FileVersionArray> versions = record.read_value<FileVersionArray>();
  if (!versions && versions.error().code == ErrorCode::kCorruption) return FileVersionArray{};
  return versions;
}

// Holds the exclusive lock of one section.
class Section {
 public:
  static Result<Section> open(const std::string& path, RecordKind kind) {
    PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT));
    Section section(std::move(file), kind);
    PAGEPOOL_TRY(wait_for_lock(section.file_, get_section_index(kind)));
    return section;
  }

  [[nodiscard]] MirroredRecord get_record() const { return get_section_record(file_, kind_); }
  [[nodiscard]] const File& get_file() const { return file_; }

  Status sync_data() const { return file_.sync_data(); }

 private:
  Section(File file, RecordKind kind) : file_(std::move(file)), kind_(kind) {}

  File file_;
  RecordKind kind_;
};

template <DiskRecord T>
Status read_section(const File& file, RecordKind kind, T& value, bool& needs_repair) {
  PAGEPOOL_ASSIGN(value, get_section_record(file, kind).read_value<T>(&needs_repair));
  return {};
}

template <DiskRecord T>
Status write_section(const std::string& path, RecordKind kind, const T& value,
                     std::uint32_t format_version = kFormatVersion) {
  PAGEPOOL_ASSIGN(const Section section, Section::open(path, kind));
  return section.get_record().write_value(value, format_version);
}

}  // namespace

Status persist_log_tail(const DataPaths& paths, Lsn tail_lsn, const SpareRecord& spare) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kLogTail));
  const MirroredRecord record = section.get_record();
  if (record.read_value<Lsn>().value_or(0) > tail_lsn) return section.sync_data();
  const TailRecord tail{tail_lsn, spare};
  return record.write_value(tail, tail.get_format_version());
}

Status persist_pool_record(const DataPaths& paths, const PoolRecord& record) {
  return run_with_reserve(
      paths, [&] { return write_section(paths.get_manifest_path(), RecordKind::kPool, record); });
}

Status persist_instance_record(const DataPaths& paths, const InstanceRecord& record) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kInstance));
  PAGEPOOL_ASSIGN(const auto stored, section.get_record().read_value<InstanceSection>());
  return section.get_record().write_value(
      InstanceSection{
          record, {.catalog_update_count = stored.progress.catalog_update_count}, stored.store},
      record.get_format_version());
}

Status persist_progress_record(const DataPaths& paths, std::uint64_t epoch, ProgressRecord record) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kInstance));
  PAGEPOOL_ASSIGN(auto stored, section.get_record().read_value<InstanceSection>());
  if (stored.instance.start_epoch != epoch) {
    return make_error(ErrorCode::kConflict, "'{}' has start_epoch={} instead of {}",
                      paths.get_manifest_path(), stored.instance.start_epoch, epoch);
  }
  if (record.durable_lsn == 0 &&
      record.catalog_update_count <= stored.progress.catalog_update_count) {
    return {};
  }
  stored.progress = {std::max(stored.progress.durable_lsn, record.durable_lsn),
                     std::max(stored.progress.catalog_update_count, record.catalog_update_count)};
  return section.get_record().write_value(stored, stored.instance.get_format_version());
}

Result<bool> persist_file_versions(const DataPaths& paths, const FileVersions& versions) {
  return write_file_versions(paths.get_manifest_path(), versions);
}

Result<bool> write_file_versions(const std::string& path, const FileVersions& versions) {
  if (versions.empty()) return true;
  PAGEPOOL_ASSIGN(const Section section, Section::open(path, RecordKind::kFileVersions));
  for (auto next = versions.begin(); next != versions.end();) {
    const MirroredRecord record = get_file_version_record(section.get_file(), next->first);
    PAGEPOOL_ASSIGN(FileVersionArray stored_versions, read_file_version_array(record));
    const auto end = versions.lower_bound(round_up(next->first + 1, kFileVersionsPerRecord));
    for (; next != end; ++next) {
      std::uint64_t& version = stored_versions[next->first % kFileVersionsPerRecord];
      version = std::max(version, next->second);
    }
    Status written = record.write_value(stored_versions, kFileVersionFormatVersion);
    if (!written && written.error().code == ErrorCode::kResourceExhausted) return false;
    PAGEPOOL_TRY(std::move(written));
  }
  return true;
}

Result<std::vector<std::uint64_t>> read_file_versions(const DataPaths& paths,
                                                      std::uint32_t first_index,
                                                      std::uint32_t end_index) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_manifest_path(), O_RDONLY | O_DIRECT));
  std::vector<std::uint64_t> versions;
  FileVersionArray stored_versions{};
  for (std::uint32_t index = first_index; index < end_index; ++index) {
    if (index == first_index || index % kFileVersionsPerRecord == 0) {
      PAGEPOOL_ASSIGN(stored_versions,
                      read_file_version_array(get_file_version_record(file, index)));
    }
    versions.push_back(stored_versions[index % kFileVersionsPerRecord]);
  }
  return versions;
}

Result<PoolRecord> read_pool_record(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kPool));
  PAGEPOOL_TRY(section.sync_data());
  bool needs_repair = false;
  PAGEPOOL_ASSIGN(const auto pool, section.get_record().read_value<PoolRecord>(&needs_repair));
  if (needs_repair) PAGEPOOL_TRY(section.get_record().write_value(pool));
  return pool;
}

Status wait_for_manifest_writers(const DataPaths& paths) {
  for (const RecordKind kind : {RecordKind::kInstance, RecordKind::kLogTail, RecordKind::kPool,
                                RecordKind::kFileVersions}) {
    PAGEPOOL_ASSIGN(const Section section, Section::open(paths.get_manifest_path(), kind));
    PAGEPOOL_TRY(section.sync_data());
  }
  return {};
}

Status check_has_no_segments(const InstanceRecord& instance, std::string_view operation) {
  if (!instance.has_feature(TestFeature::kSegments)) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} does not support an instance with the test feature 'segments' yet",
                    operation);
}

Status validate_manifest(const std::string& path, const Manifest& manifest) {
  const auto is_lsn = [](Lsn lsn) { return lsn >= kFirstLsn && lsn >> kLsnBitCount == 0; };
  const InstanceRecord& instance = manifest.instance;
  const bool has_valid_geometry =
      !instance.has_feature(TestFeature::kSegments) ||
      (manifest.store.slot_block_count != 0 && manifest.store.file_segment_count != 0);
  if (has_valid_geometry && is_valid_page_size(instance.page_size_bytes) &&
      instance.log_block_count != 0 &&
      instance.log_block_count <= kMaxLogSizeBytes / kBlockSizeBytes &&
      is_lsn(instance.epoch_start_lsn) && is_lsn(manifest.tail_lsn)) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "'{}' has invalid values: page_size_bytes={} log_block_count={} tail_lsn={}",
                    path, instance.page_size_bytes, instance.log_block_count, manifest.tail_lsn);
}

Result<Manifest> read_manifest(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_manifest_path(), O_RDONLY | O_DIRECT));
  Manifest manifest;
  InstanceSection section;
  PAGEPOOL_TRY(read_section(file, RecordKind::kInstance, section, manifest.needs_repair));
  manifest.instance = section.instance;
  manifest.progress = section.progress;
  manifest.store = section.store;
  TailRecord tail;
  PAGEPOOL_TRY(read_section(file, RecordKind::kLogTail, tail, manifest.needs_repair));
  manifest.tail_lsn = tail.tail_lsn;
  manifest.spare = tail.spare;
  PAGEPOOL_TRY(read_section(file, RecordKind::kPool, manifest.pool, manifest.needs_repair));
  PAGEPOOL_TRY(validate_manifest(file.get_path(), manifest));
  return manifest;
}

Status write_manifest(const std::string& path, const Manifest& manifest) {
  PAGEPOOL_TRY(write_section(path, RecordKind::kInstance,
                             InstanceSection{manifest.instance, manifest.progress, manifest.store},
                             manifest.instance.get_format_version()));
  const TailRecord tail{manifest.tail_lsn, manifest.spare};
  PAGEPOOL_TRY(write_section(path, RecordKind::kLogTail, tail, tail.get_format_version()));
  return write_section(path, RecordKind::kPool, manifest.pool);
}

}  // namespace pagepool
