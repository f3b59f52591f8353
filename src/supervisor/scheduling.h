#pragma once

namespace pagepool {

// Scheduling hints for the calling thread. They need no privilege, and a failure is ignored.

// Lets the services and the supervisor run ahead of many busy workers.
void lower_worker_priority();

// Makes the thread preempt others when it wakes. Linux honors it from version 6.12.
void request_short_time_slice();

}  // namespace pagepool
