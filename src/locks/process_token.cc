#include "locks/process_token.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

#include <cerrno>

#include "platform/transient_segment.h"

namespace pagepool {
namespace {

// Fails with the errno EIDRM if the segment cannot become this process's token.
Status attach_token_segment(int segment_id) {
  void* const address = ::shmat(segment_id, nullptr, SHM_RDONLY);
  if (address == MAP_FAILED) {
    return make_system_error(errno == EINVAL ? EIDRM : errno,
                             "cannot attach the segment that identifies this process");
  }
  shmid_ds attributes{};
  int system_errno = 0;
  if (::madvise(address, 1, MADV_DONTFORK) != 0 ||
      ::shmctl(segment_id, IPC_STAT, &attributes) != 0) {
    system_errno = errno;
  } else if (attributes.shm_nattch != 1) {
    system_errno = EIDRM;  // Another thread has forked since shmat().
  }
  if (system_errno == 0) return {};
  ::shmctl(segment_id, IPC_RMID, nullptr);
  ::shmdt(address);
  return make_system_error(system_errno, "cannot make segment {} private to this process",
                           segment_id);
}

}  // namespace

Result<ProcessToken> create_process_token() {
  PAGEPOOL_ASSIGN(const int segment_id,
                  create_transient_segment(/*size_bytes=*/1, SHM_NORESERVE, attach_token_segment));
  return ProcessToken{.segment_id = segment_id, .pid = static_cast<std::uint32_t>(::getpid())};
}

// SHM_STAT_ANY needs no permission. It ignores the sequence number in the id, and returns the whole
// id of the segment that has that index now.
bool is_process_alive(ProcessToken token) {
  shmid_ds attributes{};
  const int segment_id = ::shmctl(token.segment_id, SHM_STAT_ANY, &attributes);
  if (segment_id < 0) return errno != EINVAL && errno != EIDRM;
  return segment_id == token.segment_id && attributes.shm_cpid == static_cast<int>(token.pid);
}

}  // namespace pagepool
