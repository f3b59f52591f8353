#include "supervisor/scheduling.h"

// This header conflicts with <sched.h>, which most C++ headers include.
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pagepool {
namespace {

constexpr int kWorkerNiceIncrement = 5;
// A higher priority starves the clients that share its CPU; see
// journal/decisions/log-round-trips.md.
constexpr int kWalWriterNiceIncrement = -5;
constexpr int kShortTimeSliceNanoseconds = 300'000;

}  // namespace

void lower_worker_priority() {
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kWorkerNiceIncrement);
}

void raise_wal_writer_priority() {
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kWalWriterNiceIncrement);
}

void request_short_time_slice() {
  sched_attr attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.sched_runtime = kShortTimeSliceNanoseconds;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace pagepool
