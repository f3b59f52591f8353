#include "server/metrics/group_metrics.h"

#include <algorithm>

#include "server/status/group_status.h"

namespace pagepool {

void write_group_metrics(MetricsWriter& writer, const SharedState& shared) {
  if (!shared.get_config().is_group_member) return;
  const GroupSnapshot snapshot = take_group_snapshot(shared);
  // A group's name has no character that needs an escape.
  const std::string labels = fmt::format(R"({{group="{}"}})", shared.header->group.name.get_text());
  const auto write_gauge = [&](std::string_view name, std::string_view help, std::uint64_t value) {
    writer.begin_metric(name, help);
    writer.add_sample(labels, value);
  };
  write_gauge("group_primary", "1 while this member serves.",
              snapshot.role == GroupRole::kPrimary ? 1 : 0);
  write_gauge("group_standby", "1 while this member could take over.",
              snapshot.role == GroupRole::kStandby ? 1 : 0);
  write_gauge("group_term", "Increases at each failover.", snapshot.term);
  write_gauge("group_members", "Known members, in sync or not.", snapshot.member_count);
  write_gauge("group_in_sync_members", "Members that have every acknowledged write.",
              std::ranges::count_if(snapshot.get_members(), [](const MemberStatus& status) {
                return status.member.is_in_sync;
              }));
  write_gauge("group_etcd_reachable", "1 if the last request to etcd succeeded.",
              snapshot.is_store_available ? 1 : 0);
}

}  // namespace pagepool
