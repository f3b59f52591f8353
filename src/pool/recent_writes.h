#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "layout/shared_state.h"

namespace pagepool {

// A ring with the channel and a hash of each of the last page writes since the start, by version.
// The wal_writer adds a page before it publishes it.
class RecentWrites {
 public:
  struct Write {
    std::uint64_t hash;
    ChannelIndex channel_index;
  };

  explicit RecentWrites(const SharedState& shared)
      : elements_(shared.recent_writes),
        blocks_per_page_(shared.get_config().get_blocks_per_page()) {}

  [[nodiscard]] static std::uint64_t compute_hash(PageKey key, std::uint32_t checksum) {
    const std::uint64_t key_hash = PageKeyHash()(key);
    const PageKey mixed{static_cast<VolumeId>(key_hash >> 32),
                        static_cast<std::uint32_t>(key_hash) ^ checksum};
    return PageKeyHash()(mixed) >> kHashShift;
  }

  // Returns the length of the log that the ring covers.
  [[nodiscard]] Lsn get_block_count() const { return elements_.size() * blocks_per_page_; }

  void add_write(Lsn version, Write write) const {
    get_element(version).store_release(write.hash << kHashShift | get_lap(version) << kLapShift |
                                       write.channel_index);
  }

  // Returns nothing if no page has had `version`, or the ring no longer has it.
  [[nodiscard]] std::optional<Write> find_write(Lsn version) const {
    const std::uint64_t element = get_element(version).load();
    if (static_cast<std::uint8_t>(element >> kLapShift) != get_lap(version)) return std::nullopt;
    return Write{element >> kHashShift, static_cast<std::uint16_t>(element)};
  }

  // Whether another channel than `channel_index` has written one of `sorted_hashes`, which is not
  // empty, from `first_lsn` up to `last_version`. Each connection with a backlog searches the whole
  // ring, so an element outside the range of the hashes costs only one comparison.
  [[nodiscard]] bool has_write(Lsn first_lsn, Lsn last_version,
                               std::span<const std::uint64_t> sorted_hashes,
                               ChannelIndex channel_index) const {
    if (last_version < first_lsn) return false;
    const Lsn last_position = last_version / blocks_per_page_;
    const Lsn count =
        std::min<Lsn>(last_position - first_lsn / blocks_per_page_ + 1, elements_.size());
    const std::uint64_t min_element = sorted_hashes.front() << kHashShift;
    const std::uint64_t max_distance = ((sorted_hashes.back() + 1) << kHashShift) - 1 - min_element;
    for (Lsn position = last_position + 1 - count; position <= last_position;) {
      const auto tail = elements_.subspan(position % elements_.size());
      const auto segment = tail.first(std::min<Lsn>(tail.size(), last_position + 1 - position));
      for (const Atomic<std::uint64_t>& element : segment) {
        if (element.load() - min_element > max_distance) [[likely]]
          continue;
        const std::optional<Write> write =
            find_write((position + (&element - segment.data())) * blocks_per_page_);
        if (write && write->channel_index != channel_index &&
            std::ranges::binary_search(sorted_hashes, write->hash)) {
          return true;
        }
      }
      position += segment.size();
    }
    return false;
  }

 private:
  static constexpr int kLapShift = 16;
  static constexpr int kHashShift = 24;

  // Never 0. Batch headers skip elements, which keep the value of an earlier lap.
  [[nodiscard]] std::uint64_t get_lap(Lsn version) const {
    return version / blocks_per_page_ / elements_.size() % 255 + 1;
  }
  [[nodiscard]] Atomic<std::uint64_t>& get_element(Lsn version) const {
    return elements_[version / blocks_per_page_ % elements_.size()];
  }

  std::span<Atomic<std::uint64_t>> elements_;
  Lsn blocks_per_page_;
};

}  // namespace pagepool
