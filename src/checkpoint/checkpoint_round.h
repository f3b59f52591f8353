#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "access/page_reader.h"
#include "checkpoint/checkpoint_goal.h"
#include "checkpoint/early_checkpoints.h"
#include "checkpoint/log_read_ahead.h"
#include "checkpoint/page_copier.h"
#include "checkpoint/volume_file_writer.h"
#include "pool/page_table.h"
#include "storage/checksum_file.h"

namespace pagepool {

// The parts of the checkpointer that outlive a round.
struct CheckpointContext {
  const SharedState& shared;
  PageReader& reader;
  PageCopier& copier;
  LogReadAhead& log_reader;
  VolumeFileWriter& writer;
  EarlyCheckpoints& early_checkpoints;
  const CheckpointGoal& goal;
};

// How much a round may do now.
struct CheckpointPace {
  Lsn target_lsn;  // It pauses once its share of work done corresponds to this position.
  std::uint32_t write_depth;
  VolumeId excluded_volume_id;  // A volume that it must close and not open, or 0.
};

// Copies the pages whose newest version is in one range of the log to their volume files, and then
// writes their checksum blocks and syncs. It keeps no state in shared memory, so after a kill or an
// error the next round simply does the same work again.
class CheckpointRound {
 public:
  CheckpointRound(const CheckpointContext& context, Lsn first_lsn, Lsn end_lsn);

  // Returns true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace);
  // Ends the round with `error` once its writes in flight have ended.
  void abort_round(Error error) { error_ = std::move(error); }

  // Returns the outcome once all I/O has ended.
  [[nodiscard]] std::optional<Status> get_outcome() const;

  // Call it after a successful round, before the new tail is published.
  void update_early_checkpoints();

  [[nodiscard]] Lsn get_progress_lsn() const;
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] std::uint64_t get_written_page_count() const { return written_page_count_; }

 private:
  struct DirtyPage {
    PageKey key;
    Lsn lsn;
    bool is_in_log_order = false;
  };
  enum class CopyResult : std::uint8_t { kCopied, kSkipped, kPending };

  void choose_page_order(std::span<DirtyPage> volume_pages) const;
  [[nodiscard]] std::optional<Lsn> find_due_lsn(const DirtyPage& page) const;
  bool advance_once(const CheckpointPace& pace);
  void prefetch_pages();
  [[nodiscard]] CopyResult copy_page(const DirtyPage& page, std::span<std::byte> destination);
  [[nodiscard]] bool copy_from_log_window(const DirtyPage& page, std::span<const std::byte> image,
                                          std::span<std::byte> destination) const;
  [[nodiscard]] std::optional<DirtyPage> find_later_page(PageKey key) const;
  [[nodiscard]] std::uint32_t count_preceding_later_pages(PageKey key) const;
  [[nodiscard]] bool copy_later_page(PageKey key, std::span<std::byte> destination);
  void mark_copied(PageKey key);
  [[nodiscard]] bool is_copied(PageKey key) const;
  bool write_adjacent_pages();
  void write_adjacent_checksum_blocks();

  const SharedState& shared_;
  PageTable page_table_;
  PageReader& reader_;
  PageCopier& copier_;
  LogReadAhead& log_reader_;
  VolumeFileWriter& writer_;
  EarlyCheckpoints& early_checkpoints_;
  const CheckpointGoal& goal_;
  Lsn first_lsn_;
  Lsn end_lsn_;
  std::vector<DirtyPage> pages_;  // By volume, and then as choose_page_order() says.
  std::vector<Lsn> early_lsns_;   // Of the pages that copy_later_page() has copied.
  std::size_t next_page_index_ = 0;
  std::size_t next_prefetch_index_ = 0;
  // By the index of each checksum block of the current volume that is still to be written.
  std::map<std::uint32_t, std::bitset<kChecksumsPerBlock>> copied_pages_;
  std::uint64_t total_block_count_ = 0;
  std::uint64_t written_block_count_ = 0;
  std::uint64_t written_page_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace pagepool
