#include "access/page_writer.h"

#include <algorithm>
#include <system_error>

#include "access/access_sampling.h"
#include "access/commit_dependencies.h"
#include "access/write_admission.h"
#include "base/check.h"
#include "base/checksum.h"
#include "pool/volume_table.h"
#include "registry/channels.h"

namespace pagepool {

PageWriter::PageWriter(Participant& participant, const Waker& waker)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      waker_(waker),
      holder_(participant),
      allocator_(shared_, holder_) {
  const InstanceConfig& config = shared_.get_config();
  if (config.has_feature(TestFeature::kPackedLog) && config.compression == Compression::kLz4)
    compressor_.emplace(config.page_size_bytes);
}

SubmitStatus PageWriter::submit_write(ChannelIndex channel_index, std::uint64_t consumed_count,
                                      std::span<const PageWrite> pages, std::uint64_t tag,
                                      std::uint32_t condition_count, WriteDeferral deferral) {
  PAGEPOOL_CHECK(!pages.empty() && pages.size() <= kMaxWritePageCount, "page_count={}",
                 pages.size());
  Channel& channel = shared_.channels[channel_index];
  const std::uint64_t position = channel.submitted_count.load();
  const std::uint64_t completed_count = channel.completed_count.load();
  if (position - std::min(consumed_count, completed_count) >= kChannelWriteCapacity)
    return SubmitStatus::kChannelFull;
  // An idle channel starts at page position 0 again, so most channels touch little memory.
  WriteRequest write{.tag = tag,
                     .page_count = static_cast<std::uint32_t>(pages.size()),
                     .condition_count = condition_count,
                     .deferral = deferral};
  if (completed_count < position) {
    const WriteRequest& previous_write = channel.get_write(position - 1);
    write.first_page_position = previous_write.first_page_position + previous_write.page_count;
    const std::uint32_t staged_page_count =
        write.first_page_position - channel.get_write(completed_count).first_page_position;
    if (staged_page_count + write.page_count > channel.pages.size()) {
      return SubmitStatus::kChannelFull;
    }
  }
  LogState& log = shared_.header->log;
  const WriteAdmission admission = channel.admission.load();
  const bool is_granted =
      admission.state == AdmissionState::kGranted && admission.page_count == write.page_count;
  const WriteClass write_class = get_write_class(write.page_count);
  if (!is_granted && (log.requires_grant[static_cast<std::size_t>(write_class)].load() ||
                      get_remaining_page_budget(shared_, write_class) < 0)) {
    return request_admission(channel_index, admission, write.page_count, AdmissionState::kWaiting);
  }

  for (std::uint32_t page_index = 0; page_index < write.page_count; ++page_index) {
    const std::optional<StagedPage> staged_page = stage_page(pages[page_index]);
    if (!staged_page) {
      holder_.free_held_frames();
      return request_admission(
          channel_index, admission, write.page_count,
          is_granted ? AdmissionState::kWaitingAgain : AdmissionState::kWaiting);
    }
    channel.get_page(write, page_index) = *staged_page;
    participant_.report_progress();
  }
  if (compressor_ && has_record_frame_budget(shared_, write.page_count))
    stage_records(channel, write, pages);
  channel.get_write(position) = write;
  if (deferral.is_deferred) channel.get_early_version(position).store_release(0);
  const OrderingListHead head = deferral.is_deferred ? list_.load_head() : OrderingListHead{};
  const bool can_append = head.is_open && is_next_write_valid(channel, pages);
  holder_.submit_held_frames(channel_index, position + 1);
  const std::optional<Lsn> version =
      can_append ? list_.try_append_write(head, channel_index, position) : std::nullopt;
  if (version) channel.get_early_version(position).store_release(*version);
  count_unpublished_pages(log, write.page_count, /*sign=*/1);
  if (admission.state != AdmissionState::kNone) channel.admission.store({admission.sequence});
  // A system call would take longer than the rest of the write, so it is left to the flush.
  if (!version || list_.is_half_full())
    notify_service(shared_, waker_, ServiceId::kWalWriter, channel_index);
  for (const PageWrite& page : pages) sample_access(shared_, page.key, /*is_write=*/true);
  return SubmitStatus::kSubmitted;
}

// Whether the write that is about to be submitted needs no decision of the wal_writer, and all
// earlier ones of its channel are ordered.
bool PageWriter::is_next_write_valid(Channel& channel, std::span<const PageWrite> pages) const {
  const std::uint64_t position = channel.submitted_count.load();
  if (channel.completed_count.load() < position &&
      channel.get_early_version(position - 1).load() == 0) {
    return false;
  }
  const WriteRequest& request = channel.get_write(position);
  if (!shared_.header->stream.has_lock_epoch(request.deferral.lock_epoch)) return false;
  return request.condition_count == 0 && !channel.follows_lost_write(request) &&
         request.deferral.dependency_lsn >= shared_.header->deferred.discarded_lsn.load() &&
         std::ranges::all_of(pages, [this](const PageWrite& page) {
           return page.expected_version == kAnyVersion &&
                  check_page_key(shared_, page.key) == ErrorCode::kOk &&
                  PageTable(shared_).observe_record(page.key).entry != nullptr;
         });
}

// A repeated call keeps the position in the queue. It still notifies the wal_writer, which a killed
// predecessor may not have done.
SubmitStatus PageWriter::request_admission(ChannelIndex channel_index, WriteAdmission previous,
                                           std::uint32_t page_count, AdmissionState state) {
  if (!previous.is_waiting() || previous.page_count != page_count) {
    shared_.channels[channel_index].admission.store(
        {previous.sequence + 1, static_cast<std::uint16_t>(page_count), state});
  }
  notify_service(shared_, waker_, ServiceId::kWalWriter, channel_index);
  return SubmitStatus::kNoFrames;
}

std::optional<StagedPage> PageWriter::stage_page(const PageWrite& page) {
  if (page.data == nullptr) {
    return StagedPage{.key = page.key,
                      .expected_version = page.expected_version,
                      .checksum = page.logged->checksum,
                      .is_superseded = true,
                      .is_omitted = true,
                      .has_frame = false};
  }
  const std::optional<FrameReference> frame =
      allocator_.allocate_protected_frame(/*usage_count=*/0);
  if (!frame) return std::nullopt;
  const std::span<std::byte> frame_data(participant_.get_mapping().get_frame_data(frame->index),
                                        shared_.get_config().page_size_bytes);
  copy_shared_bytes(frame_data.data(), page.data, frame_data.size());
  shared_.descriptors[frame->index].key.store_release(page.key);
  return StagedPage{*frame, page.key, page.expected_version, compute_page_checksum(frame_data)};
}

// It follows the plain frames, which the write cannot do without. A page stays plain if it does not
// compress, or if no frame is left for its record.
void PageWriter::stage_records(Channel& channel, const WriteRequest& write,
                               std::span<const PageWrite> pages) {
  const std::uint32_t page_size_bytes = shared_.get_config().page_size_bytes;
  PoolMapping& mapping = participant_.get_mapping();
  std::optional<FrameReference> frame;
  std::uint32_t used_bytes = 0;  // Of `frame`.
  for (std::uint32_t page_index = 0; page_index < write.page_count; ++page_index) {
    StagedPage& page = channel.get_page(write, page_index);
    // The frame is the source, because an application can change its buffer during the call.
    const std::span<const std::byte> record =
        pages[page_index].logged != nullptr
            ? pages[page_index].logged->bytes
            : compressor_->compress_page(
                  {mapping.get_frame_data(page.frame.index), page_size_bytes});
    participant_.report_progress();
    if (record.empty() || record.size() == page_size_bytes) continue;
    if (!frame || used_bytes + record.size() > page_size_bytes) {
      frame = allocator_.allocate_protected_frame(/*usage_count=*/0);
      if (!frame) return;
      used_bytes = 0;
    }
    copy_shared_bytes(mapping.get_frame_data(frame->index) + used_bytes, record.data(),
                      record.size());
    page.record = {*frame, static_cast<std::uint16_t>(used_bytes),
                   static_cast<std::uint16_t>(record.size())};
    used_bytes += record.size();
  }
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
    case ErrorCode::kReadOnly:
      return "this member is not its group's serving primary; nothing was written";
    case ErrorCode::kUnavailable:
      return kLostDependencyText;
    default:
      if (result.code == ErrorCode::kOutcomeUnknown && result.log_errno == 0) {
        return "this member stopped being its group's primary; the outcome of this write is "
               "unknown";
      }
      if (result.code == ErrorCode::kIo && result.lsn == kUnloadedLsn)
        return "the page's version cannot be read from the store's map; nothing was written";
      if (result.checkpoint_errno != 0) {
        return fmt::format("the log is full because checkpoints fail ({}); nothing was written",
                           std::generic_category().message(result.checkpoint_errno));
      }
      if (result.log_errno == 0) return log.files.get_error().message + "; nothing was written";
      return fmt::format(
          "the log cannot be written ({}); {}; writes resume once the disk accepts them",
          std::generic_category().message(result.log_errno),
          result.code == ErrorCode::kOutcomeUnknown ? "the outcome of this write is unknown"
                                                    : "nothing was written");
  }
}

}  // namespace pagepool
