#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "access/commit_dependencies.h"
#include "access/page_fetcher.h"
#include "pool/frame_allocator.h"
#include "pool/frame_holder.h"
#include "pool/page_table.h"
#include "registry/participant.h"

namespace pagepool {

struct ReadResult {
  // The page is being read from disk, or its read is queued.
  [[nodiscard]] bool is_pending() const { return code == ErrorCode::kBusy; }

  // kBusy, kNotFound (volume), kOutOfRange, kResourceExhausted (pins), or a Fetch::code.
  ErrorCode code = ErrorCode::kOk;
  bool is_mapping_error = false;  // Then `code` is that of PoolMapping::check_access().
  int system_errno = 0;           // Of a failed disk read or mapping.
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
  // A client's read first waits for earlier deferred writes; see awaits_deferred_write().
  [[nodiscard]] ReadResult read_page(PageKey key, std::byte* destination, ReadMode mode,
                                     Lsn& deferred_end_lsn) {
    return dependencies_ == nullptr && deferred_pages_.is_empty()
               ? read_page(key, destination, mode)
               : read_deferred_page(key, destination, mode, deferred_end_lsn);
  }
  // Copies the newest committed version.
  [[nodiscard]] ReadResult read_page(PageKey key, std::byte* destination,
                                     ReadMode mode = ReadMode::kCached);

  // Whether a request must wait for the commit of a deferred write to `key`, which wakes the slot.
  // `deferred_end_lsn` is 0 at the start of the request, and then excludes later writes.
  [[nodiscard]] bool awaits_deferred_write(PageKey key, Lsn& deferred_end_lsn);
  // Whether that has returned true since process_completions().
  [[nodiscard]] bool awaits_commit() const { return awaits_commit_; }

  // Whether a request must wait, as for a disk read, until the version of `key` is loaded.
  [[nodiscard]] bool awaits_version(PageKey key);

  // Unless null, clients' reads return deferred writes at once, and record them in `dependencies`.
  void set_dependencies(CommitDependencies* dependencies) { dependencies_ = dependencies; }

  // Sets `page` to the page's bytes, which stay unchanged until unpin_page(), across steps. They
  // are a private copy if the frame is reserved for writes. A participant has at most kMaxPinCount
  // pins.
  [[nodiscard]] ReadResult pin_page(PageKey key, const std::byte*& page, Lsn& deferred_end_lsn);

  // Returns false if `page` is not pinned. It needs no step.
  bool unpin_page(const std::byte* page);

  // Starts reading a page that is not cached, and ignores an invalid key. Returns false if the
  // client has its share of the disk reads, or the page's leaf is unloaded. Call it for cached
  // pages too, so that reads span them.
  bool prefetch_page(PageKey key, ReadMode mode = ReadMode::kCached);

  // Verifies and caches the pages that have arrived. Returns true if a pending read may advance.
  bool process_completions();

  // Passes the reads started since the last call to the kernel. It needs no step.
  void submit_reads() { fetcher_.submit_reads(); }

  // For constructing a ReadClient.
  [[nodiscard]] PageFetcher& get_fetcher() { return fetcher_; }

  // Returns -1 until the first miss, and then always the same descriptor.
  [[nodiscard]] int get_io_descriptor() const { return fetcher_.get_io_descriptor(); }
  // Returns Duration::max() if there is no limit.
  [[nodiscard]] Duration get_sleep_limit() const { return fetcher_.get_sleep_limit(); }

 private:
  [[nodiscard]] std::optional<PageVersion> load_stored_version(PageKey key);
  void request_version(PageKey key);
  [[nodiscard]] ReadResult get_pending_result(PageKey key, Lsn lsn) const;
  [[nodiscard]] ReadResult read_deferred_page(PageKey key, std::byte* destination, ReadMode mode,
                                              Lsn& deferred_end_lsn);
  void record_dependency(Lsn version);
  // These return nothing if the entry has changed, so that the caller starts again.
  [[nodiscard]] std::optional<ReadResult> read_stored_page(PageKey key, std::byte* destination,
                                                           ReadMode mode);
  [[nodiscard]] std::optional<ReadResult> pin_stored_page(PageKey key, std::uint32_t pin_index,
                                                          const std::byte*& page);
  [[nodiscard]] std::optional<ReadResult> find_mapping_error();
  [[nodiscard]] [[gnu::cold]] std::optional<ReadResult> evict_unmapped_frame(FrameIndex index);
  // Points `page` at the pin's private buffer, and returns that for the caller to fill.
  [[nodiscard]] std::byte* select_private_copy(std::uint32_t pin_index, const std::byte*& page);
  [[nodiscard]] ReadResult consume_fetch(Fetch& fetch, ReadMode mode);
  bool cache_fetch(Fetch& fetch, std::uint8_t usage_count);
  void record_resident_read(PageKey key, FrameDescriptor& descriptor, ReadMode mode);
  [[nodiscard]] std::optional<std::uint32_t> find_unused_pin();

  const SharedState& shared_;
  PoolMapping& mapping_;
  ProcessSlot& slot_;
  SlotIndex slot_index_;
  std::uint32_t page_size_bytes_;
  FrameIndex frames_per_extent_;
  PageTable page_table_;
  DeferredPages deferred_pages_{shared_};
  CommitDependencies* dependencies_ = nullptr;
  bool awaits_commit_ = false;
  FrameHolder holder_;
  FrameAllocator allocator_;
  PageFetcher fetcher_;
  std::vector<const std::byte*> pinned_pages_;  // By pin index; null if unused.
  std::vector<AlignedBuffer> private_copies_;   // By pin index; allocated at the first use.
};

}  // namespace pagepool
