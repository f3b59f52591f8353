#include "access/page_writer.h"

#include <system_error>

#include "access/access_sampling.h"
#include "base/check.h"
#include "base/checksum.h"
#include "pool/volume_table.h"
#include "registry/channels.h"

namespace pagepool {
namespace {

// A stalled log must not turn the whole cache into unpublished writes.
constexpr std::uint32_t kFramesPerUnpublishedPage = 4;

}  // namespace

PageWriter::PageWriter(Participant& participant, const Waker& waker)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      waker_(waker),
      holder_(participant),
      allocator_(shared_, holder_) {}

SubmitStatus PageWriter::submit_write(ChannelIndex channel_index, std::uint64_t consumed_count,
                                      std::span<const PageWrite> pages, std::uint64_t tag,
                                      std::uint32_t condition_count) {
  PAGEPOOL_CHECK(!pages.empty() && pages.size() <= kMaxWritePageCount, "page_count={}",
                 pages.size());
  Channel& channel = shared_.channels[channel_index];
  const std::uint64_t position = channel.submitted_count.load();
  if (position - consumed_count >= kChannelWriteCapacity) return SubmitStatus::kChannelFull;
  // An idle channel starts at page position 0 again, so most channels touch little memory.
  WriteRequest write{.tag = tag,
                     .page_count = static_cast<std::uint32_t>(pages.size()),
                     .condition_count = condition_count};
  if (const std::uint64_t completed_count = channel.completed_count.load();
      completed_count < position) {
    const WriteRequest& previous_write = channel.get_write(position - 1);
    write.first_page_position = previous_write.first_page_position + previous_write.page_count;
    const std::uint32_t staged_page_count =
        write.first_page_position - channel.get_write(completed_count).first_page_position;
    if (staged_page_count + write.page_count > channel.pages.size()) {
      return SubmitStatus::kChannelFull;
    }
  }
  Atomic<std::int64_t>& unpublished_page_count = shared_.header->log.unpublished_page_count;
  if (unpublished_page_count.load() >
      shared_.header->allocator.allocation_limit.load() / kFramesPerUnpublishedPage) {
    return SubmitStatus::kNoFrames;
  }

  for (std::uint32_t page_index = 0; page_index < write.page_count; ++page_index) {
    const std::optional<StagedPage> staged_page = stage_page(pages[page_index]);
    if (!staged_page) {
      holder_.free_held_frames();
      return SubmitStatus::kNoFrames;
    }
    channel.get_page(write, page_index) = *staged_page;
    participant_.report_progress();
  }
  channel.get_write(position) = write;
  holder_.submit_held_frames(channel_index, position + 1);
  unpublished_page_count.fetch_add(write.page_count);
  notify_service(shared_, waker_, ServiceId::kWalWriter, channel_index);
  for (const PageWrite& page : pages) sample_access(shared_, page.key, /*is_write=*/true);
  return SubmitStatus::kSubmitted;
}

std::optional<StagedPage> PageWriter::stage_page(const PageWrite& page) {
  const std::optional<FrameReference> frame =
      allocator_.allocate_frame(PageTable(shared_).load_entry(page.key));
  if (!frame) return std::nullopt;
  const std::span<std::byte> frame_data(participant_.get_mapping().get_frame_data(frame->index),
                                        shared_.get_config().page_size_bytes);
  copy_shared_bytes(frame_data.data(), page.data, frame_data.size());
  shared_.descriptors[frame->index].key.store_release(page.key);
  return StagedPage{*frame, page.key, page.expected_version, compute_crc32c(frame_data)};
}

std::string describe_write_error(const SharedState& shared, const WriteResult& result) {
  const LogState& log = shared.header->log;
  switch (result.code) {
    case ErrorCode::kConflict:
      return fmt::format("the page has version {}", result.lsn);
    case ErrorCode::kNotFound:
    case ErrorCode::kOutOfRange:
      return describe_key_error(result.code);
    case ErrorCode::kResourceExhausted:
      return "the page table cannot grow; nothing was written";
    default:
      if (result.checkpoint_errno != 0) {
        return fmt::format("the log is full because checkpoints fail ({}); nothing was written",
                           std::generic_category().message(result.checkpoint_errno));
      }
      if (log.write_errno.load() == 0)
        return log.files.get_error().message + "; nothing was written";
      return fmt::format(
          "the log cannot be written ({}); {}; repair the disk and restart the server",
          std::generic_category().message(log.write_errno.load()),
          result.code == ErrorCode::kOutcomeUnknown ? "the outcome of this write is unknown"
                                                    : "nothing was written");
  }
}

}  // namespace pagepool
