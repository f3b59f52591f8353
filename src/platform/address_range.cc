#include "platform/address_range.h"

#include <sys/mman.h>

#include <cerrno>
#include <tuple>

#include "platform/memcheck.h"

namespace pagepool {
namespace {

// hugetlb mappings share page tables between processes only in aligned ranges of this size.
constexpr std::uint64_t kSharedPageTableBytes = kGiB;
constexpr int kReservationFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// After mlockall(MCL_FUTURE), even a reservation counts against RLIMIT_MEMLOCK.
Status finish_reservation(std::span<std::byte> range) {
  ::munlock(range.data(), range.size());
  return exclude_from_copies(range);
}

Failure make_reservation_error(std::uint64_t size_bytes) {
  // The cause is always a limit, which the kernel also reports as EAGAIN and Valgrind as EINVAL.
  return make_system_error(ENOMEM,
                           "cannot reserve {} of addresses (limits: ulimit -v, vm.max_map_count, "
                           "and ulimit -l after mlockall)",
                           format_size(size_bytes));
}

}  // namespace

Result<AddressRange> AddressRange::reserve(std::uint64_t size_bytes) {
  size_bytes = round_up(size_bytes, kHugePageSizeBytes);
  const std::uint64_t alignment_bytes =
      size_bytes >= kSharedPageTableBytes ? kSharedPageTableBytes : kHugePageSizeBytes;
  auto* reservation = static_cast<std::byte*>(
      ::mmap(nullptr, size_bytes + alignment_bytes, PROT_NONE, kReservationFlags, -1, 0));
  if (reservation == MAP_FAILED) return make_reservation_error(size_bytes);
  const auto address = reinterpret_cast<std::uintptr_t>(reservation);
  const std::size_t padding_bytes = round_up(address, alignment_bytes) - address;
  if (padding_bytes != 0) ::munmap(reservation, padding_bytes);
  ::munmap(reservation + padding_bytes + size_bytes, alignment_bytes - padding_bytes);
  AddressRange addresses({reservation + padding_bytes, size_bytes});
  PAGEPOOL_TRY(finish_reservation(addresses.range_));
  return addresses;
}

Result<AddressRange> AddressRange::reserve_between(std::uint64_t min_bytes,
                                                   std::uint64_t max_bytes) {
  if (Result<AddressRange> addresses = reserve(max_bytes)) return addresses;
  std::uint64_t spare_bytes = (max_bytes - min_bytes) / 2;
  while (spare_bytes >= kHugePageSizeBytes && !reserve(min_bytes + spare_bytes)) spare_bytes /= 2;
  return reserve(min_bytes + round_down(spare_bytes / 4, kHugePageSizeBytes));
}

AddressRange AddressRange::adopt_range(std::span<std::byte> range) { return AddressRange(range); }

AddressRange::~AddressRange() {
  if (range_.empty()) return;
  restore_memcheck(range_);
  ::munmap(range_.data(), range_.size());
}

Status unmap_memory(std::span<std::byte> range) {
  if (::mmap(range.data(), range.size(), PROT_NONE, kReservationFlags | MAP_FIXED, -1, 0) ==
      MAP_FAILED) {
    return make_reservation_error(range.size());
  }
  // The mappings are gone, which the caller must learn even if a child inherits the reservation.
  std::ignore = finish_reservation(range);
  return {};
}

Status exclude_from_copies(std::span<std::byte> range) {
  if (::madvise(range.data(), range.size(), MADV_DONTFORK) == 0 &&
      ::madvise(range.data(), range.size(), MADV_DONTDUMP) == 0) {
    return {};
  }
  return make_system_error(errno, "cannot exclude {} of shared memory from fork and core dumps",
                           format_size(range.size()));
}

}  // namespace pagepool
