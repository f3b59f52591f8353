#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "layout/shared_state.h"
#include "storage/manifest.h"

namespace pagepool {

using JsonText = decltype(HistoryEntry::json);

[[nodiscard]] JsonText encode_json(const nlohmann::ordered_json& value);

// `fields` must contain "unix_time_ms".
[[nodiscard]] HistoryEntry make_history_entry(const nlohmann::ordered_json& fields);
// For a resize that the manifest shows as committed, although the instance stopped before it was
// added to the history. `last_entry` is the newest resize in the history, or empty.
[[nodiscard]] HistoryEntry make_recovered_entry(const PoolRecord& record,
                                                const HistoryEntry& last_entry);
[[nodiscard]] HistoryEntry make_kill_entry(const KillRecord& kill);
// Returns an empty entry unless `json` is the text of one.
[[nodiscard]] HistoryEntry parse_history_entry(std::string_view json);

// Returns the newest outcome of a requested or automatic resize, or an empty entry.
[[nodiscard]] HistoryEntry find_last_outcome(const HistoryState& history);

// Returns the JSON array of recent resizes and kills, oldest first.
[[nodiscard]] std::string format_history(const SharedState& shared);

}  // namespace pagepool
