#include "platform/transient_segment.h"

#include <sys/shm.h>
#include <unistd.h>

#include <cerrno>

#include "base/units.h"

// Until it is marked for removal, every segment of a user has the same key. A creator that finds
// the key taken marks that segment. If its creator is alive, that one has either attached it, and
// needs just that, or gets EIDRM and repeats. So a stopped process delays others by 2 ms once, and
// no pid is compared across namespaces.

namespace pagepool {
namespace {

// Returns false if the key belongs to another user, who can keep it for ever.
bool release_creation_key(key_t key) {
  const int segment_id = ::shmget(key, 0, 0);
  if (segment_id < 0) return errno == ENOENT;
  shmid_ds attributes{};
  if (::shmctl(segment_id, IPC_STAT, &attributes) == 0) {
    if (attributes.shm_perm.cuid != ::geteuid()) return false;
    if (::shmctl(segment_id, IPC_RMID, nullptr) == 0) return true;
  }
  return errno == EINVAL || errno == EIDRM;
}

int create_keyed_segment(std::size_t size_bytes, int flags) {
  constexpr uid_t kKeyBase = 0x70674c00;
  auto key = static_cast<key_t>(kKeyBase + ::geteuid());
  // A running creator needs about 20 us. Without these waits, creators would keep removing each
  // other's segments.
  constexpr int kWaitCount = 20;
  for (int attempt_count = 1;; ++attempt_count) {
    const int segment_id = ::shmget(key, size_bytes, IPC_CREAT | IPC_EXCL | flags | 0600);
    if (segment_id >= 0 || errno != EEXIST) return segment_id;
    if (attempt_count % kWaitCount != 0) {
      ::usleep(50);
    } else if (!release_creation_key(key)) {
      key = IPC_PRIVATE;
    }
  }
}

}  // namespace

Result<int> create_transient_segment(std::size_t size_bytes, int shmget_flags,
                                     const std::function<Status(int segment_id)>& attach) {
  while (true) {
    const int segment_id = create_keyed_segment(size_bytes, shmget_flags);
    if (segment_id < 0) {
      return make_system_error(
          errno,
          "cannot create a shared memory segment of {} (limits: kernel.shmmax, "
          "kernel.shmall, kernel.shmmni, CommitLimit)",
          format_size(size_bytes));
    }
    const Status status = attach(segment_id);
    if (!status && status.error().system_errno == EIDRM) continue;
    ::shmctl(segment_id, IPC_RMID, nullptr);
    PAGEPOOL_TRY(status);
    return segment_id;
  }
}

}  // namespace pagepool
