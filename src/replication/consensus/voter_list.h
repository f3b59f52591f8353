#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/group_record.h"
#include "replication/data_path.h"

// The voters of a GroupRecord. An id occurs once, but an address can have an old and a new id.
namespace pagepool::consensus {

struct Voter {
  bool operator==(const Voter&) const = default;

  DirectoryId id{};
  MemberAddress address;
};

using VoterList = std::vector<Voter>;

// A primary adds voters up to this number, and one more only to replace another.
inline constexpr std::size_t kTargetVoterCount = 3;

[[nodiscard]] VoterList list_voters(const GroupRecord& record);
// Gives `record` a new list.
void set_voters(GroupRecord& record, const VoterList& voters, const MemberListId& list_id);
[[nodiscard]] bool is_voter(const GroupRecord& record, const DirectoryId& id);
// Whether the list may serve with fewer than --min-copies voters, because `promote --force` has
// made it or a shorter predecessor. Its id then begins with the forced term.
[[nodiscard]] bool is_forced_list(const GroupRecord& record);
[[nodiscard]] std::string describe_voters(const VoterList& voters);
[[nodiscard]] std::string format_id(const DirectoryId& id);

[[nodiscard]] constexpr std::size_t get_majority_size(std::size_t voter_count) {
  return voter_count / 2 + 1;
}

template <typename Predicate>
[[nodiscard]] bool has_majority(const VoterList& voters, Predicate predicate) {
  return static_cast<std::size_t>(std::ranges::count_if(voters, predicate)) >=
         get_majority_size(voters.size());
}

// Returns the highest value that `count` of `values` have reached. It reorders them.
template <typename T>
[[nodiscard]] T find_quorum_value(std::span<T> values, std::size_t count) {
  std::ranges::sort(values, std::greater());
  return values[count - 1];
}

}  // namespace pagepool::consensus
