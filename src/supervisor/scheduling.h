#pragma once

namespace pagepool {

// Scheduling hints for the calling thread. A failure is ignored.

// Lets the services and the supervisor run ahead of many busy workers.
void lower_worker_priority();

// Lets the wal_writer run ahead of the clients that it wakes. It needs CAP_SYS_NICE or RLIMIT_NICE.
void raise_wal_writer_priority();

// Makes the thread preempt others when it wakes. Linux honors it from version 6.12.
void request_short_time_slice();

}  // namespace pagepool
