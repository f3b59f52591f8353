#pragma once

#include <map>
#include <string>
#include <vector>

#include "offline/volume_observer.h"
#include "storage/checksum_loader.h"
#include "storage/log_scanner.h"

namespace pagepool {

struct LsnRange {
  Lsn first_lsn = 0;
  Lsn end_lsn = 0;
};

// What a log file still contains at or above some LSN.
struct LogRemainder {
  std::vector<LoggedPage> images;  // In LSN order. A reader verifies their checksums.
  std::vector<LsnRange> gaps;      // Acknowledged batches that are overwritten or unreadable.
  Lsn end_lsn = 0;                 // Of the last batch or gap.
  Lsn highest_next_lsn = 0;        // Of any header in the file, or 0 if it has none.
  std::map<Lsn, VolumeRecord> volume_records;
  // Whether a part was written by a release that did not log volume operations.
  bool has_format_1_batches = false;
  bool has_unreadable_end = false;  // A read error may hide acknowledged batches after end_lsn.
  std::uint32_t predecessor_checksum = 0;  // Of the batch that ends at that LSN, or 0 if unknown.
  std::vector<Lsn> adoption_lsns;          // Of the batches that allocate_unlogged_version() wrote.
};

// Reads the whole ring, so unlike scan_log() it needs no tail, continues after a gap and tolerates
// read errors. `first_lsn` is a batch boundary. The log was durable at least up to `durable_lsn`. A
// torn tail is omitted, as in recovery. ring.instance may be that of an earlier epoch, and
// ring.file is null if the file is lost.
[[nodiscard]] LogRemainder search_log(const LogRing& ring, Lsn first_lsn, Lsn durable_lsn);

// Returns "from lsn=16 to lsn=48 (128 KiB of log)".
[[nodiscard]] std::string format_lsn_range(LsnRange range);

// Gives the log at `path` a second name, so that it outlasts its replacement. On a file system
// without hard links, that is a copy.
Status retain_log_file(const std::string& log_path, std::uint64_t epoch,
                       const VolumeObserver& observer);

}  // namespace pagepool
