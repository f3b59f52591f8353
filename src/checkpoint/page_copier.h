#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>

#include "access/page_reader.h"
#include "checkpoint/log_read_ahead.h"
#include "platform/background_task.h"
#include "storage/data_paths.h"

namespace pagepool {

// How many pages ahead of its copies a caller prefetches.
inline constexpr std::size_t kPrefetchDistance = 128;

// Gets verified copies of dirty pages for a checkpoint, from the pool or from disk. No call blocks.
class PageCopier {
 public:
  enum class Outcome : std::uint8_t {
    kCopied,
    kPending,     // Repeat the call in a later step.
    kSuperseded,  // The page has another version by now, or no longer exists.
    // The only image is damaged. Store its checksum without it, which keeps the older version in
    // the volume file from being served.
    kLost,
  };

  // `wake` ends the sleep of this process. It is called on another thread.
  PageCopier(Participant& participant, const DataPaths& paths, const PageFiles& files,
             IoQueue& queue, BufferPool& buffers, std::function<void()> wake)
      : participant_(participant),
        shared_(participant.get_shared_state()),
        page_table_(shared_),
        reader_(participant, files),
        log_reader_(shared_, files.log, queue, buffers),
        paths_(paths),
        files_(files),
        wake_(std::move(wake)) {}

  // With `is_in_log_order`, the images that follow this one in the log are read with it.
  Result<Outcome> copy_page(PageKey key, Lsn lsn, std::span<std::byte> destination,
                            bool is_in_log_order = false);

  // Copies `image`, which the caller has read, if it is intact and `lsn` is the page's version.
  // Otherwise a compressed image leaves `destination` with unspecified contents.
  [[nodiscard]] bool copy_image(PageKey key, Lsn lsn, std::span<const std::byte> image,
                                std::span<std::byte> destination);

  // Returns false if the buffers for prefetching are all in use.
  bool prefetch_page(PageKey key, Lsn lsn) {
    return !page_table_.load_entry(key).is_stored_at(lsn) ||
           reader_.prefetch_page(key, ReadMode::kMaintenance);
  }

  // Logs the unreadable images that a commit has given up.
  void report_lost_images();

  void process_completions() { reader_.process_completions(); }
  // Returns how long the caller may sleep.
  Duration submit_reads() {
    reader_.submit_reads();
    return reader_.get_sleep_limit();
  }
  [[nodiscard]] int get_io_descriptor() const { return reader_.get_io_descriptor(); }

 private:
  Result<Outcome> handle_read_error(PageKey key, Lsn lsn, int system_errno);
  // Increments and returns counts[lsn].
  std::uint32_t count_failed_read(std::map<Lsn, std::uint32_t>& counts, Lsn lsn) const;

  Participant& participant_;
  const SharedState& shared_;
  PageTable page_table_;
  PageReader reader_;
  LogReadAhead log_reader_;
  const DataPaths& paths_;
  const PageFiles& files_;
  std::function<void()> wake_;
  BackgroundTask probe_task_;
  std::map<Lsn, PageKey> lost_images_;  // A repeated round may still read them.
  // By image, while the rest of its disk was readable. A round and the sweep can each have one.
  std::map<Lsn, std::uint32_t> failed_read_counts_;
  std::map<Lsn, std::uint32_t> mismatched_read_counts_;  // By image.
};

}  // namespace pagepool
