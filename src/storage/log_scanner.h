#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "storage/encoded_batch.h"
#include "storage/io_pipeline.h"
#include "storage/log_format.h"
#include "storage/manifest.h"

namespace pagepool {

// A log file with the values that are needed to interpret it.
struct LogRing {
  // Opens the log at `path` for reading, and reads its header tag.
  static Result<LogRing> open_file(const std::string& path, const InstanceRecord& instance);

  [[nodiscard]] BatchGeometry get_geometry() const { return BatchGeometry::create(instance); }
  [[nodiscard]] std::uint64_t get_offset_bytes(Lsn lsn) const {
    return lsn % instance.log_block_count * kBlockSizeBytes;
  }
  [[nodiscard]] std::uint64_t count_blocks_until_wrap(Lsn lsn) const {
    return instance.log_block_count - lsn % instance.log_block_count;
  }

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

  SharedFile file;
  InstanceRecord instance;
  HeaderTag header_tag;
  // If not null, it receives the LSNs of the restorable images, and none is written back.
  std::set<Lsn>* unstored_repair_lsns = nullptr;
};

struct LogScan {
  std::vector<DecodedBatch> batches;  // Consecutive from the first LSN; images are not verified.
  Lsn end_lsn = 0;
  // The highest values in `batches` and in the headers that were found from end_lsn on.
  Lsn durable_lsn = 0;
  std::uint64_t epoch = 0;
};

// Reads the batch headers from `first_lsn`, which is a batch boundary, to the end of the log. It
// takes those that it can from the log summary at `summary_path`, which need not exist.
Result<LogScan> scan_log(const LogRing& ring, Lsn first_lsn, IoPipeline& pipeline,
                         const std::string& summary_path = "");

}  // namespace pagepool
