// CONSENSUS_FIRST_SEED and CONSENSUS_SEED_COUNT choose other seeds. A single one prints its log.

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>

#include "base/log.h"
#include "consensus/model_group.h"

namespace pagepool::consensus::model {
namespace {

class RandomFaults {
 public:
  explicit RandomFaults(std::uint64_t seed)
      : group_(seed, std::array{2, 2, 1, 3}[seed % 4]),
        member_count_(group_.min_copy_count < 3 && group_.draw_boolean(0.3) ? 2 : 3) {}

  // Returns how often the group needed `promote --force`.
  int run() {
    group_.copy_probability = group_.draw_boolean(0.5) ? 0.5 : 0;
    for (Host& host : group_.hosts) {
      host.clock_percent = group_.draw_boolean(0.3) ? 124 : 100;
      host.sync_time = group_.draw_boolean(0.2) ? 40ms : 2ms;
    }
    repair_group();
    // Otherwise an emptied host 0 would found another group after the loss of the key.
    group_.hosts[0].may_create_group = false;
    for (int count = 0; count < 25; ++count) {
      group_.long_delay_probability = std::array{0.0, 0.0, 0.01, 0.1}[group_.random() % 4];
      inject_fault();
      // Short waits interrupt elections and changes of the list.
      group_.run_for(group_.draw_boolean(0.3) ? group_.draw_duration(5ms, 30ms)
                                              : group_.draw_duration(50ms, 2s));
      if (group_.draw_boolean(0.1)) repair_group();
    }
    repair_group();
    return forced_count_;
  }

  [[nodiscard]] std::string describe_hosts() const { return group_.describe_hosts(); }

 private:
  Host& draw_host() {
    Host* primary = group_.find_primary();
    return primary != nullptr && group_.draw_boolean(0.4)
               ? *primary
               : group_.hosts[group_.random() % member_count_];
  }

  void inject_fault() {
    Host& host = draw_host();
    Host& spare = group_.hosts[kHostCount - 1];
    const int other_index = static_cast<int>(group_.random() % (kHostCount + 1));
    const auto restart = [](Host& member) {
      member.lose_power();
      member.start_instance();
    };
    const auto lose_data = [&](const std::function<void()>& change) {
      if (std::exchange(has_lost_data_, true)) return;
      group_.has_lost_disk = true;
      host.lose_power();
      change();
      host.start_instance();
    };
    const std::vector<std::pair<const char*, std::function<void()>>> faults = {
        {"power loss", [&] { host.lose_power(); }},
        {"restart", [&] { restart(host); }},
        {"start of all", [&] { start_members(); }},
        {"start of all", [&] { start_members(); }},
        {"restart of all",
         [&] {
           for (Host& member : group_.hosts) {
             if (member.is_running()) restart(member);
           }
         }},
        {"replicator crash", [&] { host.is_running() ? host.replace_replicator() : void(); }},
        {"pause", [&] { host.pause_end_time = group_.now + group_.draw_duration(100ms, 4s); }},
        {"disk stall", [&] { host.stall_end_time = group_.now + group_.draw_duration(100ms, 4s); }},
        {"isolation", [&] { group_.isolate_host(host.index); }},
        {"etcd outage", [&] { group_.isolate_host(kEtcdIndex); }},
        {"cut", [&] { group_.is_cut[host.index][other_index] = true; }},
        {"cut", [&] { group_.is_cut[other_index][host.index] = true; }},
        {"heal", [&] { group_.is_cut = {}; }},
        {"heal", [&] { group_.is_cut = {}; }},
        {"promotion", [&] { host.is_running() ? host.request_promotion(false) : void(); }},
        {"spare host", [&] { spare.is_running() ? spare.lose_power() : spare.start_instance(); }},
        {"snapshot", [&] { snapshots_[host.index] = host.disk; }},
        {"etcd snapshot", [&] { etcd_snapshot_ = group_.etcd_value; }},
        {"etcd restore", [&] { group_.restore_etcd(etcd_snapshot_); }},
        {"old disk", [&] { lose_disk(host, lose_data, snapshots_[host.index], true); }},
        {"old host", [&] { lose_disk(host, lose_data, snapshots_[host.index], false); }},
        {"empty disk", [&] { lose_disk(host, lose_data, Disk(), true); }},
        {"missing witness",
         [&] {
           has_lost_id_ = true;
           host.lose_power();
           host.witness.reset();
           host.start_instance();
         }},
        {"clone", [&] { start_clone(host, spare); }}};
    const auto& [name, inject] = faults[group_.random() % faults.size()];
    log_info("fault at {} ms: {}, host={} other={}", group_.now / 1ms, name, host.index,
             other_index);
    inject();
  }

  // An only copy is assumed to survive.
  void lose_disk(Host& host, const auto& lose_data, const Disk& disk, bool keeps_witness) {
    if (group_.min_copy_count == 1 || forced_count_ != 0) return;
    lose_data([&] {
      host.disk = disk;
      if (!keeps_witness) host.witness.reset();
    });
  }

  // It takes the address of `host`, which keeps running and can still send.
  void start_clone(Host& host, Host& spare) {
    if (spare.witness || group_.min_copy_count == 1 || std::exchange(has_lost_data_, true)) return;
    spare.address = host.address;
    spare.disk = snapshots_[host.index];
    spare.start_instance();
  }

  void start_members() {
    for (std::size_t index = 0; index < member_count_; ++index) {
      if (!group_.hosts[index].is_running()) group_.hosts[index].start_instance();
    }
  }

  void repair_group() {
    log_info("the faults end at {} ms", group_.now / 1ms);
    group_.is_cut = {};
    group_.long_delay_probability = 0;
    start_members();
    Host& spare = group_.hosts[kHostCount - 1];
    if (spare.witness && !spare.is_running()) spare.start_instance();
    std::size_t count = member_count_;
    if (spare.address == std::to_string(spare.index)) {
      count = std::min(count + (spare.is_running() ? 1 : 0), kTargetVoterCount);
    } else {
      spare.address = std::to_string(spare.index);
      spare.lose_power();
      spare.start_instance();
      count = kTargetVoterCount;
    }
    const auto is_healthy = [&] { return group_.is_healthy(count); };
    if (!group_.run_until(is_healthy, 20s)) {
      // See "Limits" in journal/decisions/majority-commit.md.
      if (!has_lost_data_ && !has_lost_id_) throw Violation("the group has not recovered");
      log_info("forcing a promotion:\n{}", group_.describe_hosts());
      ++forced_count_;
      force_promotion();
      if (!group_.run_until(is_healthy, 20s)) throw Violation("a forced promotion has not helped");
    }
    group_.run_for(3s);  // Late messages arrive.
    if (!group_.run_until(is_healthy, 20s)) throw Violation("the group has not stayed healthy");
    has_lost_data_ = has_lost_id_ = false;
  }

  void force_promotion() {
    const auto get_rank = [](Host& host) {
      return host.is_running() ? host.load_state().log_rank : MemberRank();
    };
    std::ranges::max_element(group_.hosts, {}, get_rank)->request_promotion(/*is_forced=*/true);
  }

  Group group_;
  std::size_t member_count_;
  std::array<Disk, kHostCount> snapshots_;
  StoredValue etcd_snapshot_;
  // Since the group was last healthy.
  bool has_lost_data_ = false;
  bool has_lost_id_ = false;
  int forced_count_ = 0;
};

std::uint64_t read_seed_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(ConsensusTest, KeepsItsPromisesUnderRandomFaults) {
  const std::uint64_t first_seed = read_seed_variable("CONSENSUS_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_seed_variable("CONSENSUS_SEED_COUNT", 300);
  if (seed_count == 1) set_log_descriptor(STDERR_FILENO);
  int forced_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    RandomFaults scenario(seed);
    try {
      forced_count += scenario.run();
    } catch (const Violation& violation) {
      FAIL() << "seed " << seed << " failed: " << violation.what() << '\n'
             << scenario.describe_hosts();
    }
  }
  RecordProperty("forced_count", forced_count);
  std::cout << "forced promotions: " << forced_count << '\n';
}

}  // namespace
}  // namespace pagepool::consensus::model
