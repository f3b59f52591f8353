#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "storage/encoded_batch.h"
#include "storage/io_pipeline.h"
#include "storage/log_format.h"
#include "storage/log_slots.h"
#include "storage/manifest.h"
#include "storage/map/table_entries.h"

namespace pagepool {

// The files of a log, with the values that are needed to interpret it: one ring, or slots.
struct LogRing {
  struct Slot {
    SharedFile file;
    std::uint64_t offset_bytes;
    std::uint64_t generation;
  };

  // Opens the log at `path` for reading, and reads its header tag.
  static Result<LogRing> open_file(const std::string& path, const InstanceRecord& instance);
  // The same for an instance with segments, whose slot table has `entries`.
  static Result<LogRing> open_slots(const DataPaths& paths, const Manifest& manifest,
                                    std::span<const SlotEntry> entries);

  [[nodiscard]] BatchGeometry get_geometry() const { return BatchGeometry::create(instance); }
  [[nodiscard]] bool has_slots() const { return slot_block_count != 0; }
  // Returns the end of the LSNs that have a position, if the log starts at `first_lsn`.
  [[nodiscard]] Lsn get_limit_lsn(Lsn first_lsn) const;

  // These three require that `lsn` has a position.
  [[nodiscard]] const SharedFile& get_file(Lsn lsn) const {
    return has_slots() ? get_slot(lsn).file : file;
  }
  [[nodiscard]] std::uint64_t get_offset_bytes(Lsn lsn) const {
    if (!has_slots()) return lsn % instance.log_block_count * kBlockSizeBytes;
    return get_slot(lsn).offset_bytes + lsn % slot_block_count * kBlockSizeBytes;
  }
  [[nodiscard]] HeaderTag get_header_tag(Lsn lsn) const {
    return has_slots() ? get_slot_tag(header_tag, get_slot(lsn).generation) : header_tag;
  }

  // Up to the end of the ring or the slot.
  [[nodiscard]] std::uint64_t count_blocks_until_wrap(Lsn lsn) const {
    const std::uint64_t block_count = has_slots() ? slot_block_count : instance.log_block_count;
    return block_count - lsn % block_count;
  }
  // Reads at most that many blocks. Fails if `lsn` has no position.
  Status read_blocks(Lsn lsn, std::span<std::byte> blocks) const;
  // Fails unless the batch at `lsn` has an intact header.
  Result<DecodedBatch> read_header(Lsn lsn) const;

  [[nodiscard]] std::uint64_t get_max_header_block_count(Lsn lsn) const {
    return std::min<std::uint64_t>(get_geometry().count_header_blocks(kMaxBatchPageCount),
                                   count_blocks_until_wrap(lsn));
  }

  // Decodes `blocks`, which were read at the position of `lsn`. Returns a well-formed header that
  // this instance wrote at that position, in any pass over the ring and any epoch.
  [[nodiscard]] std::optional<DecodedBatch> decode_header(Lsn lsn,
                                                          std::span<const std::byte> blocks) const;

  // Whether `header` continues the log at `lsn`, after a header with `previous_checksum`.
  [[nodiscard]] bool is_successor(const BatchHeader& header, Lsn lsn,
                                  std::optional<std::uint32_t> previous_checksum) const;

  [[nodiscard]] bool has_intact_images(const BatchHeader& header,
                                       std::span<const std::byte> blocks) const;
  // Returns nothing unless `blocks` start with the whole batch, and its images are intact.
  [[nodiscard]] std::optional<EncodedBatch> decode_batch(DecodedBatch batch,
                                                         std::span<const std::byte> blocks) const;
  // As has_intact_images(), for the blocks in the file. A mismatch counts only if repeated reads
  // confirm it. An image that the batch's parity restores is written back, so no server may be
  // using the log.
  Result<bool> verify_stored_images(const BatchHeader& header) const;

  [[nodiscard]] const Slot& get_slot(Lsn lsn) const { return slots.at(lsn / slot_block_count); }

  SharedFile file;  // It has the log identity.
  InstanceRecord instance;
  HeaderTag header_tag;
  // If not null, it receives the LSNs of the restorable images, and none is written back.
  std::set<Lsn>* unstored_repair_lsns = nullptr;
  std::uint64_t slot_block_count = 0;
  std::map<std::uint64_t, Slot> slots;  // By slot number.
};

struct LogScan {
  std::vector<DecodedBatch> batches;  // Consecutive from the first LSN; images are not verified.
  Lsn end_lsn = 0;
  // Only a member's start has these. They follow `end_lsn`, and their images are verified.
  std::vector<DecodedBatch> uncommitted_batches;
  // The highest values in `batches` and in the headers that were found from end_lsn on.
  Lsn durable_lsn = 0;
  std::uint64_t epoch = 0;
};

// Reads the batch headers from `first_lsn`, which is a batch boundary, to the end of the log. It
// takes those that it can from the log summary at `summary_path`, which need not exist.
Result<LogScan> scan_log(const LogRing& ring, Lsn first_lsn, IoPipeline& pipeline,
                         const std::string& summary_path = "");

}  // namespace pagepool
