#include "platform/descriptor_guard.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <bit>
#include <cerrno>
#include <memory>

#include "platform/file_descriptor.h"

// Element i has the records of the numbers from 2^i to 2^(i+1) - 1. GCC gives an inline variable
// the binding STB_GNU_UNIQUE, so all libraries and SQLite extensions of a process share it, also
// those of other releases. Another Record or kMarkSignal needs another name.
extern "C" {
[[gnu::visibility(
    "default")]] inline constinit std::array<std::atomic<pagepool::DescriptorGuard::Record*>, 31>
    pagepool_descriptor_records{};
}

namespace pagepool {
namespace {

// The F_SETSIG value of a guarded description. The C library reserves this signal, so no
// application chooses it, and the kernel never sends it without O_ASYNC.
constexpr int kMarkSignal = 33;

DescriptorGuard::Record& get_descriptor_record(unsigned descriptor) {
  const unsigned first_descriptor = std::bit_floor(descriptor | 1);
  std::atomic<DescriptorGuard::Record*>& block =
      pagepool_descriptor_records[std::countr_zero(first_descriptor)];
  DescriptorGuard::Record* records = block.load();
  if (records == nullptr) {
    auto new_records = std::make_unique<DescriptorGuard::Record[]>(first_descriptor);
    if (block.compare_exchange_strong(records, new_records.get())) records = new_records.release();
  }
  return records[descriptor - first_descriptor];
}

// Unlike fstat(2), this never waits for a FUSE or network file system.
bool read_inode_identity(int descriptor, struct statx& status) {
  return ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0;
}

std::uint64_t get_device_id(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// A seccomp filter may refuse either call; the other one then decides.
bool matches_record(int descriptor, const DescriptorGuard::Record& record) {
  const int signal_number = ::fcntl(descriptor, F_GETSIG);
  if (signal_number < 0 ? errno == EBADF : signal_number != kMarkSignal) return false;
  struct statx status {};
  if (!read_inode_identity(descriptor, status)) return signal_number == kMarkSignal;
  return status.stx_ino == record.inode_number && get_device_id(status) == record.device_id;
}

}  // namespace

Result<DescriptorGuard> DescriptorGuard::create(int descriptor) {
  Record& record = get_descriptor_record(descriptor);
  // A previous guard of this number must be lost before the description gets the mark.
  const std::uint32_t unowned_generation = (record.generation | 1) + 1;
  record.generation = unowned_generation;
  struct statx status {};
  if (!read_inode_identity(descriptor, status) || ::fcntl(descriptor, F_SETSIG, kMarkSignal) != 0) {
    return make_system_error(errno, "cannot identify descriptor={} with statx and F_SETSIG",
                             descriptor);
  }
  record.device_id = get_device_id(status);
  record.inode_number = status.stx_ino;
  DescriptorGuard guard;
  guard.record_ = &record;
  record.generation = guard.generation_ = unowned_generation + 1;
  return guard;
}

bool DescriptorGuard::verify_descriptor(int descriptor) const {
  if (!is_lost() && !matches_record(descriptor, *record_)) end_ownership();
  return !is_lost();
}

void DescriptorGuard::verify_all_descriptors() {
  for (std::size_t block_index = 0; block_index < pagepool_descriptor_records.size();
       ++block_index) {
    Record* const records = pagepool_descriptor_records[block_index];
    const int first_descriptor = 1 << block_index;
    for (int index = 0; records != nullptr && index < first_descriptor; ++index) {
      std::uint32_t generation = records[index].generation;
      if (generation % 2 == 1 && !matches_record(first_descriptor + index, records[index])) {
        records[index].generation.compare_exchange_strong(generation, generation + 1);
      }
    }
  }
}

Status FileDescriptor::enable_guard() {
  // A process that has closed a standard stream may still print to its number.
  if (descriptor_ <= STDERR_FILENO) {
    const int new_descriptor = ::fcntl(descriptor_, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    if (new_descriptor < 0) {
      // EINVAL means that RLIMIT_NOFILE allows no higher number.
      return make_system_error(errno == EINVAL ? EMFILE : errno, "cannot duplicate descriptor={}",
                               descriptor_);
    }
    reset(new_descriptor);
  }
  PAGEPOOL_ASSIGN(guard_, DescriptorGuard::create(descriptor_));
  return {};
}

}  // namespace pagepool
