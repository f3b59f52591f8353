#include "resize/coordinator.h"

#include <algorithm>
#include <vector>

#include "base/failpoint.h"
#include "pacing/delay_controller.h"
#include "registry/channels.h"
#include "resize/admission.h"
#include "resize/automatic_resizer.h"
#include "resize/memory_monitor.h"
#include "resize/outcome.h"
#include "resize/population.h"
#include "resize/predecessor_monitor.h"
#include "resize/resize_machine.h"
#include "resize/restart_hold.h"
#include "resize/resumed_resize.h"
#include "resize/usage_aging.h"
#include "sizing/sizing_monitor.h"

namespace pagepool {
namespace {

// Requests wait this long for the history, without which their ids cannot be checked.
constexpr Duration kMaxStartWait = std::chrono::seconds(5);

// Answers requests. A request that waits for an outcome simply stays unanswered in its mailbox,
// where a successor finds it too.
class Coordinator final : public Service {
 public:
  Coordinator(Participant& participant, Waker& waker, const DataPaths& paths)
      : shared_(participant.get_shared_state()),
        waker_(waker),
        ready_channels_(shared_, ServiceId::kCoordinator),
        delay_controller_(shared_),
        paths_(paths),
        lock_(paths),
        history_(shared_, paths),
        machine_(participant, waker, paths, lock_, history_),
        operation_(machine_.get_operation()),
        automatic_resizer_(shared_, paths_, machine_, history_),
        memory_monitor_(participant),
        sizing_monitor_(shared_),
        usage_aging_(shared_) {
    // A predecessor may have been killed between a reply and its wake-up.
    for (ChannelIndex index = 0; index < shared_.header->used_channel_count.load(); ++index) {
      const Channel& channel = shared_.channels[index];
      if (channel.mailbox.service.load() == ServiceId::kCoordinator) {
        waker_.wake_slot(channel.owner_slot_index.load());
      }
    }
  }

  Duration run_step() override {
    Duration sleep_duration = delay_controller_.run_step();
    if (is_resize_held_for_restart(shared_)) return sleep_duration;
    sleep_duration = std::min(sleep_duration, machine_.run_step());
    if (lock_.poll_lock()) history_.run_step();
    const ResizePhase phase = operation_.phase;
    answer_requests();
    if (phase == ResizePhase::kReply) {
      PAGEPOOL_FAILPOINT("coordinator.after_reply");
      automatic_resizer_.record_outcome(operation_);
      machine_.finish_operation();
    }
    sleep_duration = std::min(sleep_duration, automatic_resizer_.run_step());
    sizing_monitor_.run_step();
    predecessor_monitor_.run_step(/*is_resizing=*/operation_.phase != ResizePhase::kIdle);
    if (operation_.phase == ResizePhase::kIdle) {
      usage_aging_.run_step();
      if (lock_.is_held() && !machine_.is_populating_after_start()) memory_monitor_.run_step();
    }

    if (operation_.phase != phase) return Duration::zero();
    if (!lock_.is_held() || history_.is_transferring()) {
      sleep_duration = std::min(sleep_duration, 4 * kPollInterval);
    }
    return sleep_duration;
  }

 private:
  void answer_requests() {
    for (const ChannelIndex index : ready_channels_.take_channels()) {
      if (has_control_request(shared_.channels[index].mailbox, ServiceId::kCoordinator) &&
          std::ranges::count(waiting_channels_, index) == 0) {
        waiting_channels_.push_back(index);
      }
    }
    std::erase_if(waiting_channels_, [this](ChannelIndex index) {
      const Mailbox& mailbox = shared_.channels[index].mailbox;
      const std::uint64_t position = mailbox.completed_count.load();
      const auto request = read_control_request<ResizeRequest>(mailbox);
      const std::optional<ControlReply> reply = request.is_cancellation
                                                    ? handle_cancellation(request)
                                                    : handle_resize(request, index, position);
      if (request.is_resumed && (reply || operation_.request.is_resumed))
        shared_.header->resize.is_resumed_request_taken.store(true);
      if (reply) complete_control_request(shared_, waker_, index, position, *reply);
      return reply.has_value();
    });
  }

  [[nodiscard]] bool has_current_id(const ResizeRequest& request) const {
    const std::string_view id = request.request_id.get_text();
    return !id.empty() && id == operation_.request.request_id.get_text();
  }

  // Returns the entry of the current operation, once the requests that wait for it may see it.
  [[nodiscard]] std::optional<HistoryEntry> find_outcome() const {
    if (operation_.phase != ResizePhase::kReply) return std::nullopt;
    const HistoryState& history = shared_.header->resize.history;
    return operation_.is_automatic() ? history.automatic_resizes.load_last_element()
                                     : history.resizes.load_last_element();
  }

  std::optional<ControlReply> handle_resize(const ResizeRequest& request,
                                            ChannelIndex channel_index, std::uint64_t position) {
    const bool is_finishing = operation_.phase >= ResizePhase::kRecord;
    const bool is_original = !operation_.is_automatic() &&
                             channel_index == operation_.channel_index &&
                             position == operation_.request_position;
    if (operation_.phase != ResizePhase::kIdle &&
        (is_original || (has_current_id(request) && !request.is_dry_run))) {
      if (const auto entry = find_outcome()) return make_outcome_reply(*entry);
      if (is_finishing || !request.is_asynchronous) return std::nullopt;
      return make_estimate_reply(shared_, operation_, "started");
    }
    if (!history_.is_loaded()) return request.is_resumed ? std::nullopt : reject_while_starting();
    if (is_finishing || (!request.is_resumed && find_resumed_resize(shared_))) return std::nullopt;
    if (!request.is_dry_run) {
      if (const auto entry = history_.find_request(request.request_id)) {
        return make_outcome_reply(*entry);
      }
    }
    if (operation_.phase == ResizePhase::kIdle)
      return start_resize(request, channel_index, position);
    if (operation_.cause == ResizeCause::kMemoryRecovered && !request.is_dry_run) {
      if (operation_.is_reversible())
        machine_.start_rollback({ReasonCode::kCancelled, "a resize request takes precedence"});
      return std::nullopt;
    }
    return make_error_reply(
        ReasonCode::kResizeInProgress,
        fmt::format("cannot resize pool: {}; wait for it or cancel it", describe_operation()),
        operation_.start_time + operation_.estimated_duration - get_time());
  }

  [[nodiscard]] std::optional<ControlReply> reject_while_starting() const {
    if (get_time() - start_time_ < kMaxStartWait) return std::nullopt;
    const std::string error = history_.get_last_error();
    return make_error_reply(
        ReasonCode::kCoordinatorStarting,
        fmt::format(
            "cannot resize pool before the history file is read: {}; check the disk",
            error.empty() ? "the read has not returned" : escape_control_characters(error)));
  }

  std::optional<ControlReply> start_resize(const ResizeRequest& request, ChannelIndex channel_index,
                                           std::uint64_t position) {
    const InstanceConfig& config = shared_.get_config();
    ResizeOperation operation = make_operation(shared_, request);
    operation.channel_index = channel_index;
    operation.request_position = position;
    const std::optional<ResizeFailure> failure = admit_resize(shared_, paths_, operation);
    if (failure) operation.set_failure(failure->reason_code, failure->reason);
    if (request.is_dry_run) {
      return failure ? make_error_reply(failure->reason_code, describe_outcome(config, operation))
                     : make_estimate_reply(shared_, operation, "dry_run");
    }
    if (failure) operation.phase = ResizePhase::kRecord;
    // A controller that repeats the current size would otherwise flush the history.
    if (!failure && !operation.changes_size() && !operation.lowers_requested_size() &&
        request.request_id.get_text().empty()) {
      operation.first_kill_position = shared_.header->resize.kills.get_count();
      return make_outcome_reply(make_resize_entry(shared_, operation));
    }
    machine_.start_operation(operation);
    return handle_resize(request, channel_index, position);
  }

  std::optional<ControlReply> handle_cancellation(const ResizeRequest& request) {
    if (find_resumed_resize(shared_)) return std::nullopt;
    const std::string_view id = request.request_id.get_text();
    const bool is_finishing = operation_.phase >= ResizePhase::kRecord;
    if (operation_.phase == ResizePhase::kIdle || (!id.empty() && !has_current_id(request)) ||
        (is_finishing && operation_.reason_code == ReasonCode::kNone)) {
      return make_error_reply(ReasonCode::kNoResizeInProgress,
                              fmt::format("cannot cancel: no resize{}{} is in progress",
                                          id.empty() ? "" : " with request id ", id));
    }
    if (operation_.is_reversible()) {
      machine_.start_rollback({ReasonCode::kCancelled, "the resize was cancelled"});
    }
    if (operation_.reason_code == ReasonCode::kNone) {
      return make_error_reply(
          ReasonCode::kCommitStarted,
          fmt::format("cannot cancel: {}; wait for it, then resize again", describe_operation()));
    }
    const std::optional<HistoryEntry> entry = find_outcome();
    if (!entry) return std::nullopt;
    return ControlReply{.code = ErrorCode::kOk, .text = entry->json};
  }

  [[nodiscard]] std::string describe_operation() const {
    return fmt::format(
        "the {}resize to {} is in phase {}", operation_.is_automatic() ? "automatic " : "",
        format_size(operation_.target_extent_count * shared_.get_config().extent_size_bytes),
        get_phase_name(operation_.phase));
  }

  const SharedState& shared_;
  Waker& waker_;
  TimePoint start_time_ = get_time();
  ReadyChannels ready_channels_;
  std::vector<ChannelIndex> waiting_channels_;  // With an unanswered request, oldest first.
  DelayController delay_controller_;
  const DataPaths paths_;
  PredecessorLock lock_;
  HistoryKeeper history_;
  ResizeMachine machine_;
  const ResizeOperation& operation_;
  AutomaticResizer automatic_resizer_;
  MemoryMonitor memory_monitor_;
  SizingMonitor sizing_monitor_;
  UsageAging usage_aging_;
  PredecessorMonitor predecessor_monitor_{shared_};
};

}  // namespace

Result<std::unique_ptr<Service>> create_coordinator(Participant& participant, Waker& waker,
                                                    const DataPaths& paths) {
  return std::make_unique<Coordinator>(participant, waker, paths);
}

}  // namespace pagepool
