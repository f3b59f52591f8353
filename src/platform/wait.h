#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"
#include "base/units.h"
#include "platform/atomic.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// Sleeps while `word` equals `expected_value`, for at most `timeout`. May return early.
void wait_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout);

// The same without sleeping, for a wait that is shorter than a wake-up. Returns false on a timeout.
bool spin_on_futex(const Atomic<std::uint32_t>& word, std::uint32_t expected_value,
                   Duration timeout);

// Wakes every process that waits on `word`.
void wake_futex(const Atomic<std::uint32_t>& word);

// Sleeps until one of at most 32 `descriptors` is readable, for at most `timeout`, and returns a
// mask with bit i set if descriptors[i] is. Negative descriptors are ignored. May return early.
std::uint32_t wait_until_readable(std::span<const int> descriptors, Duration timeout);

// A wake descriptor is a non-blocking eventfd or pipe. Only a pipe can be opened by a process that
// neither inherited nor received it.
Result<FileDescriptor> create_wake_event();
Result<FileDescriptor> create_wake_pipe();  // One descriptor, open for reading and writing.
Result<FileDescriptor> open_wake_pipe(int owner_pid, int owner_descriptor);

// Makes a wake descriptor readable, and produces a new edge for EPOLLET.
void signal_wake_descriptor(int descriptor);

// Consumes the pending signals. A pipe holds at least 512 and drops those that do not fit.
void drain_wake_descriptor(int descriptor);

// Sends SIGCHLD to the parent, which makes the supervisor run an iteration of its event loop.
void wake_parent_process();

}  // namespace pagepool
