#include "checkpoint/volume_manager.h"

#include <limits>
#include <system_error>

#include "base/failpoint.h"
#include "base/log.h"
#include "pool/page_table.h"
#include "pool/page_versions.h"
#include "registry/service.h"
#include "storage/reserve_file.h"
#include "storage/space_reservation.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);
// An operation waits this long for the spare file's space while checkpoints fail.
constexpr Duration kFailingSweepTimeout = std::chrono::milliseconds(500);
constexpr std::uint32_t kMaxClearedEntriesPerStep = 65536;
constexpr const char* kNotPrimaryMessage =
    "this member is not the primary of its group, so the volume operation has no effect";
constexpr const char* kSteppedDownMessage =
    "this member has stepped down, so the volume operation may or may not take effect";

// Writing that many checksum blocks later could delay a checkpoint round, so the operation does it.
bool is_large_range(ChecksumBlockRange blocks) {
  return blocks.end_index - blocks.first_index > CatalogWriter::kMaxUnstoredBlockCount;
}

// After a snapshot, the record of a deletion needs disk space before the deletion frees any.
void free_space_for_record(const DataPaths& paths, const LogState& log) {
  constexpr std::uint64_t kRecordSpaceBytes = kMiB;
  constexpr Duration kResumeTimeout = std::chrono::milliseconds(500);
  const auto is_log_stopped = [&] { return is_full_disk_errno(log.write_errno.load()); };
  while (is_log_stopped() && shrink_reserve(paths, kRecordSpaceBytes)) {
    const TimePoint deadline = get_time() + kResumeTimeout;
    while (is_log_stopped() && get_time() < deadline) sleep_for(kPollInterval);
  }
  const Result<File> file = File::open_path(paths.get_log_path(), O_PATH);
  if (file && file->get_disk_space().value_or(DiskSpace{}).free_bytes < kRecordSpaceBytes &&
      count_unreserved_bytes(paths.get_log_path()) != 0) {
    shrink_reserve(paths, kRecordSpaceBytes);
  }
}

}  // namespace

VolumeManager::VolumeManager(const SharedState& shared, Waker& waker, const DataPaths& paths,
                             const VolumeFileWriter& checkpoint_writer,
                             CatalogWriter& catalog_writer, SpareSpace& spare)
    : shared_(shared),
      operation_(shared.header->volume_operation),
      waker_(waker),
      paths_(paths),
      checkpoint_writer_(checkpoint_writer),
      catalog_writer_(catalog_writer),
      spare_(spare),
      volume_table_(shared),
      node_reclaimer_(shared),
      ready_channels_(shared, ServiceId::kCheckpointer) {
  for (const VolumeSlot& slot : shared.volumes.first(shared.header->used_volume_count.load())) {
    volume_ids_.record_id(slot.last_id.load(), slot.status.load().id != 0);
  }
  // A predecessor may have died between a reply and its wake-up.
  const Channel& channel = shared.channels[operation_.channel_index];
  if (channel.mailbox.completed_count.load() > operation_.request_position) {
    operation_.is_active.store(false);
    waker.wake_slot(channel.owner_slot_index.load());
  }
  if (!operation_.is_active.load()) return;
  stage_ = Stage::kReserve;
  if (operation_.submitted_number.load() == operation_.record_number) submit_record();
}

// Not while the operation waits for log space, or for writes that may need a checkpoint.
VolumeId VolumeManager::get_excluded_volume() const {
  if (stage_ == Stage::kDiscard) return operation_.preallocated_volume_id.load();
  const bool uses_files = stage_ == Stage::kAllocate || stage_ >= Stage::kClear;
  return uses_files ? operation_.record.id : 0;
}

Duration VolumeManager::run_step() {
  const std::optional<Status> result = task_.take_result();
  if (!result) return task_.is_pending() ? kMaxServiceSleep : advance_stage();
  // That only wastes disk space.
  if (stage_ >= Stage::kRelease && !*result) log_warning("{}", result->error().message);
  if (stage_ == Stage::kRelease) {
    finish_operation(std::exchange(result_, {}));
  } else if (stage_ == Stage::kDiscard) {
    operation_.preallocated_volume_id.store(0);
    stage_ = Stage::kIdle;
  } else if (*result) {
    finish_allocation();
  } else if (!is_full_disk_errno(result->error().system_errno) || !try_reclaim_space()) {
    cancel_operation(result->error());
  }
  return Duration::zero();
}

Duration VolumeManager::advance_stage() {
  if (checkpoint_writer_.is_volume_open(get_excluded_volume())) return kPollInterval;
  switch (stage_) {
    case Stage::kReserve:
      return reserve_space();
    case Stage::kAllocate:
      start_allocation();
      break;
    case Stage::kReclaim:
      if (shared_.header->log.checkpoint_errno.load() == 0)
        reclaim_deadline_ = get_time() + kFailingSweepTimeout;
      if (spare_.is_reclaiming() && get_time() < reclaim_deadline_) return kMaxServiceSleep;
      stage_ = Stage::kAllocate;
      break;
    case Stage::kStandbys:
      return wait_for_standbys();
    case Stage::kDiscard:
      discard_preallocation();
      break;
    case Stage::kLog:
      if (operation_.completed_number.load() < operation_.record_number) return kMaxServiceSleep;
      handle_log_result();
      break;
    case Stage::kWorkerSteps:
      std::erase_if(worker_steps_, [](const auto& step) {
        const auto& [slot, step_count] = step;
        return slot->step_count.load() != step_count || slot->state.load() != SlotState::kActive;
      });
      if (!worker_steps_.empty()) return kPollInterval;
      write_fence_ = std::make_unique<WriteFence>(shared_, waker_);
      stage_ = Stage::kFence;
      break;
    case Stage::kFence:
      if (!write_fence_->is_complete()) return kPollInterval;
      finish_operation({});
      break;
    case Stage::kClear:
      clear_entries();
      break;
    default:
      return start_next_request();
  }
  return Duration::zero();
}

void VolumeManager::start_task(Stage stage, std::function<Status()> function) {
  stage_ = stage;
  task_.start(std::move(function), [this] { waker_.wake_service(ServiceId::kCheckpointer); });
}

Duration VolumeManager::start_next_request() {
  for (const ChannelIndex index : ready_channels_.take_channels()) channel_queue_.push_back(index);
  while (!channel_queue_.empty() &&
         !has_control_request(shared_.channels[channel_queue_.front()].mailbox,
                              ServiceId::kCheckpointer)) {
    channel_queue_.pop_front();
  }
  if (operation_.preallocated_volume_id.load() != 0 && !needs_preallocation()) {
    stage_ = Stage::kDiscard;
    return Duration::zero();
  }
  if (channel_queue_.empty()) return kMaxServiceSleep;
  operation_.channel_index = channel_queue_.front();
  const Mailbox& mailbox = shared_.channels[operation_.channel_index].mailbox;
  operation_.request_position = mailbox.completed_count.load();
  const auto request = read_control_request<VolumeRequest>(mailbox);
  // The channel's next request comes with a notification, and so waits for those of the others.
  channel_queue_.pop_front();
  const std::uint64_t term = shared_.header->group.serving_term.load();
  const Result<VolumeRecord> record = make_record(request);
  if (!record) {
    finish_operation(Failure(record.error()));
    return Duration::zero();
  }
  // A WATCH can outlast a failover and a failback, and a copy's records hide what happened between.
  if (request.operation == VolumeOperation::kReplicate) operation_.rename_count.fetch_add(1);
  operation_.preallocated_volume_id.store(0);
  operation_.kind = request.operation;
  operation_.was_live = shared_.volumes[get_volume_index(record->id)].status.load().id != 0;
  operation_.record = *record;
  operation_.record_number = operation_.submitted_number.load() + 1;
  if (request.operation == VolumeOperation::kResize &&
      record->page_count == record->old_page_count) {
    // Nothing is logged, so this success is a read.
    const bool is_current =
        !shared_.get_config().is_group_member || shared_.header->group.holds_lease(term);
    finish_operation(is_current ? Status()
                                : Failure(Error{ErrorCode::kReadOnly, kNotPrimaryMessage}));
  } else {
    operation_.is_active.store(true);
    stage_ = Stage::kReserve;
  }
  return Duration::zero();
}

// Returns the state of the volume before `request`. A new one has an id and no pages.
Result<VolumeRecord> VolumeManager::load_current_record(const VolumeRequest& request) {
  VolumeId id = request.volume_id;
  if (request.operation == VolumeOperation::kCreate) {
    PAGEPOOL_ASSIGN(id, volume_ids_.choose_id());
    if (get_volume_index(id) >= shared_.volumes.size())
      return make_error(ErrorCode::kResourceExhausted, "the volume table is full");
    PAGEPOOL_TRY(shared_.extend_volumes(get_volume_index(id)));
    return VolumeRecord{id, VolumeState::kLive};
  }
  if (const std::string_view name = request.current_name.get_text(); !name.empty()) {
    const std::optional<VolumeStatus> named_volume = volume_table_.find_volume(name);
    if (!named_volume) return make_error(ErrorCode::kNotFound, "unknown volume \"{}\"", name);
    id = named_volume->id;
  }
  if (!volume_table_.get_volume(id))
    return make_error(ErrorCode::kNotFound, "the volume does not exist");
  return volume_table_.load_record(get_volume_index(id));
}

Result<VolumeRecord> VolumeManager::make_replicated_record(const VolumeRequest& request) {
  const std::uint32_t index = get_volume_index(request.volume_id);
  if (index >= shared_.volumes.size())
    return make_error(ErrorCode::kResourceExhausted, "the volume table is full");
  PAGEPOOL_TRY(shared_.extend_volumes(index));
  const VolumeStatus local = shared_.volumes[index].status.load();
  if (request.operation == VolumeOperation::kPreallocate && local.id != 0 &&
      (local.id != request.volume_id || local.page_count >= request.page_count)) {
    return make_error(ErrorCode::kConflict, "volume_index={} has volume_id={} with page_count={}",
                      index, local.id, local.page_count);
  }
  return VolumeRecord{
      request.volume_id, request.state, static_cast<std::uint32_t>(request.page_count),
      request.sequence,  request.name,  local.page_count};
}

bool VolumeManager::is_creation() const {
  const VolumeRecord& record = operation_.record;
  return record.is_live() && !operation_.was_live;
}

// No other record can be ordered before this one, so the checks still hold when it is.
Result<VolumeRecord> VolumeManager::make_record(const VolumeRequest& request) {
  using enum VolumeOperation;
  const VolumeOperation kind = request.operation;
  const FileStatus& files = shared_.header->log.files;
  if (files.stops_volume_operation(kind == kDelete)) return Failure(files.get_error());
  if (kind == kReplicate || kind == kPreallocate) return make_replicated_record(request);
  if (shared_.get_config().is_group_member &&
      (shared_.header->stream.mode.load().source != LogSource::kClients ||
       !shared_.header->stream.has_lock_epoch(request.lock_epoch))) {
    return Failure(Error{ErrorCode::kReadOnly, kNotPrimaryMessage});
  }
  PAGEPOOL_ASSIGN(const VolumeRecord current, load_current_record(request));
  std::uint64_t page_count = kind == kRename ? current.page_count : request.page_count;
  if (kind == kDelete) page_count = 0;
  if (request.is_minimum) page_count = std::max<std::uint64_t>(page_count, current.page_count);
  VolumeRecord record = current.make_successor(static_cast<std::uint32_t>(page_count));
  if (kind == kCreate) record.sequence = 0;
  if (kind == kCreate || kind == kRename) record.name = VolumeName(request.name.get_text());
  if (kind == kDelete) record.state = VolumeState::kFree;

  const std::string_view name = record.name.get_text();
  PAGEPOOL_TRY(validate_volume_name(name));
  if (const auto other = volume_table_.find_volume(name); other && other->id != record.id) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
  }
  constexpr std::uint32_t kMaxPageCount = std::numeric_limits<std::uint32_t>::max();
  if (page_count > kMaxPageCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume '{}' cannot have page_count={}; the limit is {}", name, page_count,
                      kMaxPageCount);
  }
  return record;
}

// Returns the checksum blocks that get new pages. For a creation the range is never empty.
ChecksumBlockRange VolumeManager::get_added_blocks() const {
  const VolumeRecord& record = operation_.record;
  if (!is_creation() && record.page_count <= record.old_page_count) return {};
  return {record.old_page_count / kChecksumsPerBlock,
          (std::max(record.page_count, 1U) - 1) / kChecksumsPerBlock + 1};
}

// An operation that frees space needs nothing of the catalog, so it works while that fails.
Duration VolumeManager::reserve_space() {
  const std::uint32_t index = get_volume_index(operation_.record.id);
  std::optional<Status> result = Status();
  // A copy also logs the free entries of the primary, which this catalog may not have yet.
  if (!operation_.record.frees_space() || !operation_.was_live) {
    // A forced promotion waits for such an entry, so it must fit on a full disk.
    result = catalog_writer_.reserve_index(index, /*may_use_reserve=*/!operation_.record.is_live());
    if (result && *result) result = catalog_writer_.limit_backlog(index, get_added_blocks());
  }
  if (!result) return kMaxServiceSleep;
  PAGEPOOL_FAILPOINT("volume.before_commit");
  if (!*result) {
    finish_operation(*result);
  } else if (get_added_blocks().end_index != 0 && !preallocation_) {
    stage_ = Stage::kAllocate;
  } else if (operation_.record.frees_space()) {
    // At a thread limit it fails here, instead of keeping its disk space until the next start.
    start_task(Stage::kAllocate, [this] {
      free_space_for_record(paths_, shared_.header->log);
      return Status();
    });
  } else {
    submit_record();
  }
  return Duration::zero();
}

void VolumeManager::start_allocation() {
  can_reclaim_ = spare_.may_hold_space() && reclaim_count_ < 2;
  // An allocation that fails keeps the disk full until its space is released.
  const std::uint64_t min_free_bytes =
      can_reclaim_ && reclaim_count_ == 0 ? estimate_volume_space(count_added_bytes()) : 0;
  start_task(Stage::kAllocate,
             [this, is_creation = is_creation(), min_free_bytes, record = operation_.record,
              blocks = get_added_blocks()]() -> Status {
               if (is_creation) PAGEPOOL_TRY(remove_volume_files(paths_, record.id));
               PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(
                                                     paths_, record.id, is_creation ? O_CREAT : 0));
               if (min_free_bytes != 0) {
                 PAGEPOOL_ASSIGN(const DiskSpace space, files.pages.get_disk_space());
                 if (space.free_bytes < min_free_bytes)
                   return make_system_error(ENOSPC, "cannot extend '{}'", files.pages.get_path());
               }
               PAGEPOOL_TRY(files.allocate_pages(record.old_page_count, record.page_count,
                                                 shared_.get_config().page_size_bytes));
               PAGEPOOL_FAILPOINT("volume.after_allocation");
               if (!is_large_range(blocks)) return {};
               // The version in block 0 may still need its guard.
               const std::uint64_t guard_version =
                   shared_.volumes[get_volume_index(record.id)].file_version.load() + 1;
               return write_checksum_blocks(files.checksums, record.id, blocks.first_index + 1,
                                            record.page_count, {}, guard_version);
             });
}

std::uint64_t VolumeManager::count_added_bytes() const {
  const std::uint64_t page_count = operation_.record.page_count - operation_.record.old_page_count;
  return page_count * shared_.get_config().page_size_bytes;
}

// The second attempt takes all of the spare file's space, because the estimate was too low.
bool VolumeManager::try_reclaim_space() {
  if (!std::exchange(can_reclaim_, false)) return false;
  spare_.begin_reclaim(count_added_bytes(), /*takes_all=*/++reclaim_count_ == 2);
  reclaim_deadline_ = get_time() + kFailingSweepTimeout;
  stage_ = Stage::kReclaim;
  return true;
}

void VolumeManager::finish_allocation() {
  const VolumeRecord& record = operation_.record;
  if (operation_.kind == VolumeOperation::kPreallocate) {
    operation_.preallocated_volume_id.store(record.id);
    finish_operation({});
    preallocation_ = VolumeStatus{record.id, record.page_count};
  } else if (shared_.get_config().is_group_member && shared_.header->group.min_copy_count > 1 &&
             operation_.kind != VolumeOperation::kReplicate && get_added_blocks().end_index != 0) {
    auto& request = shared_.header->stream.preallocation_request;
    request.store({request.get_version() + 1, record.id, record.page_count});
    waker_.wake_service(ServiceId::kReplicator);
    stage_ = Stage::kStandbys;
  } else {
    submit_record();
  }
}

Duration VolumeManager::wait_for_standbys() {
  const StreamState& stream = shared_.header->stream;
  const PreallocationResult result = stream.preallocation_result.load();
  if (stream.mode.load().source != LogSource::kClients) {
    cancel_operation({ErrorCode::kReadOnly, kNotPrimaryMessage});
  } else if (result.number != stream.preallocation_request.load().number) {
    return kMaxServiceSleep;
  } else if (result.code != ErrorCode::kOk) {
    cancel_operation(
        {result.code, fmt::format("cannot extend volume '{}' {}", operation_.record.name.get_text(),
                                  result.text.get_text())});
  } else {
    submit_record();
  }
  return Duration::zero();
}

void VolumeManager::withdraw_preallocation_request() {
  auto& request = shared_.header->stream.preallocation_request;
  if (request.load().number == 0) return;
  request.store({});
  waker_.wake_service(ServiceId::kReplicator);
}

// Whether the next operation can be the record for which this process has preallocated.
bool VolumeManager::needs_preallocation() const {
  if (!preallocation_) return false;
  if (channel_queue_.empty()) return shared_.header->stream.needs_preallocation.load();
  const auto request =
      read_control_request<VolumeRequest>(shared_.channels[channel_queue_.front()].mailbox);
  return request.operation == VolumeOperation::kReplicate && request.state == VolumeState::kLive &&
         request.volume_id == preallocation_->id &&
         request.page_count == preallocation_->page_count;
}

// The volume table gives the size to keep, so this can be repeated at any time.
void VolumeManager::discard_preallocation() {
  preallocation_.reset();
  const VolumeId id = operation_.preallocated_volume_id.load();
  const std::optional<VolumeInfo> volume = volume_table_.get_volume(id);
  start_release(
      volume ? VolumeRecord{id, VolumeState::kLive, volume->page_count} : VolumeRecord{id},
      Stage::kDiscard);
}

void VolumeManager::submit_record() {
  operation_.submitted_number.store(operation_.record_number);
  PAGEPOOL_FAILPOINT("volume.after_submission");
  waker_.wake_service(ServiceId::kWalWriter);
  stage_ = Stage::kLog;
}

void VolumeManager::handle_log_result() {
  if (operation_.log_result != ErrorCode::kOk) return cancel_operation(describe_log_failure());
  const VolumeRecord& record = operation_.record;
  volume_ids_.record_id(record.id, record.is_live());
  next_cleared_page_ = record.page_count;
  if (record.frees_space()) {
    stage_ = Stage::kClear;
    return;
  }
  mark_record_applied();
  if (operation_.kind != VolumeOperation::kRename) return finish_operation({});
  operation_.rename_count.fetch_add(1);
  record_worker_steps();
}

void VolumeManager::mark_record_applied() {
  const Lsn lsn = operation_.unapplied_lsn.load();
  if (lsn == 0) return;
  ChecksumBlockRange blocks = get_added_blocks();
  if (is_large_range(blocks)) blocks.end_index = blocks.first_index + 1;
  catalog_writer_.add_record(get_volume_index(operation_.record.id), lsn, blocks);
  PAGEPOOL_FAILPOINT("volume.during_apply");
  operation_.unapplied_lsn.store(0);
}

Error VolumeManager::describe_log_failure() const {
  const LogState& log = shared_.header->log;
  if (operation_.log_result == ErrorCode::kReadOnly)
    return {ErrorCode::kReadOnly, kNotPrimaryMessage};
  if (const int system_errno = operation_.log_errno; system_errno != 0) {
    return {operation_.log_result,
            fmt::format("the log cannot be written ({}), so the volume operation {}",
                        std::generic_category().message(system_errno),
                        operation_.log_result == ErrorCode::kIo ? "has no effect"
                                                                : "may or may not be durable")};
  }
  if (log.files.stops_writes()) return log.files.get_error();
  return {ErrorCode::kIo,
          "the log is full because checkpoints fail, so the volume operation has no effect; read "
          "the server's log"};
}

// A worker resolves a name and submits the write in one step. The library uses ids.
void VolumeManager::record_worker_steps() {
  for (const ProcessSlot& slot : shared_.get_used_slots()) {
    const std::uint64_t step_count = slot.step_count.load();
    if (step_count % 2 == 1 && slot.role.load() == Role::kWorker) {
      worker_steps_.emplace_back(&slot, step_count);
    }
  }
  stage_ = Stage::kWorkerSteps;
}

void VolumeManager::clear_entries() {
  const VolumeId id = operation_.record.id;
  const PageTable page_table(shared_);
  for (std::uint32_t count = 0; next_cleared_page_ < operation_.record.old_page_count; ++count) {
    if (count == kMaxClearedEntriesPerStep) return;
    Atomic<PageEntry>* entry =
        page_table.find_record({id, static_cast<std::uint32_t>(next_cleared_page_++)}).entry;
    if (entry == nullptr) {
      next_cleared_page_ = round_up(next_cleared_page_, kPagesPerLeaf);
    } else {
      clear_page_entry(shared_, *entry);
    }
  }
  if (!node_reclaimer_.unlink_nodes(id, operation_.record.page_count)) return;
  mark_record_applied();
  // The stream, and so every write of the group, waits for this reply. The second has no effect.
  if (operation_.kind == VolumeOperation::kReplicate) {
    complete_control_request(shared_, waker_, operation_.channel_index, operation_.request_position,
                             {.code = ErrorCode::kOk});
  }
  start_release(operation_.record);
}

void VolumeManager::start_release(const VolumeRecord& volume, Stage stage) {
  PAGEPOOL_FAILPOINT("volume.before_release");
  start_task(stage, [this, volume] {
    return release_volume_space(paths_, volume, shared_.get_config().page_size_bytes);
  });
}

// If the record is durable after all, recovery allocates the space again.
void VolumeManager::cancel_operation(const Error& error) {
  if (get_added_blocks().end_index == 0) return finish_operation(Failure(error));
  result_ = Failure(error);
  start_release({operation_.record.id, is_creation() ? VolumeState::kFree : VolumeState::kLive,
                 operation_.record.old_page_count});
}

void VolumeManager::finish_operation(const Status& result) {
  ControlReply reply{.code = ErrorCode::kOk, .value = operation_.record.id};
  if (!result) {
    reply = {.code = result.error().code, .text = decltype(reply.text)(result.error().message)};
  } else if (operation_.uncommitted_number.load() == operation_.record_number) {
    reply = {.code = ErrorCode::kOutcomeUnknown, .text = decltype(reply.text)(kSteppedDownMessage)};
  }
  withdraw_preallocation_request();
  preallocation_.reset();
  complete_control_request(shared_, waker_, operation_.channel_index, operation_.request_position,
                           reply);
  operation_.is_active.store(false);
  spare_.end_reclaim();
  reclaim_count_ = 0;
  can_reclaim_ = false;
  stage_ = Stage::kIdle;
}

}  // namespace pagepool
