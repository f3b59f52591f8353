#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <utility>

#include "simulation/scheduler.h"

namespace pagepool::simulation {

// Checks that one volume has the state of its last acknowledged operation, or of a later one.
class VolumeChecker {
 public:
  // The name and the page count. Both are empty if the volume does not exist.
  using State = std::pair<std::string, std::uint32_t>;

  explicit VolumeChecker(const State& state) : allowed_states_{state} {}

  void start_operation(const State& result) {
    allowed_states_.insert(result);
    last_result_ = result;
  }
  void acknowledge_operation() { allowed_states_ = {last_result_}; }

  void check_state(const State& state) const {
    SIMULATION_REQUIRE(allowed_states_.contains(state),
                       "P1: name='{}' page_count={} undoes an acknowledged volume operation",
                       state.first, state.second);
  }

 private:
  std::set<State> allowed_states_;
  State last_result_;
};

}  // namespace pagepool::simulation
