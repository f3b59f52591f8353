#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/result.h"
#include "layout/group_state.h"

namespace pagepool {

// By address, the GroupState::start_id of in-sync members that keep their trust in a configuration,
// even if they have missed changes. Only the etcd key has it, and release 0.4.0 omits it.
using TrustedStarts = std::map<std::string, std::uint64_t, std::less<>>;

// Returns null if `address` is not a member.
[[nodiscard]] const GroupMember* find_member(const GroupConfiguration& configuration,
                                             std::string_view address);
[[nodiscard]] bool is_in_sync(const GroupConfiguration& configuration, std::string_view address);
[[nodiscard]] std::uint32_t count_in_sync_members(const GroupConfiguration& configuration);

// Returns the member's index. In a full group, a new address replaces a member that is not in sync,
// which must exist.
std::size_t set_member(GroupConfiguration& configuration, std::string_view address,
                       bool is_member_in_sync);

// Whether changes of `earlier` can have led to `later`. They cannot if the term of `later` was
// claimed from an older configuration, which a restored etcd permits.
[[nodiscard]] bool is_successor(const GroupConfiguration& later, const GroupConfiguration& earlier);

// Whether both belong to one group, but neither can have led to the other.
[[nodiscard]] bool are_rivals(const GroupConfiguration& first, const GroupConfiguration& second);

// Whether both belong to the term of one claim.
[[nodiscard]] bool have_same_claim(const GroupConfiguration& first,
                                   const GroupConfiguration& second);

// The only in-sync member changes the number once more before it serves. A copy of its disk from
// before the claim then differs from a crash during the claim; see DiskState::kOutdated.
[[nodiscard]] bool is_sole_claim(const GroupConfiguration& configuration);

// For the log.
[[nodiscard]] std::string describe_configuration(const GroupConfiguration& configuration);

void to_json(nlohmann::json& json, const GroupConfiguration& configuration);
// Throws a std::exception if `json` is invalid.
void from_json(const nlohmann::json& json, GroupConfiguration& configuration);

[[nodiscard]] std::string encode_configuration(const GroupConfiguration& configuration,
                                               const TrustedStarts& trusted_starts = {});
Result<GroupConfiguration> decode_configuration(std::string_view text,
                                                TrustedStarts* trusted_starts = nullptr);

}  // namespace pagepool
