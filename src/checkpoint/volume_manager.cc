#include "checkpoint/volume_manager.h"

#include <limits>

#include "base/failpoint.h"
#include "base/log.h"
#include "checkpoint/checksum_snapshot.h"
#include "pool/free_frames.h"
#include "pool/run_table.h"
#include "registry/service.h"

namespace pagepool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);
constexpr Duration kVolumeRetryDelay = std::chrono::milliseconds(200);
constexpr std::uint32_t kMaxClearedEntriesPerStep = 65536;

}  // namespace

VolumeManager::VolumeManager(const SharedState& shared, Waker& waker, const DataPaths& paths,
                             const VolumeFileWriter& checkpoint_writer)
    : shared_(shared),
      operation_(shared.header->volume_operation),
      waker_(waker),
      paths_(paths),
      checkpoint_writer_(checkpoint_writer),
      volume_table_(shared),
      node_reclaimer_(shared),
      ready_channels_(shared, ServiceId::kCheckpointer) {
  // A predecessor may have died between a reply and its wake-up.
  const Channel& channel = shared.channels[operation_.channel_index];
  if (channel.mailbox.completed_count.load() > operation_.request_position) {
    operation_.is_active.store(false);
    waker.wake_slot(channel.owner_slot_index.load());
  }
}

VolumeId VolumeManager::get_excluded_volume() const {
  const VolumeOperation kind = operation_.request.operation;
  const bool changes_size = kind == VolumeOperation::kResize || kind == VolumeOperation::kDelete;
  // Not while the operation waits for a checkpoint, or for writes that may need one.
  const bool uses_files = stage_ >= Stage::kPrepare && stage_ != Stage::kFence;
  return uses_files && changes_size ? operation_.request.volume_id : 0;
}

Duration VolumeManager::run_step() {
  if (const std::optional<Status> result = task_.take_result()) handle_task_result(*result);
  if (task_.is_pending() || get_time() < retry_time_) return kMaxServiceSleep;
  switch (stage_) {
    case Stage::kPrepare:
      return start_commit();
    case Stage::kWorkerSteps:
      std::erase_if(worker_steps_, [](const auto& step) {
        const auto& [slot, step_count] = step;
        return slot->step_count.load() != step_count || slot->state.load() != SlotState::kActive;
      });
      if (!worker_steps_.empty()) return kPollInterval;
      start_fence();
      return Duration::zero();
    case Stage::kFence:
      if (!write_fence_->is_complete()) return kPollInterval;
      if (operation_.request.operation == VolumeOperation::kRename) {
        finish_operation({});
      } else {
        stage_ = Stage::kClear;
      }
      return Duration::zero();
    case Stage::kClear:
      if (checkpoint_writer_.is_volume_open(get_excluded_volume())) return kPollInterval;
      clear_entries();
      return Duration::zero();
    default:
      return start_next_request();
  }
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
  if (channel_queue_.empty() && !operation_.is_active.load()) return kMaxServiceSleep;
  if (!operation_.is_active.load()) {
    operation_.channel_index = channel_queue_.front();
    const Mailbox& mailbox = shared_.channels[operation_.channel_index].mailbox;
    operation_.request_position = mailbox.completed_count.load();
    operation_.request = read_control_request<VolumeRequest>(mailbox);
    // Deleting the volume whose file is lost lets the others be written again.
    const FileStatus& files = shared_.header->log.files;
    const bool is_deletion = operation_.request.operation == VolumeOperation::kDelete;
    if (files.fault.load() >=
        (is_deletion ? FileFault::kLostRequiredFile : FileFault::kLostVolumeFile)) {
      finish_operation(Failure(files.get_error()));
      return Duration::zero();
    }
  }
  if (!store_) {
    start_task(Stage::kOpen, [this]() -> Status {
      PAGEPOOL_ASSIGN(auto store, VolumeStore::open(paths_, shared_.get_config().page_size_bytes));
      store_ = std::make_unique<VolumeStore>(std::move(store));
      return {};
    });
    return kMaxServiceSleep;
  }
  if (!operation_.is_active.load()) {
    if (const Status status = resolve_request(operation_.request, operation_.old_page_count);
        !status) {
      finish_operation(status);
      return Duration::zero();
    }
    operation_.is_active.store(true);
  }
  stage_ = Stage::kPrepare;
  return Duration::zero();
}

// Validates `request`, and completes it with the volume's resulting id, size and name.
Status VolumeManager::resolve_request(VolumeRequest& request, std::uint32_t& old_page_count) {
  const VolumeOperation kind = request.operation;
  old_page_count = 0;
  if (kind == VolumeOperation::kCreate) {
    PAGEPOOL_ASSIGN(request.volume_id, store_->choose_volume_id());
    if (get_volume_index(request.volume_id) >= shared_.volumes.size()) {
      return make_error(ErrorCode::kResourceExhausted, "the volume table is full");
    }
  } else {
    if (const std::string_view name = request.current_name.get_text(); !name.empty()) {
      const std::optional<VolumeStatus> named_volume = volume_table_.find_volume(name);
      if (!named_volume) return make_error(ErrorCode::kNotFound, "unknown volume \"{}\"", name);
      request.volume_id = named_volume->id;
    }
    const std::optional<VolumeInfo> volume = volume_table_.get_volume(request.volume_id);
    if (!volume) return make_error(ErrorCode::kNotFound, "the volume does not exist");
    old_page_count = volume->page_count;
    if (kind == VolumeOperation::kRename) request.page_count = volume->page_count;
    if (kind == VolumeOperation::kDelete) request.page_count = 0;
    if (kind != VolumeOperation::kRename) request.name = VolumeName(volume->name);
  }
  const std::string_view name = request.name.get_text();
  PAGEPOOL_TRY(validate_volume_name(name));
  if (const auto other = volume_table_.find_volume(name); other && other->id != request.volume_id) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
  }
  constexpr std::uint32_t kMaxPageCount = std::numeric_limits<std::uint32_t>::max();
  if (request.page_count > kMaxPageCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume '{}' cannot have page_count={}; the limit is {}", name,
                      request.page_count, kMaxPageCount);
  }
  return {};
}

Duration VolumeManager::start_commit() {
  if (checkpoint_writer_.is_volume_open(get_excluded_volume())) return kPollInterval;
  PAGEPOOL_FAILPOINT("volume.before_commit");
  start_task(Stage::kCommit, make_commit_function());
  return kMaxServiceSleep;
}

std::function<Status()> VolumeManager::make_commit_function() {
  VolumeStore* store = store_.get();
  const VolumeId id = operation_.request.volume_id;
  const VolumeName name = operation_.request.name;
  const auto page_count = static_cast<std::uint32_t>(operation_.request.page_count);
  switch (operation_.request.operation) {
    case VolumeOperation::kCreate:
      return [=] { return store->create_volume(id, name.get_text(), page_count); };
    case VolumeOperation::kRename:
      return [=] { return store->rename_volume(id, name.get_text()); };
    case VolumeOperation::kDelete:
      return [=] { return store->commit_deletion(id); };
    case VolumeOperation::kResize:
      break;
  }
  if (page_count == operation_.old_page_count) return [] { return Status(); };
  if (page_count < operation_.old_page_count) {
    return [=] { return store->commit_truncation(id, page_count); };
  }
  const LogState& log = shared_.header->log;
  const Lsn published_lsn = log.published_lsn.load();
  const Lsn merged_lsn = RunTable(shared_).get_merged_lsn();
  const ChecksumBlockVersions versions =
      load_checksum_block(PageTable(shared_), id, operation_.old_page_count / kChecksumsPerBlock);
  return [=] { return store->extend_volume(id, page_count, versions, published_lsn, merged_lsn); };
}

void VolumeManager::handle_task_result(const Status& result) {
  if (stage_ == Stage::kRelease) {
    // The operation has taken effect, and the next start frees the space.
    if (!result) log_warning("{}", result.error().message);
    return finish_operation({});
  }
  if (result) {
    if (stage_ == Stage::kCommit) return publish_operation();
    stage_ = Stage::kIdle;
    return;
  }
  // An operation that the catalog may contain can only move forward. kBusy means that the volume
  // has too many truncations above the log tail.
  const ErrorCode code = result.error().code;
  may_be_committed_ |= code == ErrorCode::kOutcomeUnknown;
  const bool is_inherited = stage_ == Stage::kOpen && operation_.is_active.load();
  if (!may_be_committed_ && !is_inherited && code != ErrorCode::kBusy) {
    return finish_operation(result);
  }
  if (code == ErrorCode::kBusy) {
    request_checkpoint(shared_, waker_);
  } else {
    log_warning("repeating a volume operation: {}", result.error().message);
  }
  stage_ = Stage::kIdle;
  retry_time_ = get_time() + kVolumeRetryDelay;
}

void VolumeManager::publish_operation() {
  PAGEPOOL_FAILPOINT("volume.before_publish");
  const VolumeRequest& request = operation_.request;
  if (request.operation == VolumeOperation::kDelete) {
    volume_table_.remove_volume(request.volume_id);
  } else {
    volume_table_.publish_volume({request.volume_id, static_cast<std::uint32_t>(request.page_count),
                                  std::string(request.name.get_text())});
  }
  PAGEPOOL_FAILPOINT("volume.after_publish");
  if (request.operation == VolumeOperation::kRename) {
    operation_.rename_count.fetch_add(1);
    return record_worker_steps();
  }
  if (request.operation != VolumeOperation::kDelete &&
      request.page_count >= operation_.old_page_count) {
    return finish_operation({});
  }
  // The wal_writer rejects any later write to a removed page.
  next_cleared_page_ = request.page_count;
  start_fence();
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

void VolumeManager::start_fence() {
  write_fence_ = std::make_unique<WriteFence>(shared_, waker_);
  stage_ = Stage::kFence;
}

void VolumeManager::clear_entries() {
  const VolumeId id = operation_.request.volume_id;
  const PageTable page_table(shared_);
  for (std::uint32_t count = 0; next_cleared_page_ < operation_.old_page_count; ++count) {
    if (count == kMaxClearedEntriesPerStep) return;
    Atomic<PageEntry>* entry =
        page_table.find_record({id, static_cast<std::uint32_t>(next_cleared_page_++)}).entry;
    if (entry == nullptr) {
      next_cleared_page_ = round_up(next_cleared_page_, kPagesPerLeaf);
    } else if (const PageEntry old_entry = entry->exchange({}); old_entry.is_resident()) {
      free_frame(shared_, old_entry.get_frame(), FrameState::kResident);
    }
  }
  if (!node_reclaimer_.unlink_nodes(id, operation_.request.page_count)) return;
  start_task(Stage::kRelease, [store = store_.get(), id] { return store->release_space(id); });
}

void VolumeManager::finish_operation(const Status& result) {
  ControlReply reply{.code = ErrorCode::kOk, .value = operation_.request.volume_id};
  if (!result)
    reply = {.code = result.error().code, .text = decltype(reply.text)(result.error().message)};
  complete_control_request(shared_, waker_, operation_.channel_index, operation_.request_position,
                           reply);
  operation_.is_active.store(false);
  may_be_committed_ = false;
  stage_ = Stage::kIdle;
}

}  // namespace pagepool
