#pragma once

#include "server/commands/request.h"

// A client that has closed its connection may have sent newer requests on another one. Over TCP and
// TLS a close looks like a half-close, and can arrive after the request. So a request that could
// undo a change since ConnectionRecord::idle_lsn first confirms that its client still receives: by
// a lookup of a local socket, or else by sending one byte, which a closed socket answers with a
// reset. That is the last byte of an earlier reply if one is unsent, or the first of its own.
// journal/bugs/retransmitted-write-replaces-newer.md has the alternatives.
namespace pagepool {

// Checks the unconditional elements of `environment.page_writes`. `reply_type` is the first byte of
// the reply after a success, or 0 for a later write of a pipeline. Returns false while the write
// must wait.
[[nodiscard]] Result<bool> check_late_write(const Request& request, char reply_type);

// Returns the guard for a write that has passed that check.
[[nodiscard]] LateWriteGuard make_late_write_guard(const Request& request);

// Call it when the first request's write has failed with kBusy.
void record_rejected_write(const Request& request, const LateWriteGuard& guard);

// Like check_late_write(), for a volume command that is not submitted yet.
[[nodiscard]] Result<bool> check_late_volume_command(const Request& request);

// Call it after each run of a request, whose output began at `reply_offset`. It appends the byte
// that a check has requested, and later removes it from the reply. A reply of another type is
// discarded, and the connection closes. Returns the request's new status.
[[nodiscard]] CommandStatus apply_reply_probe(Request& request, CommandStatus status,
                                              std::uint32_t reply_offset);

}  // namespace pagepool
