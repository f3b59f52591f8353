#include "supervisor/restart/preflight.h"

#include "layout/fingerprint.h"
#include "recovery/directory_copy.h"
#include "recovery/instance_directory.h"
#include "recovery/log_replacement.h"
#include "recovery/replaced_files.h"
#include "recovery/start_token.h"
#include "recovery/store_creation.h"
#include "recovery/witness_key.h"
#include "replication/consensus/group_key.h"
#include "replication/member_directory.h"
#include "replication/membership/configuration.h"
#include "replication/membership/etcd_store.h"
#include "replication/membership/member_identity.h"
#include "sizing/memory_budget.h"
#include "storage/volume_store.h"
#include "storage/witness.h"
#include "supervisor/installed_library.h"
#include "supervisor/listeners.h"
#include "supervisor/pool_setup.h"
#include "supervisor/resource_limits.h"

namespace pagepool {
namespace {

Status require_unchanged(std::string_view option, bool is_unchanged) {
  if (is_unchanged) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a restart cannot change {}; restore its value, or stop and start the server",
                    option);
}

// A start would not find the acknowledged writes in any other files than the server's.
Status check_instance_files(const DataPaths& paths, const InstanceRecord& record,
                            StartToken start_token) {
  PAGEPOOL_ASSIGN(PinnedPath directory, PinnedPath::pin_directory(paths.data_directory));
  PAGEPOOL_ASSIGN(const auto pins, pin_instance_files(std::move(directory), paths, record));
  for (const PinnedPath& pin : pins) {
    if (check_start_token(paths, {&pin, 1}, start_token)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not what the running server uses; restore it or --data-dir",
                      pin.get_path());
  }
  return {};
}

Status check_volumes(const DataPaths& paths, const InstanceRecord& record,
                     const std::vector<InitialVolume>& volumes) {
  // A running store cannot be read. The ids of the initial volumes show which of them exist.
  PAGEPOOL_ASSIGN(const Catalog catalog, record.has_feature(TestFeature::kSegments)
                                             ? Catalog::create_in_memory({})
                                             : Catalog::open_read_only(paths, record.instance_id));
  for (const auto& [name, size_bytes] : volumes) {
    PAGEPOOL_TRY(validate_volume_name(name));
    PAGEPOOL_TRY(count_volume_pages(size_bytes, record.page_size_bytes));
  }
  const std::uint64_t added_bytes =
      estimate_initial_volume_space(paths, catalog, volumes, /*is_restart=*/true);
  PAGEPOOL_ASSIGN(const File directory, File::open_path(paths.get_volume_directory(), O_RDONLY));
  PAGEPOOL_ASSIGN(const DiskSpace space, directory.get_disk_space());
  if (added_bytes <= space.free_bytes) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "the new volumes of --volume need {}, but {} are free; use 'pagepool volume create'",
      format_size(added_bytes), format_size(space.free_bytes));
}

Result<Manifest> check_storage(const InstanceOptions& options, const Handover& handover) {
  DataPaths paths = options.paths;
  PAGEPOOL_ASSIGN(Manifest manifest, read_manifest(paths));
  const InstanceRecord& record = manifest.instance;
  paths.log_directory = get_log_directory(paths.data_directory, record);
  PAGEPOOL_TRY(check_instance_files(paths, record, handover.start_token));
  PAGEPOOL_TRY(require_unchanged(
      "--page-size",
      options.page_size_bytes.value_or(record.page_size_bytes) == record.page_size_bytes));
  PAGEPOOL_TRY(require_unchanged("--wal-size", is_same_log_size(manifest, options.log_size_bytes)));
  PAGEPOOL_TRY(require_unchanged(
      "--wal-dir", options.paths.log_directory.empty() ||
                       options.paths.log_directory == paths.log_directory ||
                       resolve_log_directory(options.paths).value_or("") == paths.log_directory));
  PAGEPOOL_TRY(require_unchanged("--witness-file", paths.witness_path == handover.witness_path));
  PAGEPOOL_TRY(check_no_file_is_saved(paths));
  // The start reads these files too, so a stalled state directory must make this check time out.
  std::ignore = read_host_witness(make_host_witness_key(paths, record.instance_id));
  PAGEPOOL_TRY(check_witness_is_unshared(paths));
  PAGEPOOL_TRY(
      check_witness_is_writable(paths.witness_path, {record.instance_id, record.start_epoch}));
  PAGEPOOL_TRY(check_volumes(paths, record, options.volumes));
  return manifest;
}

// The running pool's memory passes to the next instance, so only an increase must be available.
Status check_added_memory(const ServerOptions& options, const Manifest& manifest,
                          bool uses_hugetlb) {
  const std::uint64_t configured_bytes = get_configured_pool_bytes(options);
  // A start reduces any other size that does not fit.
  const bool is_new_size =
      options.pool_bytes && configured_bytes != manifest.pool.configured_pool_bytes;
  const std::uint64_t pool_bytes = is_new_size ? configured_bytes : options.min_pool_bytes;
  const std::uint64_t added_bytes = pool_bytes - std::min(pool_bytes, manifest.pool.pool_bytes);
  InstanceConfig config = options.config;
  config.page_size_bytes = manifest.instance.page_size_bytes;
  PAGEPOOL_ASSIGN(const MemoryLimits limits, read_memory_limits());
  PAGEPOOL_TRY(configure_memory(options, limits, uses_hugetlb ? added_bytes : pool_bytes, config));
  if (added_bytes == 0) return {};
  const Status status = check_pool_memory(config, limits, added_bytes / kExtentSizeBytes,
                                          options.worker_count + kServiceCount);
  if (status) return {};
  return make_error(status.error().code, "cannot allocate a pool of {}: {}",
                    format_size(pool_bytes), status.error().message);
}

// A started member takes part in its group only after a change of the key.
Status check_group_store(const ServerOptions& options) {
  if (options.group.name.empty()) return {};
  const Result<StoredValue> value = probe_etcd_store(options.group);
  if (!value) {
    return make_error(ErrorCode::kUnavailable,
                      "{}; a restarted member cannot rejoin group {} until etcd accepts changes",
                      value.error().message, options.group.name);
  }
  PAGEPOOL_ASSIGN(const auto identity, load_identity(options.instance.paths.data_directory));
  if (value->revision == 0 || !identity) return {};
  GroupConfiguration stored;
  if (const Result<consensus::GroupKey> key = consensus::decode_group_key(value->text)) {
    stored = {.group_id = key->group_id, .claim_id = key->is_founding ? 0U : 1U};
  } else {
    PAGEPOOL_ASSIGN(stored, decode_configuration(value->text));
  }
  const GroupConfiguration& own = identity->configuration;
  if (stored.claim_id == 0 || own.claim_id == 0 || stored.group_id == own.group_id) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid --etcd: its key has group_id={}, but the data directory belongs to "
                    "group_id={}",
                    stored.group_id, own.group_id);
}

}  // namespace

Status check_successor_options(const ServerOptions& options, const Handover& handover) {
  if (handover.has_attached_processes && handover.layout_fingerprint != get_layout_fingerprint() &&
      !open_installed_library().is_valid()) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "this binary has another shared-memory layout, and no libpagepool for the attached "
        "processes; install that with it");
  }
  PAGEPOOL_TRY(raise_resource_limits(options.worker_count));
  if (options.worker_count > handover.max_worker_count) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "--workers {} exceeds the descriptor limit beside the current clients; use at most {}",
        options.worker_count, handover.max_worker_count);
  }
  PAGEPOOL_TRY(create_io_engine(options.config.io_backend, /*queue_depth=*/1));
  PAGEPOOL_ASSIGN(const Manifest manifest, check_storage(options.instance, handover));
  PAGEPOOL_TRY(check_member_directory(options.instance, options.group));
  PAGEPOOL_TRY(check_added_memory(options, manifest, handover.uses_hugetlb));
  PAGEPOOL_TRY(check_new_listeners(options, handover.listeners));
  return check_group_store(options);
}

}  // namespace pagepool
