#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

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

  // Whether `predicate` holds for a write from `first_lsn` up to the one with `last_version`.
  template <typename Predicate>
  [[nodiscard]] bool has_write(Lsn first_lsn, Lsn last_version, const Predicate& predicate) const {
    if (last_version < first_lsn) return false;
    const Lsn count = std::min<Lsn>(
        last_version / blocks_per_page_ - first_lsn / blocks_per_page_ + 1, elements_.size());
    for (Lsn index = 0; index < count; ++index) {
      const std::optional<Write> write = find_write(last_version - index * blocks_per_page_);
      if (write && predicate(*write)) return true;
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
