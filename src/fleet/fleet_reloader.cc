#include "fleet/fleet_reloader.h"

#include <utility>

#include "base/log.h"

namespace pagepool {

bool FleetReloader::reload_file() {
  const Result<Fleet> fleet = load_file_();
  const std::string error_message = fleet ? "" : fleet.error().message;
  if (std::exchange(error_message_, error_message) != error_message && !fleet) {
    log_error("{}; keeping the previous {} hosts", error_message, fleet_.size());
  }
  const Fleet previous_fleet = std::exchange(last_read_fleet_, fleet.value_or(Fleet()));
  if (!fleet || *fleet != previous_fleet || *fleet == fleet_) return false;
  fleet_ = *fleet;
  log_info("the hosts file has changed, and lists {} hosts", fleet_.size());
  return true;
}

}  // namespace pagepool
