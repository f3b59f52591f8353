#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "storage/map/record_entry.h"
#include "store/store_context.h"
#include "store/verified_write.h"

namespace pagepool {

struct RecordMove {
  enum class State : std::uint8_t { kPending, kCopied, kInvalid, kUnreadable };

  // The entry that the record has in its new segment.
  [[nodiscard]] RecordEntry get_new_entry() const {
    return {entry.get_page_key(), entry.get_version(), new_location};
  }

  RecordEntry entry;
  bool is_journaled = true;  // False for the record of a damaged page, which only `salvage` needs.
  State state = State::kPending;
  std::uint8_t output_index = 0;
  RecordLocation new_location;
};

[[nodiscard]] std::uint32_t get_move_cost_bytes(const StoreGeometry& geometry,
                                                const RecordMove& move);

// Fills one output after another with `moves`, and returns the number of outputs.
std::size_t distribute_moves(const StoreGeometry& geometry, std::span<RecordMove> moves);

// Returns the cost that distribute_moves() puts at least into each output but the last.
[[nodiscard]] inline std::uint64_t get_min_output_bytes(const StoreGeometry& geometry) {
  return get_segment_capacity_bytes(geometry) -
         get_record_cost_bytes(geometry, geometry.page_size_bytes);
}

// Fills new data segments with records: steps 1 and 2 of a commit, for the cleaner and for sealing
// by copy. It reads each range of the sources once, and holds all of its segments in memory.
class RecordCopier {
 public:
  struct Output {
    SegmentNumber segment = 0;  // Reserved by the caller.
    std::uint32_t stream = 0;
  };

  // The moves of each output must fit it by get_record_cost_bytes(). With `is_from_log_file`, the
  // addresses of their entries are in `wal_segments`.
  RecordCopier(const StoreContext& context, TransferLimit& limit, std::vector<Output> outputs,
               std::vector<RecordMove> moves, bool is_from_log_file);

  // Reads and verifies the records. Returns true once no move is pending.
  [[nodiscard]] bool advance_reads();
  // Whether advance_reads() has work that waits for nothing.
  [[nodiscard]] bool has_completed_reads() const { return !completed_reads_->empty(); }
  // The last error of a read.
  [[nodiscard]] const Error& get_read_error() const { return read_error_; }
  // Stores `record` for a move that has failed, if it is valid.
  bool supply_record(std::size_t move_index, std::span<const std::byte> record);

  // Verifies the copied records and the summaries, whose footers get `tail_lsn`.
  [[nodiscard]] std::optional<Status> advance_writes(Lsn tail_lsn);

  [[nodiscard]] std::span<const RecordMove> get_moves() const { return moves_; }
  // After the writes have succeeded. The live bytes count each copied record.
  [[nodiscard]] const std::vector<SegmentEntry>& get_segment_entries() const { return entries_; }
  // Instead of a commit.
  void release_segments();

 private:
  // One transfer, for consecutive elements of `moves_`.
  struct Read {
    std::size_t first_index = 0;
    std::size_t end_index = 0;
    std::uint32_t failure_count = 0;
    StoreAddress address = 0;
    TransferBuffer buffer;
    Status result;
  };
  struct OutputBytes {
    std::uint64_t size_bytes = 0;        // Of the records, and the zeros that follow them.
    std::vector<TransferBuffer> chunks;  // Of ChunkPool::kChunkSizeBytes, except the last.
  };

  void place_records();
  void plan_reads();
  void start_read(Read read);
  void finish_read(const Read& read);
  // Null `bytes` are zeros.
  void store_bytes(std::size_t output_index, std::uint64_t offset_bytes, const std::byte* bytes,
                   std::size_t size_bytes);
  void store_record(const RecordMove& move, const std::byte* bytes);
  void start_writes(Lsn tail_lsn);

  const StoreContext& context_;
  TransferLimit& limit_;
  std::vector<Output> outputs_;
  std::vector<RecordMove> moves_;  // By their old addresses.
  bool is_from_log_file_;
  std::vector<OutputBytes> output_bytes_;
  std::vector<std::byte> page_;  // For decoding.

  std::deque<Read> planned_reads_;
  std::size_t started_read_bytes_ = 0;  // In flight, or in `completed_reads_`.
  std::shared_ptr<std::deque<Read>> completed_reads_ = std::make_shared<std::deque<Read>>();
  Error read_error_;

  std::optional<VerifiedWrite> write_;
  std::vector<SegmentEntry> entries_;
};

}  // namespace pagepool
