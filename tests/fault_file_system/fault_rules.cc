#include "fault_file_system/fault_rules.h"

#include <fnmatch.h>

#include <algorithm>
#include <initializer_list>
#include <string_view>

namespace pagepool {
namespace {

template <typename Enum>
Enum parse_name(std::istream& input, std::initializer_list<std::string_view> names) {
  std::string word;
  input >> word;
  const auto* name = std::find(names.begin(), names.end(), word);
  if (name == names.end()) input.setstate(std::ios::failbit);
  return static_cast<Enum>(name - names.begin());
}

}  // namespace

std::optional<FaultRule> parse_fault_rule(std::istream& input) {
  FaultRule rule;
  rule.operation = parse_name<FileOperation>(input, {"read", "write", "sync", "allocate"});
  input >> rule.path_pattern;
  rule.action =
      parse_name<FaultAction>(input, {"delay", "delay_reply", "throttle", "fail", "fail_slowly",
                                      "fail_at", "tear", "misplace", "cut_power"});
  input >> rule.argument >> rule.skip_count >> rule.max_fire_count;
  return input ? std::optional(rule) : std::nullopt;
}

std::size_t FaultRules::add_rule(const FaultRule& rule) {
  const std::lock_guard lock(mutex_);
  rules_.push_back(rule);
  return rules_.size() - 1;
}

void FaultRules::remove_rule(std::size_t index) {
  const std::lock_guard lock(mutex_);
  rules_.at(index).is_removed = true;
  removal_.notify_all();
}

std::uint64_t FaultRules::get_fire_count(std::size_t index) {
  std::unique_lock lock(mutex_);
  power_loss_end_.wait(lock, [this] { return pending_power_loss_count_ == 0; });
  return rules_.at(index).fire_count;
}

FaultRule* FaultRules::fire_rule(FileOperation operation, const std::string& path) {
  const std::lock_guard lock(mutex_);
  for (FaultRule& rule : rules_) {
    if (rule.is_removed || rule.operation != operation || rule.fire_count == rule.max_fire_count ||
        ::fnmatch(rule.path_pattern.c_str(), path.c_str(), 0) != 0) {
      continue;
    }
    if (rule.skip_count == 0) {
      ++rule.fire_count;
      if (rule.action == FaultAction::kCutPower) ++pending_power_loss_count_;
      return &rule;
    }
    --rule.skip_count;
  }
  return nullptr;
}

void FaultRules::finish_power_loss() {
  const std::lock_guard lock(mutex_);
  --pending_power_loss_count_;
  power_loss_end_.notify_all();
}

void FaultRules::wait_for_delay(FaultRule& rule, std::size_t size_bytes) {
  std::unique_lock lock(mutex_);
  auto deadline = std::chrono::steady_clock::now();
  if (rule.action == FaultAction::kThrottle) {
    const std::chrono::microseconds transfer_time(size_bytes * 1'000'000 / rule.argument);
    deadline = rule.busy_until = std::max(deadline, rule.busy_until) + transfer_time;
  } else if (rule.action == FaultAction::kFailSlowly) {
    deadline = rule.busy_until =
        std::max(deadline, rule.busy_until) + std::chrono::milliseconds(rule.argument);
  } else {
    deadline += std::chrono::milliseconds(rule.argument);
  }
  removal_.wait_until(lock, deadline, [&rule] { return rule.is_removed; });
}

}  // namespace pagepool
