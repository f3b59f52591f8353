#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace pagepool {

// Returns the entries from `key` on. `entries` ascend by get_key().
template <typename Entry>
[[nodiscard]] std::span<Entry> skip_entries_below(std::span<Entry> entries, std::uint64_t key) {
  const auto first = std::partition_point(
      entries.begin(), entries.end(), [key](const Entry& entry) { return entry.get_key() < key; });
  return {first, entries.end()};
}

// Returns the entries from `first_key` to below `end_key`.
template <typename Entry>
[[nodiscard]] std::span<Entry> select_entries(std::span<Entry> entries, std::uint64_t first_key,
                                              std::uint64_t end_key) {
  const std::span<Entry> rest = skip_entries_below(entries, first_key);
  return rest.first(rest.size() - skip_entries_below(rest, end_key).size());
}

// Returns whether each entry is valid, and has a higher key than its predecessor.
template <typename Entry>
[[nodiscard]] bool are_entries_valid(std::span<const Entry> entries) {
  bool is_valid = true;
  std::uint64_t min_key = 0;
  for (const Entry& entry : entries) {
    is_valid &= entry.is_valid() && entry.get_key() >= min_key;
    min_key = entry.get_key() + 1;
  }
  return is_valid;
}

// One of the store's tables, or changes to it: entries that ascend strictly by key.
template <typename Entry>
class Table {
 public:
  bool operator==(const Table&) const = default;

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  // Returns null if there is no such entry. Any change of the table invalidates the result.
  [[nodiscard]] const Entry* find_entry(std::uint64_t key) const {
    const std::span<const Entry> rest = skip_entries_below(get_entries(), key);
    return !rest.empty() && rest.front().get_key() == key ? &rest.front() : nullptr;
  }

  // Replaces the entry with the same key. An insertion below the highest key takes linear time.
  void put_entry(const Entry& entry) {
    if (entries_.empty() || entries_.back().get_key() < entry.get_key()) {
      entries_.push_back(entry);
      return;
    }
    const std::span<Entry> rest = skip_entries_below(std::span(entries_), entry.get_key());
    if (rest.front().get_key() == entry.get_key()) {
      rest.front() = entry;
    } else {
      entries_.insert(entries_.end() - std::ssize(rest), entry);
    }
  }
  void put_entries(std::span<const Entry> entries) {
    for (const Entry& entry : entries) put_entry(entry);
  }
  void erase_entries_below(std::uint64_t key) {
    entries_.erase(entries_.begin(),
                   entries_.end() - std::ssize(skip_entries_below(get_entries(), key)));
  }

 private:
  std::vector<Entry> entries_;
};

}  // namespace pagepool
