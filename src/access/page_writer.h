#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "pool/frame_allocator.h"
#include "pool/frame_holder.h"
#include "pool/ordering_list.h"
#include "registry/participant.h"
#include "registry/waker.h"
#include "storage/page_record.h"

namespace pagepool {

// A page as the primary has logged it.
struct LoggedRecord {
  std::span<const std::byte> bytes;  // Empty if a later page of the write has the same key.
  std::uint32_t checksum;
};

struct PageWrite {
  PageKey key;
  const std::byte* data;  // Null if `logged` has no record.
  Lsn expected_version = kAnyVersion;
  const LoggedRecord* logged = nullptr;  // Only for a page of another member's packed batch.
};

enum class SubmitStatus : std::uint8_t {
  kSubmitted,
  kChannelFull,  // Repeat the call after consuming the result of an earlier write.
  kNoFrames,     // The write is queued. Repeat the call when the channel's owner is woken.
};

// Submits durable writes for one participant, without blocking.
class PageWriter {
 public:
  PageWriter(Participant& participant, const Waker& waker);

  // Copies 1 to kMaxWritePageCount pages and submits them as one atomic write, inside a step. The
  // wal_writer checks the keys and versions. The write's position is the channel's submitted_count
  // before the call. Once completed_count exceeds it, the channel's owner is woken and the result
  // is in Channel::get_write(position). Results from `consumed_count` on are not overwritten.
  // The write also depends on the first `condition_count` elements of Channel::conditions.
  [[nodiscard]] SubmitStatus submit_write(ChannelIndex channel_index, std::uint64_t consumed_count,
                                          std::span<const PageWrite> pages, std::uint64_t tag,
                                          std::uint32_t condition_count = 0,
                                          WriteDeferral deferral = {});

 private:
  [[nodiscard]] bool is_next_write_valid(Channel& channel, std::span<const PageWrite> pages) const;
  SubmitStatus request_admission(ChannelIndex channel_index, WriteAdmission previous,
                                 std::uint32_t page_count, AdmissionState state);
  [[nodiscard]] std::optional<StagedPage> stage_page(const PageWrite& page);
  void stage_records(Channel& channel, const WriteRequest& write, std::span<const PageWrite> pages);

  Participant& participant_;
  const SharedState& shared_;
  const Waker& waker_;
  FrameHolder holder_;
  FrameAllocator allocator_;
  OrderingList list_{shared_};
  std::optional<PageCompressor> compressor_;  // Unless all pages are logged plain.
};

// Returns the cause of a failed write, as a clause that does not name the page.
[[nodiscard]] std::string describe_write_error(const SharedState& shared,
                                               const WriteResult& result);

}  // namespace pagepool
