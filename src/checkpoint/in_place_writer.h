#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "checkpoint/checksum_updates.h"

namespace pagepool {

// Copies pages whose newest version is in one range of the log to their volume files, and then
// writes their checksum blocks and syncs.
class InPlaceWriter {
 public:
  // `pages` are in sweep key order.
  InPlaceWriter(const CheckpointContext& context, std::vector<DirtyPage> pages, Lsn first_lsn,
                Lsn end_lsn);

  // Returns true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace);
  void abort_job(Error error) { error_ = std::move(error); }

  // Returns the outcome once all I/O has ended.
  [[nodiscard]] std::optional<Status> get_outcome() const;
  [[nodiscard]] double get_completed_share() const;
  [[nodiscard]] std::uint64_t get_written_page_count() const { return written_page_count_; }
  // The images beyond the range that it wrote beside their neighbors.
  [[nodiscard]] const std::vector<Lsn>& get_early_lsns() const { return early_lsns_; }

 private:
  enum class CopyResult : std::uint8_t { kCopied, kSkipped, kPending };

  void choose_page_order(std::span<DirtyPage> volume_pages) const;
  bool advance_once(const CheckpointPace& pace);
  void prefetch_pages();
  [[nodiscard]] CopyResult copy_page(const DirtyPage& page, std::span<std::byte> destination);
  [[nodiscard]] std::optional<DirtyPage> find_later_page(PageKey key) const;
  [[nodiscard]] std::uint32_t count_preceding_later_pages(PageKey key) const;
  [[nodiscard]] bool copy_later_page(PageKey key, std::span<std::byte> destination);
  bool write_adjacent_pages();

  const CheckpointContext context_;
  const SharedState& shared_;
  PageTable page_table_;
  VolumeFileWriter& writer_;
  Lsn first_lsn_;
  Lsn end_lsn_;
  std::vector<DirtyPage> pages_;  // By volume, and then as choose_page_order() says.
  std::vector<Lsn> early_lsns_;
  std::size_t next_page_index_ = 0;
  std::size_t next_prefetch_index_ = 0;
  ChecksumUpdates checksums_;
  std::uint64_t total_block_count_ = 0;
  std::uint64_t written_block_count_ = 0;
  std::uint64_t written_page_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace pagepool
