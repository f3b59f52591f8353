#include "library/mapped_instance.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace pagepool::library {
namespace {

struct InstanceTable {
  std::mutex mutex;
  // By control segment id, which the kernel does not reuse while the segment is attached.
  std::map<int, std::weak_ptr<MappedInstance>> instances;
};

// Resets `retained` unless the result is its range.
Result<AddressRange> reserve_pool_range(const SharedState& shared,
                                        std::unique_ptr<RetainedPool>& retained) {
  const InstanceConfig& config = shared.get_config();
  const std::uint64_t max_bytes = config.get_pool_range_bytes(config.max_extent_count);
  if (retained && retained->addresses->get_range().size() == max_bytes) {
    const std::span<std::byte> range = retained->addresses->get_range();
    retained->addresses->abandon();
    return AddressRange::adopt_range(range);
  }
  retained.reset();
  const CommittedSize size = shared.header->barrier.committed.load();
  return AddressRange::reserve_between(config.get_pool_range_bytes(size.extent_count), max_bytes);
}

}  // namespace

std::unique_ptr<RetainedPool> MappedInstance::retain_pool(
    const std::shared_ptr<MappedInstance>& instance) noexcept try {
  auto& table = get_process_local<InstanceTable>();
  const std::lock_guard lock(table.mutex);
  if (instance.use_count() != 1) return nullptr;
  auto pool = std::make_unique<RetainedPool>();
  pool->chunks = instance->mapping.list_attached_chunks();
  if (pool->chunks.empty()) return nullptr;
  table.instances.erase(instance->control_memory.get_segment_id());
  pool->addresses.emplace(std::move(instance->pool_addresses));
  return pool;
} catch (const std::bad_alloc&) {
  return nullptr;
}

Result<std::shared_ptr<MappedInstance>> MappedInstance::map_instance(
    AttachGrant grant, std::unique_ptr<RetainedPool> retained) {
  auto& table = get_process_local<InstanceTable>();
  const std::lock_guard lock(table.mutex);
  std::erase_if(table.instances, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<MappedInstance>& entry = table.instances[grant.reply.control_segment_id];
  if (auto instance = entry.lock(); instance && !instance->has_lost_descriptors()) return instance;

  TableDescriptors tables;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    tables[index] = grant.descriptors[kFirstTableDescriptorIndex + index].get();
  }
  PAGEPOOL_ASSIGN(
      ControlMemory control,
      ControlMemory::attach(grant.reply.control_segment_id, tables, /*is_attached_process=*/true));
  grant.descriptors.resize(kFirstTableDescriptorIndex);
  PAGEPOOL_ASSIGN(AddressRange pool, reserve_pool_range(control.get_state(), retained));
  auto instance = std::make_shared<MappedInstance>(std::move(control), std::move(pool),
                                                   std::move(grant.descriptors));
  if (retained) PAGEPOOL_TRY(instance->mapping.adopt_chunks(retained->chunks));
  entry = instance;
  return instance;
}

MappedInstance::MappedInstance(ControlMemory control, AddressRange pool,
                               std::vector<FileDescriptor> descriptors)
    : shared(control.get_state()),
      control_memory(std::move(control)),
      pool_addresses(std::move(pool)),
      mapping(shared, pool_addresses.get_range(), Role::kAttached),
      files{File(std::move(descriptors[kLogDescriptorIndex]), "log"),
            File(std::move(descriptors[kVolumeDirectoryDescriptorIndex]), "volumes"),
            File(std::move(descriptors[kSpareDescriptorIndex]), "spare")},
      service_events(std::move(descriptors)),
      waker(shared, &service_events) {}

bool MappedInstance::has_lost_descriptors() const {
  return files.log.is_lost() || files.spare.is_lost() || files.volume_directory.is_lost() ||
         std::ranges::any_of(service_events, &FileDescriptor::is_lost);
}

MappedInstance::~MappedInstance() {
  if (process.is_current()) return;
  control_memory.abandon();
  pool_addresses.abandon();
}

}  // namespace pagepool::library
