#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "layout/group_state.h"
#include "storage/group_file.h"

namespace pagepool {

// What a member's disk proves about the configuration that it stores.
enum class DiskState : std::uint8_t {
  kConfirmed,    // It had every committed batch at some time in that configuration.
  kUnconfirmed,  // The member has only been told of that configuration.
  kOutdated,     // It is an older copy, as its host witness or the only in-sync member's key shows.
};

// The record in the file `group` of a member's data directory.
struct StoredIdentity {
  bool operator==(const StoredIdentity&) const = default;

  FixedString<kMaxGroupNameLength> group_name;
  GroupConfiguration configuration;    // Its number is 0 until the member has found its group.
  std::uint64_t founded_group_id = 0;  // That group began with this directory's pages.
  // The directory had volumes before it had this file, and a copy would overwrite them.
  bool has_own_volumes = false;
  bool has_been_primary = false;  // In the term of `configuration`.
  DiskState disk_state = DiskState::kConfirmed;
  // At each start since the last confirmation, a witness has shown that the disk is no older copy.
  bool is_witnessed = false;
  std::uint32_t confirmation_unix_time_s = 0;  // When it was last stored with trust, or 0.
};

[[nodiscard]] inline std::string get_identity_path(const std::string& data_directory) {
  return get_group_file_path(data_directory);
}

// Returns nothing if the file does not exist.
Result<std::optional<StoredIdentity>> load_identity(const std::string& data_directory);
Status create_identity(const std::string& data_directory, const StoredIdentity& identity);
// Needs no free space.
Status update_identity(const std::string& data_directory, const StoredIdentity& identity);

}  // namespace pagepool
