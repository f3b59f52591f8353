#include "history/history_entry.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

namespace pagepool {
namespace {

using nlohmann::ordered_json;

template <typename Ring>
std::uint64_t collect_entries(const Ring& ring, std::vector<HistoryEntry>& entries) {
  const std::uint64_t end_position = ring.get_count();
  for (std::uint64_t position = ring.get_first_position(); position < end_position; ++position) {
    const std::optional<HistoryEntry> entry = ring.load_element(position);
    if (entry && !entry->json.get_text().empty()) entries.push_back(*entry);
  }
  return end_position;
}

// The system clock can go back, so it only orders the outcomes of one generation.
bool is_earlier_outcome(const HistoryEntry& left, const HistoryEntry& right) {
  return std::pair(left.generation, left.unix_time_ms) <
         std::pair(right.generation, right.unix_time_ms);
}

// Interleaves two lists, and reorders neither. Unlike std::merge(), it accepts unsorted ones.
template <typename Comparison>
std::vector<HistoryEntry> interleave_entries(std::span<const HistoryEntry> first,
                                             std::span<const HistoryEntry> second,
                                             Comparison is_earlier) {
  std::vector<HistoryEntry> entries;
  while (!first.empty() || !second.empty()) {
    const bool is_second_next =
        first.empty() || (!second.empty() && is_earlier(second[0], first[0]));
    std::span<const HistoryEntry>& source = is_second_next ? second : first;
    entries.push_back(source[0]);
    source = source.subspan(1);
  }
  return entries;
}

}  // namespace

JsonText encode_json(const ordered_json& value) {
  return JsonText(value.dump(-1, ' ', false, ordered_json::error_handler_t::replace));
}

HistoryEntry make_history_entry(const ordered_json& fields) {
  return {fields.at("unix_time_ms"), RequestId(fields.value("request_id", "")), encode_json(fields),
          fields.value("generation", std::uint64_t{0})};
}

HistoryEntry make_recovered_entry(const PoolRecord& record, const HistoryEntry& last_entry) {
  auto last_fields =
      ordered_json::parse(last_entry.json.get_text(), nullptr, /*allow_exceptions=*/false);
  const bool has_previous_size =
      last_fields.is_object() && last_fields["generation"] == record.generation - 1;
  return make_history_entry(
      {{"type", "resize"},
       {"unix_time_ms", to_milliseconds(get_unix_time())},
       {"outcome", "committed"},
       {"generation", record.generation},
       {"pool_bytes", record.pool_bytes},
       {"previous_pool_bytes", has_previous_size ? last_fields["pool_bytes"] : ordered_json()},
       {"requested_bytes", nullptr},
       {"duration_ms", 0},
       {"phase_ms", ordered_json::object()},
       {"killed_pids", ordered_json::array()},
       {"request_id", record.request_id.get_text()},
       {"message", "the resize committed just before the instance stopped"}});
}

HistoryEntry make_kill_entry(const KillRecord& kill) {
  return make_history_entry({{"type", "kill"},
                             {"unix_time_ms", to_milliseconds(kill.unix_time)},
                             {"pid", kill.pid},
                             {"role", get_role_name(kill.role)},
                             {"reason_code", kill.cause.get_text()}});
}

HistoryEntry parse_history_entry(std::string_view json) try {
  return make_history_entry(ordered_json::parse(json));
} catch (const nlohmann::json::exception&) {
  return {};
}

HistoryEntry find_last_outcome(const HistoryState& history) {
  return std::max(history.resizes.load_last_element().value_or(HistoryEntry{}),
                  history.automatic_resizes.load_last_element().value_or(HistoryEntry{}),
                  is_earlier_outcome);
}

std::string format_history(const SharedState& shared) {
  const ResizeState& state = shared.header->resize;
  std::vector<HistoryEntry> kills;
  std::vector<HistoryEntry> resizes;
  std::vector<HistoryEntry> automatic_resizes;
  std::uint64_t kill_position = 0;
  if (state.history.is_loaded.load()) {
    kill_position =
        collect_entries(state.history.kills, kills) - state.history.loaded_kill_count.load();
    collect_entries(state.history.resizes, resizes);
    collect_entries(state.history.automatic_resizes, automatic_resizes);
  }
  // Kills that the coordinator has not copied yet.
  for (; const auto kill = state.kills.load_element(kill_position); ++kill_position) {
    kills.push_back(make_kill_entry(*kill));
  }
  resizes = interleave_entries(automatic_resizes, resizes, is_earlier_outcome);
  const auto has_earlier_time = [](const HistoryEntry& left, const HistoryEntry& right) {
    return left.unix_time_ms < right.unix_time_ms;
  };
  std::string text = "[";
  for (const HistoryEntry& entry : interleave_entries(kills, resizes, has_earlier_time)) {
    if (text.size() > 1) text += ',';
    text += entry.json.get_text();
  }
  return text + ']';
}

}  // namespace pagepool
