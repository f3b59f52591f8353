#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <string>

#include "access/page_fetcher.h"
#include "pool/frame_allocator.h"
#include "pool/frame_holder.h"
#include "pool/page_table.h"
#include "registry/participant.h"

namespace pagepool {

enum class ReadMode : std::uint8_t {
  kCached,       // A miss enters the pool, and a hit counts for the eviction policy.
  kScan,         // Neither, so the working set stays as it is.
  kMaintenance,  // As kScan, and the read is not counted in the statistics.
};

struct ReadResult {
  // The page is being read from disk, or all read buffers are in use.
  [[nodiscard]] bool is_pending() const { return code == ErrorCode::kBusy; }

  // kOk, kBusy, kNotFound (volume), kOutOfRange, kCorruption, kIo, or kResourceExhausted (pins).
  ErrorCode code = ErrorCode::kOk;
  int system_errno = 0;  // For kIo.
  Lsn version = kUnwrittenLsn;
};

// Returns the cause of a failed read, as a clause that does not name the page.
[[nodiscard]] std::string describe_read_error(const ReadResult& result);

// Reads pages for one participant, without blocking. A pending read needs no cancellation and no
// state in the caller, which repeats the same call after process_completions() has returned true.
// A read takes effect in the call that returns its result.
//
//   step:   process_completions(); read_page() for each request; submit_reads();
//   sleep:  until get_io_descriptor() is readable, for at most get_sleep_limit()
class PageReader {
 public:
  PageReader(Participant& participant, const PageFiles& files);

  // Copies the page to `destination`, whose contents are unspecified unless the result is kOk.
  [[nodiscard]] ReadResult read_page(PageKey key, std::byte* destination,
                                     ReadMode mode = ReadMode::kCached);

  // Sets `page` to the page's bytes, which stay unchanged until unpin_page(), across steps. A
  // participant has at most kMaxPinCount pins.
  [[nodiscard]] ReadResult pin_page(PageKey key, const std::byte*& page);

  // Returns false if `page` is not pinned. It needs no step.
  bool unpin_page(const std::byte* page);

  // Starts reading a page that is not cached, and ignores an invalid key. Returns false if the
  // buffers for prefetching are all in use. Unless `mode` is kCached, read the page soon.
  bool prefetch_page(PageKey key, ReadMode mode = ReadMode::kCached);

  // Verifies and caches the pages that have arrived. Returns true if a pending read may advance.
  bool process_completions();

  // Passes the reads started since the last call to the kernel. It needs no step.
  void submit_reads() { fetcher_.submit_reads(); }

  // Returns -1 until the first miss, and then always the same descriptor.
  [[nodiscard]] int get_io_descriptor() const { return fetcher_.get_io_descriptor(); }
  [[nodiscard]] Duration get_sleep_limit() const { return fetcher_.get_sleep_limit(); }
};

}  // namespace pagepool
