#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "access/page_reader.h"
#include "pool/page_table.h"
#include "writeback/volume_file_writer.h"

namespace pagepool {

// How much a round may do now.
struct CheckpointPace {
  Lsn target_lsn;  // It pauses once its share of work done corresponds to this position.
  std::uint32_t write_depth;
  VolumeId excluded_volume_id;  // A volume that it must close and not open, or 0.
};

// Copies the pages whose newest version is in one range of the log to their volume files, in page
// order, and then writes their checksum blocks and syncs. It keeps no state in shared memory, so
// after a kill or an error the next round simply does the same work again.
class CheckpointRound {
 public:
  CheckpointRound(Participant& participant, PageReader& reader, VolumeFileWriter& writer,
                  Lsn first_lsn, Lsn end_lsn);

  // Returns true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace);

  // Returns the outcome once all I/O has ended.
  [[nodiscard]] std::optional<Status> get_outcome() const;

  [[nodiscard]] Lsn get_progress_lsn() const;
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] std::uint64_t get_written_page_count() const { return written_page_count_; }

 private:
  struct DirtyPage {
    PageKey key;
    Lsn lsn;
  };
  enum class CopyResult : std::uint8_t { kCopied, kSkipped, kPending };

  [[nodiscard]] bool is_newest_version(const DirtyPage& page) const;
  bool advance_once(const CheckpointPace& pace);
  void prefetch_pages();
  [[nodiscard]] CopyResult copy_page(const DirtyPage& page, std::span<std::byte> destination);
  void add_checksum_block(PageKey key);
  bool write_adjacent_pages();
  void write_adjacent_checksum_blocks();

  Participant& participant_;
  const SharedState& shared_;
  PageTable page_table_;
  PageReader& reader_;
  VolumeFileWriter& writer_;
  Lsn first_lsn_;
  Lsn end_lsn_;
  std::vector<DirtyPage> pages_;  // Sorted by key.
  std::size_t next_page_index_ = 0;
  std::size_t next_prefetch_index_ = 0;
  std::deque<std::uint32_t> checksum_block_indexes_;  // Of the current volume, still to write.
  std::uint64_t total_block_count_ = 0;
  std::uint64_t written_block_count_ = 0;
  std::uint64_t written_page_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace pagepool
