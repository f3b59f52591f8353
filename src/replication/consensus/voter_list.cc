#include "replication/consensus/voter_list.h"

#include <fmt/format.h>

#include <array>
#include <bit>

#include "base/check.h"

namespace pagepool::consensus {

VoterList list_voters(const GroupRecord& record) {
  VoterList voters;
  for (const ListedMember& member : record.get_members())
    voters.push_back({member.directory_id, MemberAddress(member.address.get_text())});
  return voters;
}

void set_voters(GroupRecord& record, const VoterList& voters, const MemberListId& list_id) {
  PAGEPOOL_CHECK(voters.size() <= record.members.size(), "voter_count={}", voters.size());
  record.list_id = list_id;
  record.list_lsn = 0;
  record.member_count = 0;
  record.members = {};
  for (const auto& [id, address] : voters) {
    record.members[record.member_count++] = {
        .directory_id = id, .is_voter = 1, .address = decltype(ListedMember::address)(address)};
  }
}

bool is_voter(const GroupRecord& record, const DirectoryId& id) {
  return std::ranges::count(record.get_members(), id, &ListedMember::directory_id) != 0;
}

bool is_forced_list(const GroupRecord& record) {
  return record.forced_term != 0 &&
         std::bit_cast<std::array<std::uint64_t, 2>>(record.list_id)[0] == record.forced_term;
}

std::string format_id(const DirectoryId& id) { return fmt::format("{:02x}", fmt::join(id, "")); }

std::string describe_voters(const VoterList& voters) {
  std::vector<std::string> texts;
  for (const auto& [id, address] : voters)
    texts.push_back(fmt::format("{}/{}", address, format_id(id).substr(24)));
  return fmt::format("{}", fmt::join(texts, ","));
}

}  // namespace pagepool::consensus
