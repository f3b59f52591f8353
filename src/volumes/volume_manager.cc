#include "volumes/volume_manager.h"

#include <limits>
#include <system_error>

#include "base/failpoint.h"
#include "base/log.h"
#include "pool/page_table.h"
#include "pool/page_versions.h"
#include "registry/service.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);
constexpr std::uint32_t kMaxClearedEntriesPerStep = 65536;
constexpr const char* kNotPrimaryMessage =
    "this member is not the primary of its group, so the volume operation has no effect";
constexpr const char* kSteppedDownMessage =
    "this member has stepped down, so the volume operation may or may not take effect";

}  // namespace

VolumeManager::VolumeManager(const SharedState& shared, Waker& waker, VolumeSpace& space)
    : shared_(shared),
      operation_(shared.header->volume_operation),
      waker_(waker),
      space_(space),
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
  stage_ = Stage::kAllocate;
  if (operation_.submitted_number.load() == operation_.record_number) submit_record();
}

Duration VolumeManager::run_step() {
  switch (stage_) {
    case Stage::kAllocate:
      return allocate_space();
    case Stage::kStandbys:
      return wait_for_standbys();
    case Stage::kRelease:
    case Stage::kDiscard:
      return release_space();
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
      if (!space_.try_begin_removal()) return space_.get_sleep_time();
      clear_entries();
      break;
    default:
      return start_next_request();
  }
  return Duration::zero();
}

Duration VolumeManager::start_next_request() {
  for (const ChannelIndex index : ready_channels_.take_channels()) channel_queue_.push_back(index);
  while (!channel_queue_.empty() &&
         !has_control_request(shared_.channels[channel_queue_.front()].mailbox,
                              ServiceId::kCheckpointer)) {
    channel_queue_.pop_front();
  }
  if (operation_.preallocated_volume_id.load() != 0 && !needs_preallocation()) {
    discard_preallocation();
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
    stage_ = Stage::kAllocate;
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

Duration VolumeManager::allocate_space() {
  const std::optional<Status> result = space_.allocate_space(preallocation_.has_value());
  if (!result) return space_.get_sleep_time();
  if (*result) {
    finish_allocation();
  } else {
    cancel_operation(result->error());
  }
  return Duration::zero();
}

void VolumeManager::finish_allocation() {
  const VolumeRecord& record = operation_.record;
  if (operation_.kind == VolumeOperation::kPreallocate) {
    operation_.preallocated_volume_id.store(record.id);
    finish_operation({});
    preallocation_ = VolumeStatus{record.id, record.page_count};
  } else if (shared_.get_config().is_group_member && shared_.header->group.min_copy_count > 1 &&
             operation_.kind != VolumeOperation::kReplicate && operation_.needs_space()) {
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
  space_.add_record(lsn);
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
  if (operation_.log_result == ErrorCode::kOutcomeUnknown)
    return {ErrorCode::kOutcomeUnknown, kSteppedDownMessage};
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
  shared_.volumes[get_volume_index(id)].stored_page_count.store_minimum(
      operation_.record.page_count);
  for (std::uint32_t count = 0; next_cleared_page_ < operation_.record.old_page_count; ++count) {
    if (count == kMaxClearedEntriesPerStep) return;
    const auto [entry, checksum] =
        page_table.find_record({id, static_cast<std::uint32_t>(next_cleared_page_++)});
    if (entry == nullptr) {
      next_cleared_page_ = round_up(next_cleared_page_, kPagesPerLeaf);
    } else {
      clear_page_entry(shared_, *entry);
      checksum->store_release(0);  // The loader expects that of a reused node.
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
  released_volume_ = volume;
  stage_ = stage;
}

Duration VolumeManager::release_space() {
  const std::optional<Status> result = space_.release_space(released_volume_);
  if (!result) return space_.get_sleep_time();
  if (!*result) log_warning("{}", result->error().message);
  if (stage_ == Stage::kRelease) {
    finish_operation(std::exchange(result_, {}));
  } else {
    operation_.preallocated_volume_id.store(0);
    stage_ = Stage::kIdle;
  }
  return Duration::zero();
}

// If the record is durable after all, recovery allocates the space again.
void VolumeManager::cancel_operation(const Error& error) {
  if (!operation_.needs_space()) return finish_operation(Failure(error));
  result_ = Failure(error);
  start_release({operation_.record.id,
                 operation_.is_creation() ? VolumeState::kFree : VolumeState::kLive,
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
  space_.end_operation();
  stage_ = Stage::kIdle;
}

}  // namespace pagepool
