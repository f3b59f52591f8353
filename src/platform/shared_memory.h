#pragma once

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "platform/address_range.h"

// A segment is System V shared memory. It occupies no memory until it is touched, and disappears
// with its last attachment. Only under vm.overcommit_memory=2 does its whole size count against the
// commit limit. An attachment is excluded from core dumps, and a child of fork() does not inherit
// it.

namespace pagepool {

enum class PageBacking : std::uint8_t { kSmallPages, kTransparentHugePages, kHugetlb };

// The kernel reuses ids, so the creator is part of a segment's name. All zeros name no segment.
struct alignas(8) SegmentIdentity {
  bool operator==(const SegmentIdentity&) const = default;

  std::int32_t id;
  std::int32_t creator_pid;
};

struct SegmentInfo {
  SegmentIdentity identity;
  std::uint64_t size_bytes;
  bool is_created_by_user = true;  // By the effective user of this process.
};

struct SegmentUsage {
  bool operator==(const SegmentUsage&) const = default;
  [[nodiscard]] std::uint64_t get_allocated_bytes() const { return resident_bytes + swapped_bytes; }

  SegmentIdentity identity;
  std::uint64_t resident_bytes;
  std::uint64_t swapped_bytes;
};

// Creates a segment as large as `range`, which is part of an AddressRange, and attaches it there,
// readable and writable. The members of `group_id` may attach it too.
Result<SegmentIdentity> create_segment(std::span<std::byte> range, PageBacking backing,
                                       std::optional<std::uint32_t> group_id = std::nullopt);

// Attaches a segment as large as `range`, which is part of an AddressRange, readable and writable.
// It allocates none of its memory, even after mlockall(MCL_FUTURE). If the segment no longer
// exists, the error's errno is EIDRM.
Status attach_segment(SegmentIdentity segment, std::span<std::byte> range);

// Returns a remark, with a leading space, on what causes that errno in attach_segment(); or "".
[[nodiscard]] constexpr const char* describe_attach_limits(int system_errno) {
  if (system_errno == EACCES) return " (only the server's user and --socket-group may)";
  return system_errno == ENOMEM
             ? " (limits: ulimit -v, vm.max_map_count, and ulimit -l after mlockall)"
             : "";
}

// Fails with the errno EIDRM if no segment has that id.
Result<SegmentInfo> query_segment(int segment_id);

// Keeps the segment out of swap for as long as it exists, without allocating it. Its whole size
// counts against RLIMIT_MEMLOCK, together with the user's other locked segments.
Status lock_segment(SegmentIdentity segment);

// Returns every segment of this IPC namespace.
[[nodiscard]] std::vector<SegmentUsage> list_segment_usage();
// Returns their sum, without an identity.
[[nodiscard]] SegmentUsage sum_segment_usage();

// One segment, attached at addresses of its own.
class SharedSegment {
 public:
  static Result<SharedSegment> create(std::uint64_t size_bytes, PageBacking backing);
  static Result<SharedSegment> attach(int segment_id);
  static Result<SharedSegment> attach(const SegmentInfo& segment);

  // Makes the destructor leave the address range alone.
  void abandon() { addresses_.abandon(); }

  [[nodiscard]] int get_id() const { return id_; }
  [[nodiscard]] std::span<std::byte> get_range() const { return range_; }

 private:
  SharedSegment(int id, AddressRange addresses, std::uint64_t size_bytes)
      : id_(id),
        addresses_(std::move(addresses)),
        range_(addresses_.get_range().first(size_bytes)) {}

  int id_;
  AddressRange addresses_;
  std::span<std::byte> range_;
};

// Lets populate_memory() allocate transparent huge pages directly if shmem_enabled is advise.
Status request_huge_pages(std::span<std::byte> range);

// Allocates the memory behind an accessible `range`, and keeps its contents. Returns how many
// bytes of it did not get the huge pages that `backing` asks for.
Result<std::uint64_t> populate_memory(std::span<std::byte> range, PageBacking backing);

// Returns the memory behind `range` to the kernel, for every process. It then reads as zeros.
// The range need not be accessible.
Status release_memory(std::span<std::byte> range);

// Drops this process's page table entries for `range`, and keeps its contents.
Status drop_page_table_entries(std::span<std::byte> range);

// Makes `range` readable and writable, or inaccessible, in this process.
Status set_memory_access(std::span<std::byte> range, bool is_accessible);

}  // namespace pagepool
