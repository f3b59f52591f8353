#include "replication/membership/configuration.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace pagepool {

const GroupMember* find_member(const GroupConfiguration& configuration, std::string_view address) {
  for (const GroupMember& member : configuration.get_members()) {
    if (member.address.get_text() == address) return &member;
  }
  return nullptr;
}

bool is_in_sync(const GroupConfiguration& configuration, std::string_view address) {
  const GroupMember* member = find_member(configuration, address);
  return member != nullptr && member->is_in_sync;
}

std::uint32_t count_in_sync_members(const GroupConfiguration& configuration) {
  return std::ranges::count(configuration.get_members(), true, &GroupMember::is_in_sync);
}

std::size_t set_member(GroupConfiguration& configuration, std::string_view address,
                       bool is_member_in_sync) {
  auto& members = configuration.members;
  std::size_t index = 0;
  if (const GroupMember* member = find_member(configuration, address)) {
    index = member - members.data();
  } else if (configuration.member_count < kMaxMemberCount) {
    index = configuration.member_count++;
  } else {
    index = std::ranges::find(members, false, &GroupMember::is_in_sync) - members.begin();
  }
  PAGEPOOL_CHECK(index < kMaxMemberCount, "all members are in sync, so {} replaces none", address);
  members[index] = {MemberAddressText(address), is_member_in_sync};
  return index;
}

bool is_successor(const GroupConfiguration& later, const GroupConfiguration& earlier) {
  if (later.group_id != earlier.group_id || later.number <= earlier.number) return false;
  if (later.term == earlier.term) return later.claim_id == earlier.claim_id;
  return later.term > earlier.term && later.term_start_number > earlier.number;
}

bool are_rivals(const GroupConfiguration& first, const GroupConfiguration& second) {
  return first.group_id == second.group_id && !have_same_claim(first, second) &&
         !is_successor(first, second) && !is_successor(second, first);
}

bool have_same_claim(const GroupConfiguration& first, const GroupConfiguration& second) {
  return first.group_id == second.group_id && first.term == second.term &&
         first.claim_id == second.claim_id;
}

bool is_sole_claim(const GroupConfiguration& configuration) {
  return count_in_sync_members(configuration) == 1 &&
         configuration.number == configuration.term_start_number;
}

std::string describe_configuration(const GroupConfiguration& configuration) {
  std::vector<std::string_view> addresses;
  for (const GroupMember& member : configuration.get_members()) {
    if (member.is_in_sync) addresses.push_back(member.address.get_text());
  }
  return fmt::format("number={} term={} primary={} in_sync={}", configuration.number,
                     configuration.term, configuration.get_primary(), fmt::join(addresses, ","));
}

void to_json(nlohmann::json& json, const GroupConfiguration& configuration) {
  json = {{"group_id", configuration.group_id},
          {"number", configuration.number},
          {"term", configuration.term},
          {"term_start_number", configuration.term_start_number},
          {"claim_id", configuration.claim_id},
          {"wal_bytes", configuration.log_size_bytes},
          {"page_bytes", configuration.page_size_bytes},
          {"forced", configuration.is_forced},
          {"primary", configuration.get_primary()}};
  for (const GroupMember& member : configuration.get_members()) {
    json["members"].push_back(
        {{"address", member.address.get_text()}, {"in_sync", member.is_in_sync}});
  }
}

void from_json(const nlohmann::json& json, GroupConfiguration& configuration) {
  configuration = {.group_id = json.at("group_id"),
                   .number = json.at("number"),
                   .term = json.at("term"),
                   .term_start_number = json.at("term_start_number"),
                   .claim_id = json.at("claim_id"),
                   .log_size_bytes = json.at("wal_bytes"),
                   .page_size_bytes = json.at("page_bytes"),
                   .is_forced = json.at("forced")};
  const nlohmann::json& members = json.at("members");
  if (configuration.number == 0 || members.size() > kMaxMemberCount) {
    throw std::invalid_argument("number is 0, or there are too many members");
  }
  for (const nlohmann::json& member : members) {
    const std::string address = member.at("address");
    if (address.empty() || MemberAddressText(address).get_text() != address) {
      throw std::invalid_argument("an address is empty, too long or contains NUL");
    }
    set_member(configuration, address, member.at("in_sync"));
  }
  const std::string primary = json.at("primary");
  if (!is_in_sync(configuration, primary)) {
    throw std::invalid_argument("the primary is not an in-sync member");
  }
  configuration.primary_index = find_member(configuration, primary) - configuration.members.data();
}

std::string encode_configuration(const GroupConfiguration& configuration,
                                 const TrustedStarts& trusted_starts) {
  nlohmann::json json = configuration;
  if (!trusted_starts.empty()) json["trusted_starts"] = trusted_starts;
  return json.dump();
}

Result<GroupConfiguration> decode_configuration(std::string_view text,
                                                TrustedStarts* trusted_starts) try {
  const auto json = nlohmann::json::parse(text);
  if (trusted_starts != nullptr) *trusted_starts = json.value("trusted_starts", TrustedStarts());
  return json.get<GroupConfiguration>();
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid group configuration: {}", exception.what());
}

}  // namespace pagepool
