#include "storage/witness.h"

#include <unistd.h>

#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {

namespace {

Status check_witness_succession(const std::string& path, const WitnessRecord& stored,
                                const WitnessRecord& record) {
  if (stored.instance_id == record.instance_id && stored.epoch <= record.epoch) return {};
  return make_error(ErrorCode::kConflict,
                    "cannot write the witness file '{}': it now belongs to another instance or "
                    "to a restored copy (instance_id={} epoch={})",
                    path, format_instance_id(stored.instance_id), stored.epoch);
}

}  // namespace

// The file is not opened with O_DIRECT, which a network file system may lack.

Result<std::optional<WitnessRecord>> read_witness(const std::string& path) {
  if (path.empty()) return std::nullopt;
  const Result<File> file = File::open_path(path, O_RDONLY);
  if (!file && file.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!file) return Failure(file.error());
  const auto record = MirroredRecord(*file, RecordKind::kWitness).read_value<WitnessRecord>();
  if (!record) {
    return make_error(record.error().code,
                      "cannot read the witness file: {}; correct --witness-file, or remove the "
                      "file if the data directory is known to be current",
                      record.error().message);
  }
  return *record;
}

Status persist_witness(const std::string& path, const WitnessRecord& record) {
  if (path.empty()) return {};
  Result<File> file = File::open_path(path, O_RDWR);
  const bool is_new = !file && file.error().code == ErrorCode::kNotFound;
  if (is_new) {
    // Only a file that this process has created may get another owner.
    std::ignore = remove_file(get_staging_path(path));
    file = File::open_path(get_staging_path(path), O_RDWR | O_CREAT | O_EXCL);
  }
  if (!file) {
    return make_error(file.error().code, "cannot write the witness file: {}", file.error().message);
  }
  if (is_new) {
    const std::string data_directory(record.data_directory.path.get_text());
    const auto owner =
        get_file_attributes(data_directory.empty() ? get_parent_directory(path) : data_directory);
    if (owner) PAGEPOOL_TRY(copy_file_owner(*owner, *file));
  }
  PAGEPOOL_TRY(wait_for_lock(*file));
  const MirroredRecord mirrored(*file, RecordKind::kWitness);
  if (const auto stored = mirrored.read_value<WitnessRecord>(); !is_new && stored)
    PAGEPOOL_TRY(check_witness_succession(path, *stored, record));
  PAGEPOOL_TRY(mirrored.write_value(record));
  return is_new ? commit_staged_file(path) : Status();
}

Status check_witness_is_writable(const std::string& path, const WitnessRecord& record) {
  if (path.empty()) return {};
  PAGEPOOL_ASSIGN(const auto stored, read_witness(path));
  if (stored) PAGEPOOL_TRY(check_witness_succession(path, *stored, record));
  if (::access((stored ? path : get_parent_directory(path)).c_str(), W_OK) != 0)
    return make_system_error(errno, "cannot write the witness file '{}'", path);
  return {};
}

}  // namespace pagepool
