#include "platform/shared_memory.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <sstream>
#include <tuple>

#include "platform/kernel_files.h"
#include "platform/transient_segment.h"
#include "platform/unreferenced_call.h"

namespace pagepool {
namespace {

constexpr int kCollapseAttemptCount = 3;

Status advise_memory(std::span<std::byte> range, int advice, const char* operation) {
  if (::madvise(range.data(), range.size(), advice) == 0) return {};
  // MADV_POPULATE_WRITE reports an exhausted huge page pool as EFAULT.
  return make_system_error(errno == EFAULT ? ENOMEM : errno, "cannot {} {} of shared memory",
                           operation, format_size(range.size()));
}

// Works under shmem_enabled=never, provided that one small page of each huge page exists.
bool collapse_huge_pages(std::span<std::byte> range) {
  for (std::size_t offset = 0; offset < range.size(); offset += kHugePageSizeBytes) {
    if (::madvise(&range[offset], 1, MADV_POPULATE_WRITE) != 0) return false;
  }
  // To collapse a page that is mapped, the kernel would search every process that has the segment.
  ::madvise(range.data(), range.size(), MADV_DONTNEED);
  for (int attempt = 0; attempt < kCollapseAttemptCount; ++attempt) {
    if (::madvise(range.data(), range.size(), MADV_COLLAPSE) == 0) return true;
    if (errno != EAGAIN) break;
  }
  return false;
}

// shmat() cannot create an inaccessible mapping, so after mlockall(MCL_FUTURE) it would allocate
// the whole segment. While this object exists, new mappings are only locked as they are touched.
class ScopedLockOnFault {
 public:
  // Replaces the reserved page at `probe_address`.
  explicit ScopedLockOnFault(std::byte* probe_address) {
    const int pid = ::getpid();
    while (owner_pid.exchange(pid) == pid) ::usleep(1);
    // No system call returns the flags of mlockall(), but they decide whether a new page is
    // resident.
    unsigned char residency = 0;
    is_changed_ = ::mmap(probe_address, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
                         0) != MAP_FAILED &&
                  ::mincore(probe_address, 1, &residency) == 0 && (residency & 1) != 0 &&
                  ::mlockall(MCL_FUTURE | MCL_ONFAULT) == 0;
  }
  ScopedLockOnFault(const ScopedLockOnFault&) = delete;
  ScopedLockOnFault& operator=(const ScopedLockOnFault&) = delete;
  ~ScopedLockOnFault() {
    if (is_changed_) ::mlockall(MCL_FUTURE);
    owner_pid.store(0);
  }

 private:
  // A lock between threads that, unlike a mutex, is free in a child of fork().
  static inline std::atomic<int> owner_pid;
  bool is_changed_;
};

Failure make_attach_error(int system_errno, int segment_id) {
  if (system_errno == EINVAL) system_errno = EIDRM;
  if (system_errno == EAGAIN) system_errno = ENOMEM;
  return make_system_error(system_errno, "cannot attach shared memory segment {}{}", segment_id,
                           describe_attach_limits(system_errno));
}

// A larger segment would replace the mappings after `range`.
Status attach_verified_segment(SegmentIdentity segment, std::span<std::byte> range) {
  PAGEPOOL_ASSIGN(const SegmentInfo actual, query_segment(segment.id));
  if (actual.identity != segment || actual.size_bytes != range.size()) {
    return make_attach_error(EIDRM, segment.id);
  }
  if (::shmat(segment.id, range.data(), SHM_REMAP) == range.data()) return {};
  return make_attach_error(errno, segment.id);
}

Status grant_group_access(int segment_id, std::uint32_t group_id) {
  shmid_ds attributes{};
  if (::shmctl(segment_id, IPC_STAT, &attributes) == 0) {
    attributes.shm_perm.gid = group_id;
    attributes.shm_perm.mode = 0660;
    if (::shmctl(segment_id, IPC_SET, &attributes) == 0) return {};
  }
  return make_system_error(errno, "cannot give group {} access to segment {}", group_id,
                           segment_id);
}

}  // namespace

Result<SegmentIdentity> create_segment(std::span<std::byte> range, PageBacking backing,
                                       std::optional<std::uint32_t> group_id) {
  const int huge_page_flags =
      backing == PageBacking::kHugetlb ? SHM_HUGETLB | HUGETLB_FLAG_ENCODE_2MB : 0;
  PAGEPOOL_ASSIGN(
      const int segment_id,
      create_transient_segment(range.size(), SHM_NORESERVE | huge_page_flags, [&](int id) {
        return attach_segment({id, ::getpid()}, range);
      }));
  const SegmentIdentity segment{segment_id, ::getpid()};
  if (group_id) PAGEPOOL_TRY(grant_group_access(segment.id, *group_id));
  return segment;
}

Status attach_segment(SegmentIdentity segment, std::span<std::byte> range) {
  Status status;
  {
    const ScopedLockOnFault lock_on_fault(range.data());
    status = attach_verified_segment(segment, range);
  }
  // The entries of a locked range cannot be dropped, and it counts against RLIMIT_MEMLOCK.
  ::munlock(range.data(), range.size());
  if (status) status = exclude_from_copies(range);
  if (!status && !unmap_memory(range)) std::ignore = set_memory_access(range, false);
  return status;
}

Result<SegmentInfo> query_segment(int segment_id) {
  shmid_ds attributes{};
  if (::shmctl(segment_id, IPC_STAT, &attributes) != 0) return make_attach_error(errno, segment_id);
  return SegmentInfo{{segment_id, attributes.shm_cpid},
                     attributes.shm_segsz,
                     attributes.shm_perm.cuid == ::geteuid()};
}

Status lock_segment(SegmentIdentity segment) {
  if (::shmctl(segment.id, SHM_LOCK, nullptr) == 0) return {};
  return make_system_error(errno, "cannot lock shared memory segment {}", segment.id);
}

std::vector<SegmentUsage> list_segment_usage() {
  std::istringstream lines(read_optional_file("/proc/sysvipc/shm"));
  std::vector<SegmentUsage> segments;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    SegmentUsage usage{};
    std::string ignored;
    // The columns are key, shmid, perms, size, cpid, nine others, rss and swap.
    fields >> ignored >> usage.identity.id >> ignored >> ignored >> usage.identity.creator_pid;
    for (int column = 0; column < 9; ++column) fields >> ignored;
    if (fields >> usage.resident_bytes >> usage.swapped_bytes) segments.push_back(usage);
  }
  return segments;
}

SegmentUsage sum_segment_usage() {
  shm_info totals{};
  ::shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&totals));
  return {{}, totals.shm_rss * ::getpagesize(), totals.shm_swp * ::getpagesize()};
}

Result<SharedSegment> SharedSegment::create(std::uint64_t size_bytes, PageBacking backing) {
  PAGEPOOL_ASSIGN(AddressRange addresses, AddressRange::reserve(size_bytes));
  const std::span<std::byte> range = addresses.get_range();
  PAGEPOOL_ASSIGN(const SegmentIdentity segment, create_segment(range, backing));
  return SharedSegment(segment.id, std::move(addresses), range.size());
}

Result<SharedSegment> SharedSegment::attach(int segment_id) {
  PAGEPOOL_ASSIGN(const SegmentInfo segment, query_segment(segment_id));
  return attach(segment);
}

Result<SharedSegment> SharedSegment::attach(const SegmentInfo& segment) {
  PAGEPOOL_ASSIGN(AddressRange addresses, AddressRange::reserve(segment.size_bytes));
  PAGEPOOL_TRY(attach_segment(segment.identity, addresses.get_range().first(segment.size_bytes)));
  return SharedSegment(segment.identity.id, std::move(addresses), segment.size_bytes);
}

Status request_huge_pages(std::span<std::byte> range) {
  return advise_memory(range, MADV_HUGEPAGE, "request huge pages for");
}

Result<std::uint64_t> populate_memory(std::span<std::byte> range, PageBacking backing) {
  const ScopedUnreferencedCall call;
  if (backing != PageBacking::kTransparentHugePages) {
    PAGEPOOL_TRY(advise_memory(range, MADV_POPULATE_WRITE, "allocate"));
    return 0;
  }
  // Each call interrupts other CPUs, whatever its size.
  if (collapse_huge_pages(range)) return 0;
  std::uint64_t small_page_bytes = 0;
  for (std::size_t offset = 0; offset < range.size(); offset += kHugePageSizeBytes) {
    const std::span<std::byte> huge_page = range.subspan(offset, kHugePageSizeBytes);
    if (collapse_huge_pages(huge_page)) continue;
    PAGEPOOL_TRY(advise_memory(huge_page, MADV_POPULATE_WRITE, "allocate"));
    small_page_bytes += kHugePageSizeBytes;
  }
  return small_page_bytes;
}

Status release_memory(std::span<std::byte> range) {
  const ScopedUnreferencedCall call;
  return advise_memory(range, MADV_REMOVE, "release");
}

Status drop_page_table_entries(std::span<std::byte> range) {
  return advise_memory(range, MADV_DONTNEED, "unmap");
}

Status set_memory_access(std::span<std::byte> range, bool is_accessible) {
  const int protection = is_accessible ? PROT_READ | PROT_WRITE : PROT_NONE;
  if (::mprotect(range.data(), range.size(), protection) == 0) return {};
  return make_system_error(errno, "cannot change the access to {} of shared memory",
                           format_size(range.size()));
}

}  // namespace pagepool
