#include "server/status/group_status.h"

#include <nlohmann/json.hpp>

namespace pagepool {

GroupSnapshot take_group_snapshot(const SharedState& shared) {
  if (!shared.get_config().is_group_member) return {};
  const GroupState& group = shared.header->group;
  const std::uint64_t term = group.serving_term.load();
  GroupSnapshot snapshot{group.status.load()};
  if (group.holds_lease(term)) {
    snapshot.term = term;
    snapshot.primary_address = group.own_address;
    snapshot.waiting_for = {};
  } else {
    snapshot.role = snapshot.is_standby ? GroupRole::kStandby : GroupRole::kCatchingUp;
    snapshot.has_serving_primary = get_boot_time() < snapshot.primary_deadline;
  }
  return snapshot;
}

nlohmann::ordered_json build_replication_status(const SharedState& shared) {
  using nlohmann::ordered_json;
  if (!shared.get_config().is_group_member) return {};
  constexpr std::array kRoleNames = {"catching_up", "standby", "primary"};
  const GroupState& group = shared.header->group;
  const GroupSnapshot snapshot = take_group_snapshot(shared);
  const std::string_view waiting_for = snapshot.waiting_for.get_text();
  ordered_json confirmed_age_ms;
  if (snapshot.role == GroupRole::kPrimary) {
    confirmed_age_ms = 0;
  } else if (snapshot.confirmation_time != BootTime()) {
    confirmed_age_ms = to_milliseconds(get_boot_time() - snapshot.confirmation_time) + 1;
  }
  ordered_json members = ordered_json::array();
  for (const MemberStatus& status : snapshot.get_members()) {
    const bool is_known =
        snapshot.role == GroupRole::kPrimary && status.member.address != group.own_address;
    members.push_back(
        {{"address", status.member.address.get_text()},
         {"in_sync", status.member.is_in_sync},
         {"reachable", status.is_reachable},
         {"durable_lsn", is_known ? ordered_json(status.durable_lsn) : ordered_json()},
         {"copied_page_count",
          is_known ? ordered_json(status.copied_page_count) : ordered_json()}});
  }
  return {{"group", group.name.get_text()},
          {"address", group.own_address.get_text()},
          {"role", kRoleNames.at(static_cast<std::size_t>(snapshot.role))},
          {"term", snapshot.term},
          {"primary_address", snapshot.has_serving_primary
                                  ? ordered_json(snapshot.primary_address.get_text())
                                  : ordered_json()},
          {"min_copies", group.min_copy_count},
          {"etcd_reachable", snapshot.is_store_available},
          {"waiting_for", waiting_for.empty() ? ordered_json() : ordered_json(waiting_for)},
          {"confirmed_age_ms", confirmed_age_ms},
          {"members", members}};
}

}  // namespace pagepool
