#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "layout/instance_config.h"
#include "storage/encoded_batch.h"
#include "storage/term_history.h"

// The messages between two replicators. Each is a MessageHeader, a fixed part and an array.
// journal/decisions/log-streaming.md describes their order.
namespace pagepool {

// Increment it after any change to this file that an earlier release would misread. PeerHello keeps
// it as its first field.
inline constexpr std::uint32_t kPeerProtocolVersion = 1;
inline constexpr std::uint32_t kMajorityProtocolVersion = 2;
inline constexpr std::size_t kMaxPeerMessageBytes =
    (kMaxBatchPageCount + 1) * std::size_t{kMaxPageSizeBytes};

enum class PeerMessageType : std::uint32_t {
  kHello = 1,       // PeerHello. The first message of the side that connects.
  kControl,         // The bytes of a ControlMessage.
  kControlReceipt,  // Empty.
  kPosition,        // MemberPosition, then a PositionDetails.
  kFetch,           // Lsn: send the batches from there on.
  kResume,          // TermList: the member's log is a prefix of the primary's.
  kReset,           // ResetOrder, then one VolumeRecord per volume index.
  kSkipRequest,     // Lsn: a reset needs at least that one.
  kBatch,           // A packed batch header, then the images.
  kProgress,        // ProgressReport.
  kSynchronized,    // Empty; see DataPath::is_synchronized().
  kCompare,         // PageRange, then one WireVersion per page, or none if all are unwritten.
  kCopiedPage,      // WirePage, then its image unless it is unwritten or damaged.
  kCompared,        // Lsn: the batches below it supersede the differences that were not sent.
  kHotPageRequest,  // FrameIndex: the first one to report.
  kHotPages,        // FrameIndex of the next request or 0, then one WireHotPage per resident page.
  kRepairRequest,   // PageKey of a page that the sender cannot read.
  kRepairPage,      // As kCopiedPage.
  kPassword,  // The sender's own, on a control connection that it has opened with another one.
  kPreallocationRequest,  // PreallocationRequest.
  kPreallocationReply,    // PreallocationReply, then the error message if it has failed.

  // Only with majority commits. kPosition then ends with a MemberStanding, and kReset has a
  // LoggedGroupRecord before its volumes: the newest one below ResetOrder::first_lsn.
  kTruncate,  // Lsn: discard the uncommitted batches from there on, and send kPosition again.
  kCommit,    // Lsn: the batches below it are committed.
};

struct MessageHeader {
  PeerMessageType type;
  std::uint32_t size_bytes;  // Of what follows.
};

struct PeerHello {
  std::uint32_t protocol_version = kPeerProtocolVersion;
  std::uint32_t page_size_bytes = 0;
  std::uint64_t log_block_count = 0;
  std::uint64_t term = 0;  // The sender's as a primary, or 0 for a connection of the ControlLink.
  FixedString<255> group_name;
  FixedString<511> sender;
};

struct MemberPosition {
  Lsn end_lsn = 0;
  TermHistory history;
};

struct PositionDetails {
  std::uint64_t features = 1;  // Release 0.5.0 preallocates only on a member that sets bit 0.
  // The volume record at the end of the member's log, if it has failed to apply it.
  VolumeId failed_volume_id = 0;
  std::uint32_t failed_page_count = 0;
  std::uint64_t failed_total_page_count = 0;  // Of all volumes after that record.
};

struct MemberStanding {
  DirectoryId directory_id{};
  Lsn committed_lsn = 0;
  std::uint64_t last_term = 0;  // Of its last batch, by the commit record.
};

struct ResetOrder {
  Lsn first_lsn = 0;
  TermList terms;
};

struct ProgressReport {
  bool operator==(const ProgressReport&) const = default;

  Lsn durable_lsn = 0;
  std::uint64_t is_copying = 0;
};

struct PreallocationReply {
  std::uint64_t number = 0;
  std::uint64_t is_disk_full = 0;
};

inline constexpr std::uint32_t kMaxComparedPageCount = 4096;

struct PageRange {
  PageKey first_key;
  std::uint64_t page_count;
  Lsn end_lsn;  // Only the versions below it are compared.
};

struct WireVersion {
  WireVersion() = default;
  explicit WireVersion(PageVersion version) : lsn(version.lsn), checksum(version.checksum) {}
  [[nodiscard]] PageVersion get_version() const { return {lsn, checksum}; }

  Lsn lsn = kUnwrittenLsn;
  std::uint32_t checksum = 0;
  std::uint32_t unused = 0;
};

struct WirePage {
  PageKey key;
  WireVersion version;
};

struct WireHotPage {
  VolumeId volume_id;
  std::uint32_t page_number;
  std::uint32_t rank;  // Its usage count, plus 1 unless it is on probation.
};

struct PeerMessage {
  PeerMessageType type;
  std::span<const std::byte> payload;
};

// A whole message, which several connections can share.
using EncodedMessage = std::shared_ptr<const std::vector<std::byte>>;

[[nodiscard]] EncodedMessage encode_message(PeerMessageType type,
                                            std::span<const std::byte> fixed_part = {},
                                            std::span<const std::byte> array = {});

[[nodiscard]] Failure make_message_error(const PeerMessage& message);

// Removes the fixed part from the start of `message`.
template <DiskRecord T>
Result<T> take_fixed_part(PeerMessage& message) {
  if (message.payload.size() < sizeof(T)) return make_message_error(message);
  return load_record<T>(std::exchange(message.payload, message.payload.subspan(sizeof(T))));
}

template <DiskRecord T>
Result<std::vector<T>> decode_array(const PeerMessage& message) {
  if (message.payload.size() % sizeof(T) != 0) return make_message_error(message);
  std::vector<T> elements(message.payload.size() / sizeof(T));
  std::ranges::copy(message.payload, std::as_writable_bytes(std::span(elements)).begin());
  return elements;
}

// Fails unless it is from a compatible member of the same group as `own`.
Result<PeerHello> decode_hello_message(PeerMessage message, const PeerHello& own);

// `images` has one element for each of header.pages. Calls `report_progress` after copying each.
[[nodiscard]] EncodedMessage encode_batch_message(
    const BatchHeader& header, std::span<const std::span<const std::byte>> images,
    const std::function<void()>& report_progress = [] {});
[[nodiscard]] EncodedMessage encode_batch_message(const EncodedBatch& batch);
// Checks the batch's size and position in the ring, but not the checksums of its images.
Result<EncodedBatch> decode_batch_message(const PeerMessage& message, const InstanceConfig& config);

struct StreamedPage {
  PageKey key;
  PageVersion version;
  std::span<const std::byte> image;
};

[[nodiscard]] EncodedMessage encode_page_message(PeerMessageType type, const StreamedPage& page);
Result<StreamedPage> decode_page_message(PeerMessage message, std::uint32_t page_size_bytes);

}  // namespace pagepool
