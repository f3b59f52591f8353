#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <type_traits>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "base/store_root.h"

// What a member of a group with majority commits stores. See spec/store-format.md.
namespace pagepool {

// With this many, a group record fits a batch of one block, and two fit a commit record.
inline constexpr std::size_t kMaxListedMemberCount = 6;

using MemberListId = std::array<std::uint8_t, 16>;

struct ListedMember {
  bool operator==(const ListedMember&) const = default;

  DirectoryId directory_id{};
  std::uint64_t is_voter = 0;
  FixedString<263> address;
};

// The first batch of each term has one, and so has each change of the member list.
struct GroupRecord {
  bool operator==(const GroupRecord&) const = default;
  [[nodiscard]] std::span<const ListedMember> get_members() const {
    return std::span(members).first(member_count);
  }

  DirectoryId primary_id{};
  std::uint64_t lock_epoch = 0;
  std::uint64_t forced_term = 0;  // Of the last `promote --force`, or 0.
  MemberListId list_id{};
  Lsn list_lsn = 0;  // Of the record that introduced the list, or 0 if this one does.
  std::uint64_t member_count = 0;
  std::array<ListedMember, kMaxListedMemberCount> members{};
};
static_assert(sizeof(GroupRecord) == 1792 && std::has_unique_object_representations_v<GroupRecord>);

// Each batch has the term of the newest group record up to it. All zeros if there is none.
struct LoggedGroupRecord {
  bool operator==(const LoggedGroupRecord&) const = default;

  GroupRecord record;
  std::uint64_t term = 0;
  Lsn lsn = 0;
};

// Orders the logs of a group's members.
struct MemberRank {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  auto operator<=>(const MemberRank&) const = default;

  std::uint64_t term = 0;  // Of the last batch.
  Lsn end_lsn = 0;
};

// The end of a prefix of a member's log.
struct LogEnd {
  bool operator==(const LogEnd&) const = default;
  [[nodiscard]] MemberRank get_rank() const { return {group.term, lsn}; }

  Lsn lsn = 0;
  LoggedGroupRecord group;  // The newest one below `lsn`.
};

// The part of a member's durable state that does not follow from its log.
struct VoterState {
  bool operator==(const VoterState&) const = default;

  DirectoryId directory_id{};
  std::uint64_t term = 0;
  DirectoryId voted_id{};        // Got this member's vote in `term`, or zeros.
  std::uint64_t is_copying = 0;  // 1 while a copy from the primary is incomplete.
};

// The state in a member's commit record and in its witness.
struct MemberRecord {
  bool operator==(const MemberRecord&) const = default;

  VoterState voter;
  // The end of what the member has confirmed. It can rank above the log, which is then incomplete.
  LogEnd confirmed;
  LogEnd committed;  // Within the log. It trails the group's commits by up to about 100 ms.
};

// Returns the lock epoch of a `term` that `primary_id` begins after the `newest` record of its log.
[[nodiscard]] inline std::uint64_t choose_lock_epoch(const GroupRecord& newest,
                                                     const DirectoryId& primary_id,
                                                     std::uint64_t term) {
  return newest.primary_id == primary_id ? newest.lock_epoch : term;
}

}  // namespace pagepool
