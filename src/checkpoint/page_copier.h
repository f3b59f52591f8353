#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "access/page_reader.h"
#include "platform/background_task.h"

namespace pagepool {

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
  PageCopier(Participant& participant, PageReader& reader, const PageFiles& files,
             std::function<void()> wake)
      : participant_(participant),
        shared_(participant.get_shared_state()),
        page_table_(shared_),
        reader_(reader),
        files_(files),
        wake_(std::move(wake)) {}

  Result<Outcome> copy_page(PageKey key, Lsn lsn, std::span<std::byte> destination);

 private:
  Result<Outcome> handle_read_error(PageKey key, Lsn lsn, int system_errno);

  Participant& participant_;
  const SharedState& shared_;
  PageTable page_table_;
  PageReader& reader_;
  const PageFiles& files_;
  std::function<void()> wake_;
  BackgroundTask probe_task_;
  Lsn unreadable_lsn_ = 0;
  std::uint32_t failed_read_count_ = 0;  // Of that image, while the rest of its disk was readable.
};

}  // namespace pagepool
