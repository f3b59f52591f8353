#include "locks/lock_segment.h"

#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <map>

namespace pagepool {
namespace {

constexpr std::uint64_t kLockSegmentBytes = round_up(sizeof(LockTable), kHugePageSizeBytes);

Result<LockTableKey> make_lock_table_key(const std::array<std::uint8_t, 16>& instance_id,
                                         const FileAttributes& directory) {
  struct stat pid_namespace {};
  if (::stat("/proc/self/ns/pid", &pid_namespace) != 0)
    return make_system_error(errno, "cannot identify the PID namespace");
  return LockTableKey{.instance_id = instance_id,
                      .directory_device_number = directory.device_number,
                      .directory_inode_number = directory.identity.inode_number,
                      .directory_creation_time_ns = directory.identity.creation_time_ns,
                      .pid_namespace_id = pid_namespace.st_ino};
}

Status set_segment_permissions(int segment_id, shmid_ds& attributes) {
  if (::shmctl(segment_id, IPC_SET, &attributes) == 0) return {};
  return make_system_error(errno, "cannot give user {} and group {} access to segment {}",
                           attributes.shm_perm.uid, attributes.shm_perm.gid, segment_id);
}

}  // namespace

Result<std::vector<LockSegment>> LockSegment::list_tables(
    const std::array<std::uint8_t, 16>& instance_id, const FileAttributes& directory) {
  shm_info totals{};
  const int last_index = ::shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&totals));
  if (last_index < 0) return make_system_error(errno, "cannot list the shared memory segments");
  std::multimap<std::uint64_t, LockSegment, std::greater<>> segments_by_epoch;
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds attributes{};
    const int segment_id = ::shmctl(index, SHM_STAT, &attributes);
    const uid_t creator_id = attributes.shm_perm.cuid;
    // Any other user could have written the same key.
    if (segment_id < 0 || attributes.shm_segsz != kLockSegmentBytes ||
        (creator_id != 0 && creator_id != ::geteuid() && creator_id != directory.user_id)) {
      continue;
    }
    Result<LockSegment> segment = attach({segment_id, attributes.shm_cpid});
    if (!segment) {
      if (segment.error().system_errno == EIDRM || segment.error().system_errno == EACCES) continue;
      return Failure(segment.error());
    }
    PAGEPOOL_ASSIGN(const LockTableKey key, make_lock_table_key(instance_id, directory));
    const LockTable& table = segment->get_table();
    if (table.key == key) segments_by_epoch.emplace(table.start_epoch.load(), std::move(*segment));
  }
  std::vector<LockSegment> segments;
  for (auto& [epoch, segment] : segments_by_epoch) segments.push_back(std::move(segment));
  return segments;
}

Result<LockSegment> LockSegment::create(const std::array<std::uint8_t, 16>& instance_id,
                                        const FileAttributes& directory) {
  PAGEPOOL_ASSIGN(const LockTableKey key, make_lock_table_key(instance_id, directory));
  PAGEPOOL_ASSIGN(const AddressRange addresses, AddressRange::reserve(kLockSegmentBytes));
  PAGEPOOL_ASSIGN(const SegmentIdentity identity,
                  create_segment(addresses.get_range(), PageBacking::kSmallPages));
  PAGEPOOL_ASSIGN(LockSegment segment, attach(identity));
  segment.get_table().key = key;
  PAGEPOOL_TRY(segment.set_access(directory));
  return segment;
}

Result<LockSegment> LockSegment::attach(SegmentIdentity identity) {
  PAGEPOOL_ASSIGN(SharedSegment memory, SharedSegment::attach({identity, kLockSegmentBytes}));
  return LockSegment(std::move(memory), identity);
}

Status LockSegment::set_access(const FileAttributes& directory) const {
  shmid_ds attributes{};
  attributes.shm_perm.uid = directory.user_id;
  attributes.shm_perm.gid = directory.group_id;
  attributes.shm_perm.mode = (directory.mode & S_IRGRP) != 0 ? 0660 : 0600;
  return set_segment_permissions(identity_.id, attributes);
}

Status LockSegment::copy_access(int segment_id) const {
  shmid_ds attributes{};
  if (::shmctl(identity_.id, IPC_STAT, &attributes) != 0)
    return make_system_error(errno, "cannot read the permissions of segment {}", identity_.id);
  return set_segment_permissions(segment_id, attributes);
}

}  // namespace pagepool
