#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/result.h"
#include "layout/fingerprint.h"
#include "layout/shared_state.h"

// A library handle connects to a Unix socket of the server and sends an AttachRequest. The
// supervisor answers each request with one AttachReply in one sendmsg(2), and closes the socket
// after a failed attach.
//
// The first request reserves a slot for the process that called connect(2), and a channel whose
// owner is that slot. The channel has no pending request, and its counts are arbitrary. The handle
// keeps the socket open at least until it has joined: closing it earlier cancels the reservation.
// After the join only the slot's liveness lock counts. A later request on the same socket gets the
// same reply. If a request asks for the wake pipe, that is the reply's only descriptor.

namespace pagepool {

// No RESP request starts with the first byte.
inline constexpr std::array<char, 8> kAttachMagic = {'\xff', 'A', 'T', 'T', 'A', 'C', 'H', '\n'};

// Both messages keep their sizes and offsets in every layout.
struct AttachRequest {
  std::array<char, 8> magic = kAttachMagic;
  std::uint32_t layout_fingerprint = get_layout_fingerprint();
  std::uint16_t needs_wake_pipe = 0;  // 0 or 1.
  // In the first request, 1 makes the supervisor set ControlHeader::lock_table before it replies.
  std::uint16_t needs_lock_table = 0;
};

struct AttachReply {
  // kOk, kUnsupportedVersion, kPermissionDenied (another PID or IPC namespace),
  // kResourceExhausted (slots, channels or descriptors) or kProtocol.
  ErrorCode code = ErrorCode::kOk;
  FixedString<254> error_text;
  std::int32_t control_segment_id = -1;
  SlotIndex slot_index = 0;
  ChannelIndex channel_index = 0;
};

static_assert(sizeof(AttachRequest) == 16 && sizeof(AttachReply) == 268);

// In every layout, a kUnsupportedVersion reply can have a descriptor of the server's libpagepool.
// The descriptors of a kOk reply start with the wake events of the services, by ServiceId.
inline constexpr std::size_t kLogDescriptorIndex = kServiceCount;
inline constexpr std::size_t kVolumeDirectoryDescriptorIndex = kServiceCount + 1;
inline constexpr std::size_t kSpareDescriptorIndex = kServiceCount + 2;
// The files of the growing tables, by GrowingTable. The library closes them once they are mapped.
inline constexpr std::size_t kFirstTableDescriptorIndex = kServiceCount + 3;
inline constexpr std::size_t kAttachDescriptorCount =
    kFirstTableDescriptorIndex + kGrowingTableCount;
// One more descriptor follows if the supervisor may not signal the process, as for another user: a
// pipe on which the library calls F_SETOWN, and which it then closes. The kernel sends that pipe's
// signal with the credentials of that call, so the supervisor can kill this process and no other.

}  // namespace pagepool
