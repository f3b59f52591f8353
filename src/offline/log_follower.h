#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "storage/log_scanner.h"

namespace pagepool {

// Reads the batches of a log that a server may be writing, in LSN order. It takes no lock and never
// delays the server, which can therefore overwrite batches before they are read.
class LogFollower {
 public:
  // Receives every image of a batch. `is_intact` is false for a corrupt image of a durable batch.
  using ImageVisitor = std::function<Status(PageKey key, PageVersion version,
                                            std::span<const std::byte> image, bool is_intact)>;
  struct Visitor {
    ImageVisitor visit_image;
    std::function<Status(const VolumeRecord& record, Lsn lsn)> visit_volume_record;
  };

  enum class Outcome : std::uint8_t {
    kReachedEnd,  // Every batch that was published before the call has been visited.
    kOverrun,     // Batches were overwritten; the follower has skipped to the current tail.
  };

  // Starts at manifest.tail_lsn.
  static Result<LogFollower> create(const DataPaths& paths, const Manifest& manifest);

  // Fails if the instance has been started since create().
  Result<Outcome> read_batches(const Visitor& visitor);

  // Searches past the current position for proof that the next batch is durable. read_batches()
  // then treats damage to that batch as corruption, and not as the end of the log.
  Status find_durable_lsn();
  // The same for other proof that the server has published the log below `lsn`.
  void raise_durable_lsn(Lsn lsn) { durable_lsn_ = std::max(durable_lsn_, lsn); }

  // A batch is readable before the server publishes it, and is erased if its write then fails.
  // Returns whether a visited batch with pages or a volume record can still have either outcome.
  [[nodiscard]] bool has_undecided_batches() const;
  // Returns whether the log still has those visited batches that no successor proves published.
  Result<bool> verify_last_batches();
  // Makes the last batches of a killed server durable. No server may be using the log.
  Status sync_log() const;

  [[nodiscard]] Lsn get_next_lsn() const { return next_lsn_; }
  // Of the batch that ends at get_next_lsn(), or 0 if it is unknown.
  [[nodiscard]] std::uint32_t find_last_header_checksum() const;
  // As read by the last read_batches(); its tail is at most get_next_lsn().
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }

 private:
  struct VisitedBatch {
    Lsn lsn;
    std::uint32_t checksum;
  };

  Result<std::span<const std::byte>> read_window(std::uint64_t block_count);
  // Removes the visited batches from `window`, and returns false if the next one is invalid rather
  // than beyond it. Batches below `durable_lsn` are visited even if their images are corrupt.
  Result<bool> visit_window(std::span<const std::byte>& window, Lsn durable_lsn,
                            const Visitor& visitor);
  bool try_repair_images(const BatchHeader& header, std::span<const std::byte> window);
  [[nodiscard]] std::optional<DecodedBatch> decode_next_header(
      std::span<const std::byte> window) const;
  [[nodiscard]] std::uint64_t count_blocks(const BatchHeader& header) const;
  Status reload_manifest();

  DataPaths paths_;
  Manifest manifest_;
  LogRing ring_;
  AlignedBuffer page_;  // The last one that was decompressed.
  AlignedBuffer buffer_;
  Status read_status_;      // Of the last window.
  Lsn unreadable_lsn_ = 0;  // Its last unreadable block, or 0.
  Lsn next_lsn_ = 0;
  Lsn durable_lsn_ = 0;
  bool has_searched_log_ = false;  // With find_durable_lsn().
  std::optional<std::uint32_t> previous_checksum_;
  // Those with pages or a volume record at or above the durable_lsn of the last visited header.
  std::deque<VisitedBatch> last_batches_;
};

}  // namespace pagepool
