#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/fixed_string.h"
#include "base/group_record.h"
#include "layout/single_writer.h"
#include "platform/clock.h"

namespace pagepool {

inline constexpr std::size_t kMaxMemberCount = 3;
inline constexpr std::size_t kMaxMemberAddressLength = 262;
inline constexpr std::size_t kMaxGroupNameLength = 127;

using MemberAddressText = FixedString<kMaxMemberAddressLength>;
using GroupMessageText = FixedString<1023>;

struct GroupMember {
  bool operator==(const GroupMember&) const = default;

  MemberAddressText address;
  bool is_in_sync = false;
};

// The value of a group's etcd key. It is also part of a disk record.
struct GroupConfiguration {
  bool operator==(const GroupConfiguration&) const = default;
  [[nodiscard]] std::span<const GroupMember> get_members() const {
    return std::span(members).first(member_count);
  }
  [[nodiscard]] std::string_view get_primary() const {
    return members[primary_index].address.get_text();
  }

  std::uint64_t group_id = 0;
  std::uint64_t number = 0;  // Each change increases it. 0 without a configuration.
  std::uint64_t term = 0;
  std::uint64_t term_start_number = 0;  // The number with which the term was claimed.
  std::uint64_t claim_id = 0;           // Random. 0 before the first claim.
  std::uint64_t log_size_bytes = 0;     // These two are the same in all members.
  std::uint32_t page_size_bytes = 0;
  std::uint16_t member_count = 0;
  std::uint8_t primary_index = 0;
  // Set by `promote --force`, until --min-copies members are in sync again.
  bool is_forced = false;
  std::array<GroupMember, kMaxMemberCount> members;
};

// What a replacement of the replicator must know. It is stored before anything that depends on it
// is sent, and ends with the instance.
struct MembershipRecord {
  bool operator==(const MembershipRecord&) const = default;

  GroupConfiguration configuration;  // The newest that the member knows.
  GroupConfiguration proposal;       // A compare-and-swap that may still apply.
  GroupConfiguration confirmed;      // A primary's newest that all in-sync members have saved.
  std::uint64_t claim_id = 0;        // The member is the primary while the configuration has it.
  BootTime claim_time;               // When it last proposed a claim.
  std::uint64_t resigned_term = 0;
  bool has_read_store = false;
  bool is_trusted = false;  // It has every committed batch, and has seen each change since.
  bool has_suspended_trust = false;  // It has only missed a change; see TrustedStarts.
};

// One process of etcd. An unknown field is 0.
struct StoreServer {
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  std::uint64_t start_unix_time_ms = 0;
  // Its Raft index minus its revision. Only the restore of a snapshot, which keeps the revision and
  // begins a new log, lowers that, and makes it negative.
  std::optional<std::int64_t> raft_index_offset{};
};

// What a member has observed of etcd since its instance started.
struct StoreHistory {
  StoreServer server;                         // The last one that answered.
  std::optional<BootTime> server_start_time;  // It did not start later.
  // It may belong to a copy of the cluster, because no change of the key has arrived through it.
  bool has_unverified_server = false;
  std::optional<BootTime> rewrite_time;  // The key may have returned to an older value until then.
  std::optional<BootTime> snapshot_restore_time;  // When a server last showed such a restore.
};

// What a replacement of the replicator must know under majority commits. It is stored before
// anything that depends on it is sent, and ends with the instance.
struct ConsensusRecord {
  bool operator==(const ConsensusRecord&) const = default;

  std::uint64_t primary_term = 0;   // 0 unless the member is the primary of that term.
  GroupRecord record;               // The newest that this primary has decided to append.
  bool needs_new_versions = false;  // The term is forced, and the log may lack acknowledged writes.
  bool is_admitted = false;
};

enum class GroupRole : std::uint8_t { kCatchingUp, kStandby, kPrimary };

struct MemberStatus {
  GroupMember member;
  bool is_reachable = false;
  std::uint64_t durable_lsn = 0;  // Only a primary knows these two.
  std::uint64_t copied_page_count = 0;
};

// For the status and for Sentinel clients. No answer to a page request depends on it.
struct GroupStatus {
  [[nodiscard]] std::span<const MemberStatus> get_members() const {
    return std::span(members).first(member_count);
  }

  bool is_standby = false;
  bool is_store_available = false;
  bool is_restart_acknowledged = false;  // Each reachable member knows of `pagepool restart`.
  std::uint64_t term = 0;
  MemberAddressText primary_address;
  BootTime primary_deadline;  // Until then, that member is taken to serve.
  // The local log has every write that the group acknowledged before this time. 0 if unknown.
  BootTime confirmation_time;
  std::uint32_t member_count = 0;
  std::array<MemberStatus, kMaxMemberCount + 1> members;  // Also one that is joining.
  GroupMessageText waiting_for;  // Empty while the member serves or follows a serving primary.
};

// The outcome of `promote`. A success has text only if it was forced.
struct PromotionNotice {
  bool is_refusal = false;
  GroupMessageText text;
};

// How long the standbys leave the next term to a primary that has announced `pagepool restart`.
inline constexpr Duration kPrimaryRestartTimeout = std::chrono::seconds(3);

// Unused without InstanceConfig::is_group_member. Only the replicator writes it, unless noted.
struct GroupState {
  // Returns whether the member has been the only serving primary since `serving_term` was loaded as
  // `term`. Call it after reading what an answer depends on.
  [[nodiscard]] bool holds_lease(std::uint64_t term) const {
    if (term == 0) return false;
    const BootTime now = get_boot_time();
    return now < lease_deadline.load_after_copy() && serving_term.load() == term &&
           discarded_term.load() != term;
  }
  [[nodiscard]] bool is_serving_term_discarded() const {
    const std::uint64_t term = serving_term.load();
    return term != 0 && discarded_term.load() == term;
  }

  // 0 unless the member is a primary that has every committed batch. It is set after the term's
  // first deadline, and cleared before an uncommitted page can appear.
  alignas(64) Atomic<std::uint64_t> serving_term;
  // No other member serves before this time. Without a term, it is when the last lease ended.
  Atomic<BootTime> lease_deadline;
  // The wal_writer stores the term before it discards deferred pages. The group can still commit
  // those, so the term must not serve their older versions, and the replicator resigns it.
  Atomic<std::uint64_t, Owner::kWalWriter> discarded_term;

  // Written by the supervisor before any other process starts.
  alignas(64) FixedString<kMaxGroupNameLength> name;
  MemberAddressText own_address;
  std::uint32_t min_copy_count;
  bool has_host_witness;  // The next start checks the disk against one.
  // Requests wait until then for the end of `pagepool restart`, of this primary or of a standby
  // whose lease it needs. The replicator clears it once any member serves.
  Atomic<BootTime> resumption_deadline;

  // A worker requests a promotion by raising one of these; the replicator clears both.
  Atomic<BootTime> promotion_deadline;
  Atomic<BootTime> forced_promotion_deadline;
  PublishedValue<PromotionNotice> promotion_notice;

  Atomic<std::uint64_t> start_id;  // Random. The instance's first replicator chooses it.
  PublishedValue<MembershipRecord> record;
  PublishedValue<StoreHistory> store_history;
  PublishedValue<ConsensusRecord> consensus;
  PublishedValue<GroupStatus> status;
};

}  // namespace pagepool
