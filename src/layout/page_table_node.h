#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/page_key.h"
#include "layout/frame.h"
#include "platform/atomic.h"

namespace pagepool {

// Where the newest published version of a page is. All-zero bits represent an unwritten page.
//
//   resident:      1 | frame index (31 bits)    | frame version (32 bits)
//   not resident:  0 | eviction stamp (12 bits) | LSN (51 bits)
class PageEntry {
 public:
  // Each higher stamp is the usage count of a page that a shrink has evicted.
  static constexpr std::uint32_t kMaxEvictionStamp =
      (1U << (63 - kLsnBitCount)) - 2 - kMaxUsageCount;

  static constexpr std::uint32_t make_shrink_stamp(std::uint8_t usage_count) {
    return kMaxEvictionStamp + 1 + std::min(usage_count, kMaxUsageCount);
  }

  PageEntry() = default;
  static PageEntry make_resident(FrameReference frame) {
    return PageEntry(kResidentBit | std::uint64_t{frame.index} << 32 | frame.version);
  }
  // An `eviction_stamp` of 0 means that the page was not evicted recently.
  static PageEntry make_stored(Lsn lsn, std::uint32_t eviction_stamp = 0) {
    return PageEntry(std::uint64_t{eviction_stamp} << kLsnBitCount | lsn);
  }

  bool operator==(const PageEntry&) const = default;

  [[nodiscard]] bool is_resident() const { return (bits_ & kResidentBit) != 0; }
  [[nodiscard]] FrameReference get_frame() const {
    return {static_cast<FrameIndex>((bits_ & ~kResidentBit) >> 32),
            static_cast<std::uint32_t>(bits_)};
  }
  [[nodiscard]] Lsn get_lsn() const { return bits_ & ((Lsn{1} << kLsnBitCount) - 1); }
  [[nodiscard]] std::uint32_t get_eviction_stamp() const { return bits_ >> kLsnBitCount; }
  [[nodiscard]] std::optional<std::uint8_t> get_shrink_usage_count() const {
    if (is_resident() || get_eviction_stamp() <= kMaxEvictionStamp) return std::nullopt;
    return get_eviction_stamp() - make_shrink_stamp(0);
  }
  [[nodiscard]] bool is_stored_at(Lsn lsn) const { return !is_resident() && get_lsn() == lsn; }

 private:
  static constexpr std::uint64_t kResidentBit = std::uint64_t{1} << 63;

  explicit PageEntry(std::uint64_t bits) : bits_(bits) {}

  std::uint64_t bits_ = 0;
};

// Index into the node array; 0 means that the node does not exist. Only a NodeUser
// adds nodes. A node that leaves its tree is reused without waiting for any process, but
// only at the same level. So a stale pointer to an entry still refers to some page's entry, and
// that entry never has a value, other than 0, that the previous page's had.
using NodeIndex = std::uint32_t;

inline constexpr int kTreeLevelCount = 3;  // Level 0 has the leaves.
inline constexpr int kLeafBitCount = 9;
inline constexpr int kBranchBitCount = 10;
inline constexpr std::uint32_t kPagesPerLeaf = 1U << kLeafBitCount;
inline constexpr std::uint32_t kRootsPerVolume = 1U << (32 - kLeafBitCount - 2 * kBranchBitCount);

struct PageTableLeaf {
  std::array<Atomic<PageEntry>, kPagesPerLeaf> entries;
  // The wal_writer stores a checksum after the entry, while the frame is still held. So a
  // checksum matches an entry that is the same before and after it and references no held frame.
  std::array<Atomic<std::uint32_t>, kPagesPerLeaf> checksums;
};

struct PageTableBranch {
  std::array<Atomic<NodeIndex>, 1U << kBranchBitCount> children;
};

union PageTableNode {
  PageTableLeaf leaf;
  PageTableBranch branch;
};

// The redo record of the two stores that move a node into or out of a tree. It has one writer.
struct NodeMove {
  // The offsets are those of an Atomic<NodeIndex>, from the start of the control segment.
  struct Stores {
    std::int64_t link_offset_bytes;
    std::int64_t cursor_offset_bytes;
    NodeIndex old_link_value;
    NodeIndex link_value;
    NodeIndex cursor_value;
  };

  Stores stores;
  Atomic<bool> is_pending;
};

// The empty nodes of one level, linked through SharedState::next_nodes. The queue starts as node 0
// and is never empty, so each field has a single writer.
struct NodeQueue {
  Atomic<NodeIndex> head;  // Written by the wal_writer; the others by the checkpointer.
  Atomic<NodeIndex> tail;
  Atomic<NodeIndex> first_node;  // The successor of node 0.
};

// Who adds nodes: recovery and then the wal_writer, and the checkpointer for the stored map.
enum class NodeUser : std::uint32_t { kWriter, kLoader };

struct alignas(8) NodeClaim {
  NodeIndex index;
  NodeUser user;
};

struct NodeUserState {
  // The user has an unused node while the first exceeds the second. Any user raises the first.
  Atomic<NodeIndex> last_claimed;
  Atomic<NodeIndex> last_linked;
  // The write that needs the node of a pending move is incomplete, so the checkpointer's fence
  // keeps that node in its tree.
  NodeMove allocation;
};

// The nodes that are in no tree: those above `last_claim`, those of `users`, and those in `queues`.
struct NodeSupply {
  // The wal_writer increments it before a node of `queues` enters a tree.
  Atomic<std::uint64_t> reuse_count;
  // It is copied to its user's `last_claimed` before it changes.
  Atomic<NodeClaim> last_claim;
  std::array<NodeUserState, 2> users;

  std::array<NodeQueue, kTreeLevelCount> queues;
  NodeMove removal;  // Written by the checkpointer.
};

}  // namespace pagepool
