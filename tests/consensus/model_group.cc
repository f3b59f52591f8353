#include "consensus/model_group.h"

#include <fmt/format.h>

#include <algorithm>

namespace pagepool::consensus::model {

Group::Group(std::uint64_t seed, std::uint32_t min_copies)
    : random(seed), min_copy_count(min_copies) {
  for (int index = 0; index < kHostCount; ++index) hosts.emplace_back(*this, index);
  hosts[0].may_create_group = true;
}

void Group::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Group::run_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr int kStepsPerCheck = 5;
  for (const Duration deadline = now + timeout; !condition();) {
    if (now >= deadline) return false;
    for (int step = 0; step < kStepsPerCheck; ++step) {
      now += 1ms;
      while (!events_.empty() && events_.begin()->first <= now)
        events_.extract(events_.begin()).mapped()();
      for (Host& host : hosts) host.run_step();
      check_reads();
    }
  }
  return true;
}

Host* Group::find_primary() {
  const auto host = std::ranges::find_if(hosts, &Host::is_serving);
  return host != hosts.end() ? &*host : nullptr;
}

Host* Group::find_host(const MemberAddress& address) {
  Host* newest = nullptr;
  for (Host& host : hosts) {
    if (host.is_running() && host.address == address &&
        (newest == nullptr || host.start_time > newest->start_time)) {
      newest = &host;
    }
  }
  return newest;
}

bool Group::is_healthy(std::size_t count) {
  const Host* primary = find_primary();
  if (primary == nullptr || primary->get_voters().size() != count) return false;
  return std::ranges::all_of(primary->get_voters(), [&](const Voter& voter) {
    const Host* host = find_host(voter.address);
    return host != nullptr && host->disk.ballot.id == voter.id && host->get_status().is_standby &&
           host->get_status().waiting_for.get_text().empty() &&
           host->disk.committed_count >= primary->witness->confirmed.group.lsn;
  });
}

void Group::isolate_host(int index) {
  for (int other = 0; other <= kHostCount; ++other)
    is_cut[index][other] = is_cut[other][index] = true;
}

void Group::restore_etcd(const StoredValue& value) {
  etcd_value = {value.revision, value.text, {}, {.cluster_id = etcd_value.server.cluster_id + 1}};
  etcd_revision_ = value.revision;
}

std::string Group::describe_hosts() const {
  std::string text = fmt::format("cluster_id={} {}", etcd_value.server.cluster_id, etcd_value.text);
  for (const Host& host : hosts) {
    if (!host.is_running()) continue;
    const MemberRank rank = host.witness->confirmed.get_rank();
    text +=
        fmt::format("\nhost={} address={} id={} term={} rank={}/{} committed={} voters={}: {}",
                    host.index, host.address, format_id(host.disk.ballot.id).substr(24),
                    host.disk.ballot.term, rank.term, rank.end_lsn, host.committed_count_ + 1,
                    describe_voters(host.get_voters()), host.get_status().waiting_for.get_text());
  }
  return text;
}

bool Group::draw_boolean(double probability) {
  return static_cast<double>(random() >> 11) * 0x1p-53 < probability;
}

Duration Group::draw_duration(Duration min_duration, Duration max_duration) {
  return min_duration + Duration(random() % ((max_duration - min_duration).count() + 1));
}

Duration Group::draw_arrival_time() {
  return now +
         (draw_boolean(long_delay_probability) ? draw_duration(20ms, 3s) : draw_duration(0ms, 2ms));
}

bool Group::may_communicate(const Host& first, const Host& second) const {
  return !is_cut[first.index][second.index] && !is_cut[second.index][first.index] &&
         now >= second.pause_end_time;
}

}  // namespace pagepool::consensus::model
