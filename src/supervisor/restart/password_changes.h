#pragma once

#include <string>
#include <vector>

#include "supervisor/restart/handover.h"
#include "supervisor/server_options.h"

// Release 0.4.0 does not pass on its passwords. So the preflight check tries the new ones on the
// running server, and leaves the result for the next supervisor in the file `changed_passwords`.
namespace pagepool {

// For the preflight check. Does nothing if the running release passes on its passwords.
Status record_password_changes(const Handover& handover, const ServerOptions& options);

// Returns GroupOptions::previous_peer_passwords for the start that follows `handover`.
[[nodiscard]] std::vector<std::string> list_previous_peer_passwords(const Handover& handover,
                                                                    const ServerOptions& options);

struct PasswordChanges {
  bool is_full_changed = false;
  bool is_control_changed = false;
};

// Compares `options` with the previous start of any release, and removes that file.
[[nodiscard]] PasswordChanges take_password_changes(const Handover& handover,
                                                    const ServerOptions& options);

}  // namespace pagepool
