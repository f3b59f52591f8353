#include "simulation/memory_owners.h"

#include <map>
#include <set>

#include "simulation/scheduler.h"
#include "simulation/simulated_memory.h"

namespace pagepool::simulation {
namespace {

constexpr std::array kOwnerNames = {"",           "supervisor",   "file_monitor",
                                    "wal_writer", "checkpointer", "coordinator"};

std::set<int> started_segment_ids;
std::map<MemoryLocation, std::function<void()>> store_observers;

void notify_store_observer(const void* address) {
  const auto observer = store_observers.find(locate_memory(address));
  if (observer != store_observers.end()) observer->second();
}

// The compiler checks which module writes a field. This checks which process runs that module.
void check_store(const void* address, Owner owner) {
  const std::string& name = get_scheduler().get_current_process().name;
  const char* owner_name = kOwnerNames.at(static_cast<std::size_t>(owner));
  if (name == owner_name) {
    if (owner == Owner::kWalWriter) notify_store_observer(address);
    return;
  }
  const auto [segment_id, offset_bytes] = locate_memory(address);
  SIMULATION_REQUIRE(name == "supervisor" && !started_segment_ids.contains(segment_id),
                     "{} stored to offset_bytes={} of segment_id={}, which the {} owns", name,
                     offset_bytes, segment_id, owner_name);
}

}  // namespace

void enforce_memory_owners(const SharedState& shared) {
  const auto [segment_id, offset_bytes] = locate_memory(shared.header);
  started_segment_ids.insert(segment_id);
}

void observe_stores(const void* address, std::function<void()> observer) {
  store_observers[locate_memory(address)] = std::move(observer);
}

}  // namespace pagepool::simulation

void pagepool::reach_atomic_store(const void* address, Owner owner) {
  simulation::get_scheduler().reach_preemption_point(__builtin_return_address(0));
  if (owner != Owner::kAnyRole) simulation::check_store(address, owner);
}
