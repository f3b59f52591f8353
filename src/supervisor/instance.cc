#include "supervisor/instance.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <future>

#include "base/failpoint.h"
#include "base/log.h"
#include "history/history_keeper.h"
#include "platform/wait.h"
#include "pool/volume_table.h"
#include "recovery/instance_directory.h"
#include "recovery/start_token.h"
#include "replication/member_directory.h"
#include "resize/initial_pool.h"
#include "storage/group_file.h"
#include "storage/lock_epoch.h"
#include "storage/space_reservation.h"
#include "storage/term_history.h"
#include "storage/volume_store.h"
#include "supervisor/pool_setup.h"
#include "supervisor/previous_memory.h"

namespace pagepool {
namespace {

// Finds the errors that would otherwise leave a new directory or instance behind.
Status check_new_instance(const ServerOptions& options) {
  InstanceConfig config = options.config;
  config.page_size_bytes = options.instance.page_size_bytes.value_or(config.page_size_bytes);
  for (const InitialVolume& volume : options.instance.volumes) {
    PAGEPOOL_TRY(validate_volume_name(volume.name));
    PAGEPOOL_TRY(count_volume_pages(volume.size_bytes, config.page_size_bytes));
  }
  if (options.instance.log_size_bytes) {
    PAGEPOOL_TRY(validate_log_size(*options.instance.log_size_bytes, config.page_size_bytes,
                                   options.instance.min_log_size_bytes));
  }
  PAGEPOOL_ASSIGN(const PoolRecord pool, plan_pool(options, PoolRecord{}, config));
  PAGEPOOL_TRY(InstanceMemory::create(config, pool.pool_bytes));
  return {};
}

// Whoever can open the data directory can lock it, and so prevent every start.
void restrict_directory_mode(const DataPaths& paths) {
  const Result<File> directory = File::open_path(paths.data_directory, O_RDONLY | O_DIRECTORY);
  if (!directory) return;
  const std::uint32_t mode = get_file_attributes(*directory).value_or(FileAttributes()).mode;
  if ((mode & (S_IRWXG | S_IRWXO)) == 0 ||
      !read_manifest({fmt::format("/proc/self/fd/{}", directory->get_descriptor())})) {
    return;
  }
  if (::fchmod(directory->get_descriptor(), mode & ~(S_IRWXG | S_IRWXO)) == 0) return;
  log_warning("{}",
              make_system_error(errno, "cannot close '{}' to other users", paths.data_directory)
                  .value()
                  .message);
}

Result<OpenInstance> open_storage(const ServerOptions& options) {
  InstanceOptions instance_options = options.instance;
  instance_options.spare_bytes = options.config.spare_bytes;
  instance_options.pool_bytes = get_configured_pool_bytes(options);
  if (instance_options.allow_creation &&
      ::access(instance_options.paths.get_manifest_path().c_str(), F_OK) != 0) {
    PAGEPOOL_TRY(check_new_instance(options));
  }
  restrict_directory_mode(instance_options.paths);
  PAGEPOOL_ASSIGN(OpenInstance instance, open_member_instance(instance_options, options.group));
  restrict_directory_mode(instance.paths);  // Of a new instance.
  return instance;
}

// Every request touches the header, a slot and the rings. Huge pages save TLB misses there.
Status populate_control_header(const RunningInstance& instance) {
  auto* first_byte = reinterpret_cast<std::byte*>(instance.shared.header);
  const auto* last_byte = reinterpret_cast<const std::byte*>(&instance.shared.free_ring.back());
  PAGEPOOL_TRY(populate_memory({first_byte, round_up(last_byte - first_byte, kHugePageSizeBytes)},
                               instance.shared.get_config().metadata_backing));
  return {};
}

// Populates the pool beside recovery, and commits its size as a new generation if it has changed.
Status recover_and_create_pool(const RunningInstance& instance, PoolRecord record,
                               std::uint32_t adopted_extent_count) {
  const PoolRecord& previous = instance.storage.pool;
  if (record.pool_bytes != previous.pool_bytes) {
    if (const Status status = record_last_commit(instance.storage.paths, previous); !status)
      log_warning("{}; the last resize's request id may be forgotten", status.error().message);
    ++record.generation;
    record.request_id = {};
  }
  const CommittedSize size{record.generation, record.pool_bytes / kExtentSizeBytes};
  const std::span<std::byte> range = instance.memory.pool.get_range();
  std::future<Status> population = std::async(
      [&] { return create_initial_pool(instance.shared, range, size, adopted_extent_count); });
  PAGEPOOL_TRY(recover_instance(instance.storage, instance.shared));
  PAGEPOOL_TRY(population.get());
  if (record.generation != previous.generation ||
      record.configured_pool_bytes != previous.configured_pool_bytes) {
    PAGEPOOL_FAILPOINT("supervisor.before_size_commit");
    PAGEPOOL_TRY(persist_pool_record(instance.storage.paths, record));
  }
  return {};
}

void reserve_disk_space(const RunningInstance& instance) {
  std::vector<VolumeRecord> volumes;
  if (!instance.storage.record.has_feature(TestFeature::kSegments)) {
    for (const VolumeInfo& volume : VolumeTable(instance.shared).list_volumes())
      volumes.push_back({volume.id, VolumeState::kLive, volume.page_count});
  }
  instance.shared.header->spare.unreserved_bytes.store(reserve_instance_space(
      instance.storage.paths, volumes, instance.storage.record.page_size_bytes));
}

// Without `group_id`, revokes the access that an earlier start granted.
Status set_group_access(const RunningInstance& instance, std::optional<std::uint32_t> group_id) {
  const File& directory = instance.files.volume_directory;
  if ((group_id && ::fchown(directory.get_descriptor(), -1, *group_id) != 0) ||
      ::fchmod(directory.get_descriptor(), group_id ? 0750 : 0700) != 0) {
    return make_system_error(errno, "cannot set the group and mode of '{}'", directory.get_path());
  }
  if (!instance.previous_lock_table) return {};
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(directory));
  return instance.previous_lock_table->set_access(attributes);
}

// The locks of attached processes continue in this start, unless the previous one has run without
// their table and so let others write. Call it before this start enters the history of starts.
Status adopt_lock_table(RunningInstance& instance) {
  PAGEPOOL_ASSIGN(const FileAttributes directory,
                  get_file_attributes(instance.files.volume_directory));
  PAGEPOOL_ASSIGN(std::vector<LockSegment> tables,
                  LockSegment::list_tables(instance.storage.record.instance_id, directory));
  const std::span<const StartRecord> starts = instance.shared.start_records;
  const std::uint64_t start_epoch = starts.back().start_epoch;
  const std::uint64_t previous_epoch =
      starts.size() > 1 ? starts[starts.size() - 2].start_epoch : start_epoch - 1;
  const bool is_current = !tables.empty() && tables.front().get_table().start_epoch.load() >=
                                                 std::max<std::uint64_t>(previous_epoch, 1);
  // After a rollback of the data directory, their epochs would look recent again.
  for (LockSegment& table : std::span(tables).subspan(is_current ? 1 : 0))
    table.get_table().start_epoch.store(0);
  if (!is_current) return {};
  tables.front().get_table().start_epoch.store(start_epoch);
  instance.shared.header->lock_table.store(tables.front().get_identity());
  instance.previous_lock_table.emplace(std::move(tables.front()));
  return {};
}

}  // namespace

std::vector<int> RunningInstance::list_common_descriptors() const {
  const ServiceDescriptors events = get_service_descriptors();
  std::vector<int> descriptors(events.begin(), events.end());
  descriptors.push_back(files.log.get_descriptor());
  descriptors.push_back(files.volume_directory.get_descriptor());
  descriptors.push_back(files.spare.get_descriptor());
  descriptors.insert(descriptors.end(), shared.table_descriptors.begin(),
                     shared.table_descriptors.end());
  return descriptors;
}

InstanceConfig make_instance_config(const ServerOptions& options, const OpenInstance& storage) {
  InstanceConfig config = options.config;
  config.instance_id = storage.record.instance_id;
  config.start_epoch = storage.record.start_epoch;
  config.page_size_bytes = storage.record.page_size_bytes;
  config.features = storage.record.features;
  config.geometry = storage.geometry;
  config.has_log_directory = storage.paths.log_directory != storage.paths.data_directory;
  config.log_block_count = storage.record.log_block_count;
  const DiskSpace space = storage.pins.front().get_file().get_disk_space().value_or(DiskSpace{});
  config.set_spare_segment_capacity(storage.spare.segment_capacity, space.total_bytes);
  config.data_directory = decltype(config.data_directory)(storage.paths.data_directory);
  config.supervisor_pid = ::getpid();
  config.is_group_member = !options.group.name.empty();
  return config;
}

Result<RunningInstance> assemble_instance(const ServerOptions& options, OpenInstance storage,
                                          InstanceMemory memory) {
  RunningInstance instance{std::move(storage), std::move(memory)};
  instance.shared = instance.memory.control.get_state();
  // The stored runs can use any segment below their capacity, which is 0 if there are none.
  if (const std::uint64_t segment_count = instance.storage.spare.segment_capacity;
      segment_count != 0) {
    PAGEPOOL_TRY(instance.shared.extend_spare_index(segment_count));
  }
  instance.connections = instance.memory.connections.table;
  instance.connections.server->requested_worker_count.store(options.worker_count);
  instance.group = options.group;
  publish_group_options(options.group, instance.shared.header->group);
  const DataPaths& paths = instance.storage.paths;
  PAGEPOOL_ASSIGN(instance.files.log, File::open_path(paths.get_log_path(), O_RDONLY | O_DIRECT));
  PAGEPOOL_ASSIGN(instance.files.volume_directory,
                  File::open_path(paths.get_volume_directory(), O_RDONLY | O_DIRECTORY));
  const bool has_segments = instance.storage.record.has_feature(TestFeature::kSegments);
  PAGEPOOL_ASSIGN(instance.files.spare,
                  File::open_path(has_segments ? paths.get_store_path(0) : paths.get_spare_path(),
                                  O_RDONLY | O_DIRECT));
  for (FileDescriptor& event : instance.service_events) {
    PAGEPOOL_ASSIGN(event, create_wake_event());
  }
  if (instance.shared.get_config().is_group_member) {
    PAGEPOOL_ASSIGN(instance.peer_sockets, create_socket_pair(SOCK_SEQPACKET));
    PAGEPOOL_TRY(instance.shared.extend_table(GrowingTable::kChannels,
                                              kReplicatorChannelCount * sizeof(Channel)));
    instance.shared.header->used_channel_count.store(kReplicatorChannelCount);
    PAGEPOOL_TRY(prepare_term_history(paths, instance.storage.record));
    for (const std::string& path :
         {paths.get_terms_path(), get_group_file_path(paths.data_directory)}) {
      PAGEPOOL_ASSIGN(instance.storage.pins.emplace_back(), PinnedPath::pin_file(path));
    }
  }
  PAGEPOOL_ASSIGN(const std::uint64_t lock_epoch,
                  prepare_lock_epoch(paths, instance.storage.record.start_epoch,
                                     instance.shared.get_config().is_group_member));
  instance.shared.header->stream.stored_lock_epoch.store(lock_epoch);
  instance.shared.header->stream.rollback_epoch.store(read_rollback_epoch(paths));
  return instance;
}

Result<RunningInstance> start_instance(const ServerOptions& options) {
  PAGEPOOL_ASSIGN(OpenInstance storage, open_storage(options));
  PreviousMemory previous_memory(storage.paths, storage.record.instance_id);

  InstanceConfig config = make_instance_config(options, storage);
  config.start_token = generate_start_token();
  PAGEPOOL_ASSIGN(PoolRecord pool,
                  plan_pool(options, storage.pool, config, previous_memory.get_chunks()));
  if (previous_memory.release_incompatible_chunks(config)) {
    PAGEPOOL_ASSIGN(pool, plan_pool(options, storage.pool, config));
  }
  PAGEPOOL_ASSIGN(InstanceMemory memory,
                  previous_memory.create_memory(config, pool.pool_bytes, storage.pool.pool_bytes));
  if (const Status status = memory.check_swap_protection(); !status) {
    log_warning("{}; raise ulimit -Hl (LimitMEMLOCK in systemd)", status.error().message);
  }

  PAGEPOOL_ASSIGN(RunningInstance instance,
                  assemble_instance(options, std::move(storage), std::move(memory)));
  PAGEPOOL_TRY(populate_control_header(instance));
  PAGEPOOL_TRY(adopt_lock_table(instance));
  PAGEPOOL_TRY(recover_and_create_pool(instance, pool, previous_memory.get_adopted_extent_count()));
  reserve_disk_space(instance);
  PAGEPOOL_TRY(set_group_access(instance, options.socket_group_id));
  PAGEPOOL_ASSIGN(
      instance.start_token_locks,
      lock_start_token(instance.storage.paths, instance.storage.pins, config.start_token));
  previous_memory.finish_takeover(instance.shared);
  return instance;
}

}  // namespace pagepool
