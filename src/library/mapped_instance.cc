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

}  // namespace

Result<std::shared_ptr<MappedInstance>> MappedInstance::map_instance(AttachGrant grant) {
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
  const InstanceConfig& config = control.get_state().get_config();
  const CommittedSize size = control.get_state().header->barrier.committed.load();
  PAGEPOOL_ASSIGN(AddressRange pool, AddressRange::reserve_between(
                                         config.get_pool_range_bytes(size.extent_count),
                                         config.get_pool_range_bytes(config.max_extent_count)));
  auto instance = std::make_shared<MappedInstance>(std::move(control), std::move(pool),
                                                   std::move(grant.descriptors));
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
