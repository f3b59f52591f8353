#include "replication/member_directory.h"

#include <algorithm>
#include <cstddef>
#include <span>

#include "base/log.h"
#include "replication/membership/configuration.h"
#include "replication/membership/member_identity.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

Status check_member_options(const StoredIdentity& identity, const InstanceOptions& options,
                            const GroupOptions& group) {
  const std::string& directory = options.paths.data_directory;
  if (group.name != identity.group_name.get_text()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{0}' belongs to group {1}, whose other members may have newer pages; add "
                      "--group {1}, or see \"Leaving a group\" in docs/replication.md",
                      directory, identity.group_name.get_text());
  }
  const std::uint64_t log_size_bytes = identity.configuration.log_size_bytes;
  if (round_down(options.log_size_bytes.value_or(log_size_bytes), kBlockSizeBytes) ==
      log_size_bytes) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid --wal-size {}: every member of group {} has {}",
                    format_size(*options.log_size_bytes), group.name, format_size(log_size_bytes));
}

struct MemberDirectory {
  bool has_identity = false;
  bool has_joined_group = false;
  bool has_own_volumes = false;
};

Result<MemberDirectory> inspect_member_directory(const InstanceOptions& options,
                                                 const GroupOptions& group) {
  const std::string& directory = options.paths.data_directory;
  if (!group.name.empty()) {  // A member joins with a copy, which writes volume files.
    const Result<Manifest> manifest = read_manifest(options.paths);
    PAGEPOOL_TRY(check_has_no_segments(
        manifest ? manifest->instance : InstanceRecord{.features = options.features}, "--group"));
  }
  // open_instance() explains a directory that cannot be read.
  const Result<std::vector<std::string>> volume_files =
      list_directory(options.paths.get_volume_directory());
  std::optional<StoredIdentity> identity;
  if (volume_files) {
    PAGEPOOL_ASSIGN(identity, load_identity(directory));
  }
  if (identity && identity->configuration.claim_id != 0) {
    PAGEPOOL_TRY(check_member_options(*identity, options, group));
  }
  if (identity && identity->group_name.get_text() == group.name &&
      identity->configuration.number != 0) {
    return MemberDirectory{.has_identity = true, .has_joined_group = true};
  }

  const bool has_own_volumes =
      identity ? identity->has_own_volumes : volume_files && !volume_files->empty();
  if (!group.name.empty() && !group.may_create_group && has_own_volumes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has volumes, which the pages of group {} would replace; join with an "
                      "empty directory, or add --init to create the group from these volumes",
                      directory, group.name);
  }
  return MemberDirectory{.has_identity = identity.has_value(), .has_own_volumes = has_own_volumes};
}

Status write_witness_field(const File& witness, std::size_t offset_bytes, std::uint64_t value) {
  if (witness.get_descriptor() < 0) return {};
  return witness.write_at(offset_bytes, std::as_bytes(std::span(&value, 1)));
}

}  // namespace

Status check_member_directory(const InstanceOptions& options, const GroupOptions& group) {
  PAGEPOOL_TRY(inspect_member_directory(options, group));
  return {};
}

Result<OpenInstance> open_member_instance(InstanceOptions options, const GroupOptions& group) {
  const std::string& directory = options.paths.data_directory;
  PAGEPOOL_ASSIGN(const MemberDirectory member, inspect_member_directory(options, group));
  // Their creation would bypass the log, and so the other members.
  if (member.has_joined_group || (!group.name.empty() && !group.may_create_group))
    options.volumes.clear();
  PAGEPOOL_ASSIGN(OpenInstance instance, open_instance(options));
  // A confirmation counts toward a commit, so it must not name a batch that the disk has dropped.
  instance.verifies_log |=
      !group.name.empty() && instance.record.has_feature(TestFeature::kMajority);
  if (member.has_joined_group) return instance;
  if (!group.name.empty()) {
    PAGEPOOL_TRY(
        create_identity(directory, {.group_name = FixedString<kMaxGroupNameLength>(group.name),
                                    .has_own_volumes = member.has_own_volumes}));
  } else if (member.has_identity) {
    PAGEPOOL_TRY(remove_file(get_identity_path(directory)));
    PAGEPOOL_TRY(sync_directory(directory));
  }
  return instance;
}

HostWitnessKey make_configuration_witness_key(const DataPaths& paths, const SharedState& shared) {
  HostWitnessKey key = make_member_witness_key(paths, shared);
  key.instance_id += "-configuration";
  return key;
}

Result<File> open_configuration_witness(const std::string& data_directory,
                                        const SharedState& shared) {
  const StoredHostWitness files =
      read_host_witness(make_configuration_witness_key({data_directory}, shared));
  if (!files.has_mapped_file()) return File();
  return File::open_path(files.paths.front(), O_RDWR | O_NOFOLLOW);
}

Status update_configuration_witness(const File& witness, std::uint64_t number) {
  return write_witness_field(witness, offsetof(HostWitnessRecord, epoch), number);
}

Status record_unstored_addition(const File& witness, std::uint64_t number) {
  if (HostWitnessRecord stored; witness.get_descriptor() >= 0 &&
                                witness.read_at(0, std::as_writable_bytes(std::span(&stored, 1)))) {
    number = std::max(number, stored.acknowledged_lsn);
  }
  return write_witness_field(witness, offsetof(HostWitnessRecord, acknowledged_lsn), number);
}

Result<WitnessedProgress> record_witness_check(const DataPaths& paths, const SharedState& shared,
                                               bool has_witness_file) {
  const std::string& data_directory = paths.data_directory;
  const Lsn end_lsn = shared.header->log.recovered_lsn;
  PAGEPOOL_ASSIGN(const std::optional<StoredIdentity> stored, load_identity(data_directory));
  if (!stored || stored->configuration.number == 0) return WitnessedProgress{end_lsn, 0};
  const StoredHostWitness files = read_host_witness(make_member_witness_key(paths, shared));
  const StoredHostWitness configuration_files =
      read_host_witness(make_configuration_witness_key(paths, shared));
  const HostWitnessRecord& witness = files.record;
  const std::uint64_t previous_epoch = shared.get_config().start_epoch - 1;
  const std::uint64_t number = stored->configuration.number;
  const bool lacks_configuration = configuration_files.record.epoch > number;
  StoredIdentity identity = *stored;
  if (witness.acknowledged_lsn > end_lsn) {
    log_warning(
        "'{}' is an older copy: its log ends at lsn={}, but this host has acknowledged lsn={}",
        data_directory, end_lsn, witness.acknowledged_lsn);
    identity.disk_state = DiskState::kOutdated;
  } else if ((witness.epoch > previous_epoch || lacks_configuration) &&
             identity.disk_state == DiskState::kConfirmed) {
    identity.disk_state = DiskState::kUnconfirmed;
  }
  // The copies in the state directory can have returned to a snapshot with the data directory.
  const bool has_mapped_witnesses = files.has_mapped_file() && witness.epoch == previous_epoch &&
                                    configuration_files.has_mapped_file();
  // --witness-file has no configuration, so it suffices only if each write needs an in-sync member.
  const bool can_others_serve = kMaxMemberCount - count_in_sync_members(stored->configuration) >=
                                shared.header->group.min_copy_count;
  // An added member may have served since, in a term that a restored key lacks.
  const std::uint64_t known_number =
      std::max(configuration_files.record.epoch, configuration_files.record.acknowledged_lsn);
  identity.is_witnessed &=
      known_number <= number && (has_mapped_witnesses || (has_witness_file && !can_others_serve));
  if (identity != *stored) PAGEPOOL_TRY(update_identity(data_directory, identity));
  return WitnessedProgress{std::max(end_lsn, witness.acknowledged_lsn), number, known_number};
}

}  // namespace pagepool
