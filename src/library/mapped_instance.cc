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

  PAGEPOOL_ASSIGN(SharedSegment control, SharedSegment::attach(grant.reply.control_segment_id));
  PAGEPOOL_ASSIGN(const SharedState state, SharedState::open(control.get_range()));
  PAGEPOOL_ASSIGN(SharedSegment pool, SharedSegment::attach(state.get_config().pool_segment_id));
  auto instance = std::make_shared<MappedInstance>(std::move(control), std::move(pool), state,
                                                   std::move(grant.descriptors));
  entry = instance;
  return instance;
}

MappedInstance::MappedInstance(SharedSegment control, SharedSegment pool, const SharedState& state,
                               std::vector<FileDescriptor> descriptors)
    : shared(state),
      control_segment(std::move(control)),
      pool_segment(std::move(pool)),
      mapping(shared, pool_segment.get_range(), /*may_unmap=*/true),
      files{File(std::move(descriptors[kLogDescriptorIndex]), "log"),
            File(std::move(descriptors[kVolumeDirectoryDescriptorIndex]), "volumes")},
      service_events(std::move(descriptors)),
      waker(shared, &service_events) {}

bool MappedInstance::has_lost_descriptors() const {
  return files.log.is_lost() || files.volume_directory.is_lost() ||
         std::ranges::any_of(service_events, &FileDescriptor::is_lost);
}

MappedInstance::~MappedInstance() {
  if (process.is_current()) return;
  control_segment.abandon();
  pool_segment.abandon();
}

}  // namespace pagepool::library
