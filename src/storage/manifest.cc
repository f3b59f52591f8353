#include "storage/manifest.h"

#include <algorithm>

#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {
namespace {

static_assert(sizeof(InstanceRecord) == 2096 && sizeof(PoolRecord) == 88,
              "increment kFormatVersion");

// Holds the exclusive lock of one section.
class Section {
 public:
  static Result<Section> open(const std::string& path, RecordKind kind) {
    PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT));
    Section section(std::move(file), kind);
    PAGEPOOL_TRY(wait_for_lock(section.file_, section.get_index()));
    return section;
  }

  [[nodiscard]] MirroredRecord get_record() const {
    return {file_, kind_, get_index() * MirroredRecord::kSizeBytes};
  }

 private:
  Section(File file, RecordKind kind) : file_(std::move(file)), kind_(kind) {}

  [[nodiscard]] std::uint32_t get_index() const { return static_cast<std::uint32_t>(kind_) - 1; }

  File file_;
  RecordKind kind_;
};

template <DiskRecord T>
Result<T> read_section(const DataPaths& paths, RecordKind kind, bool* needs_repair = nullptr) {
  PAGEPOOL_ASSIGN(const Section section, Section::open(paths.get_manifest_path(), kind));
  return section.get_record().read_value<T>(needs_repair);
}

template <DiskRecord T>
Status write_section(const std::string& path, RecordKind kind, const T& value) {
  PAGEPOOL_ASSIGN(const Section section, Section::open(path, kind));
  return section.get_record().write_value(value);
}

}  // namespace

Status persist_log_tail(const DataPaths& paths, Lsn tail_lsn) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kLogTail));
  const MirroredRecord record = section.get_record();
  return record.write_value(std::max(tail_lsn, record.read_value<Lsn>().value_or(0)));
}

Status persist_pool_record(const DataPaths& paths, const PoolRecord& record) {
  return write_section(paths.get_manifest_path(), RecordKind::kPool, record);
}

Status persist_instance_record(const DataPaths& paths, const InstanceRecord& record) {
  return write_section(paths.get_manifest_path(), RecordKind::kInstance, record);
}

Result<PoolRecord> read_pool_record(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const Section section,
                  Section::open(paths.get_manifest_path(), RecordKind::kPool));
  bool needs_repair = false;
  PAGEPOOL_ASSIGN(const auto pool, section.get_record().read_value<PoolRecord>(&needs_repair));
  if (needs_repair) PAGEPOOL_TRY(section.get_record().write_value(pool));
  return pool;
}

Result<InstanceRecord> read_instance_record(const DataPaths& paths) {
  return read_section<InstanceRecord>(paths, RecordKind::kInstance);
}

Result<Manifest> read_manifest(const DataPaths& paths) {
  Manifest manifest;
  bool* needs_repair = &manifest.needs_repair;
  PAGEPOOL_ASSIGN(manifest.instance,
                  read_section<InstanceRecord>(paths, RecordKind::kInstance, needs_repair));
  PAGEPOOL_ASSIGN(manifest.tail_lsn, read_section<Lsn>(paths, RecordKind::kLogTail, needs_repair));
  PAGEPOOL_ASSIGN(manifest.pool, read_section<PoolRecord>(paths, RecordKind::kPool, needs_repair));
  return manifest;
}

Status write_manifest(const std::string& path, const Manifest& manifest) {
  PAGEPOOL_TRY(write_section(path, RecordKind::kInstance, manifest.instance));
  PAGEPOOL_TRY(write_section(path, RecordKind::kLogTail, manifest.tail_lsn));
  return write_section(path, RecordKind::kPool, manifest.pool);
}

}  // namespace pagepool
