#pragma once

#include <functional>
#include <string>

#include "fleet/fleet.h"

namespace pagepool {

// Follows the changes of a hosts file, and logs them and its errors.
class FleetReloader {
 public:
  FleetReloader(Fleet fleet, std::function<Result<Fleet>()> load_file)
      : load_file_(std::move(load_file)), fleet_(std::move(fleet)) {}

  // Returns true if get_fleet() has changed. That takes two equal reads in a row, because an editor
  // may have written only a part of the file.
  [[nodiscard]] bool reload_file();

  [[nodiscard]] const Fleet& get_fleet() const { return fleet_; }
  [[nodiscard]] bool has_error() const { return !error_message_.empty(); }

 private:
  std::function<Result<Fleet>()> load_file_;
  Fleet fleet_;
  Fleet last_read_fleet_;
  std::string error_message_;
};

}  // namespace pagepool
