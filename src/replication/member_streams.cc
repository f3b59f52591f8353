#include "replication/member_streams.h"

#include "base/log.h"

namespace pagepool {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(20);

}  // namespace

void MemberStreams::set_members(const std::vector<MemberAddress>& addresses) {
  std::erase_if(members_, [&](const auto& member) {
    return std::ranges::count(addresses, member.first) == 0;
  });
  for (const MemberAddress& address : addresses) {
    if (const auto [member, is_new] = members_.try_emplace(address); is_new)
      member->second.disconnection_time = context_.now;
  }
}

void MemberStreams::receive_messages() {
  for (auto& [address, member] : members_) {
    // After a partition, TCP would retransmit seconds later than a new connection succeeds.
    if (member.session && member.session->get_position() != nullptr &&
        std::ranges::count(context_.silent_members, address) != 0)
      check_session(address, member, make_error(ErrorCode::kTimeout, "the member is silent"));
    if (!member.session && context_.now >= member.retry_time) {
      member.session.emplace(context_, address, term_, member.min_resume_lsn, member.shared_history,
                             repairs_);
      member.retry_time = context_.now + kReconnectDelay;
    }
    if (member.session) check_session(address, member, member.session->receive_messages());
  }
}

void MemberStreams::send_messages(std::size_t preallocation_count) {
  request_repairs();
  collect_preallocations(preallocation_count);
  for (auto& [address, member] : members_) {
    if (member.session) {
      check_session(
          address, member,
          member.session->send_messages(recent_ ? &*recent_ : nullptr, member.is_awaited));
    }
    if (!member.session) context_.limit_sleep(member.retry_time - context_.now);
  }
}

void MemberStreams::request_repairs() {
  for (const PageKey key : damage_reports_.take_keys()) repairs_.add_key(key);
  const auto is_source = [this](const auto& member) {
    // With majority commits, a source answers once it has applied the committed log.
    const MemberProgress progress = get_progress(member.first);
    return member.second.is_awaited &&
           (progress.has_committed_log ||
            (progress.is_current && context_.log.has_majority_commits()));
  };
  for (const PageKey key : repairs_.take_requests(std::ranges::count_if(members_, is_source))) {
    for (auto& member : members_) {
      if (is_source(member)) member.second.session->request_repair(key);
    }
  }
}

// The standbys that --min-copies does not need are removed if they cannot apply the record.
void MemberStreams::collect_preallocations(std::size_t required_count) {
  const std::uint64_t number = stream_.preallocation_request.load().number;
  if (number == 0 || stream_.preallocation_result.load().number == number) return;
  const std::size_t awaited_count =
      std::ranges::count_if(members_, [](const auto& member) { return member.second.is_awaited; });
  std::size_t success_count = 0;
  std::size_t failure_count = 0;
  PreallocationResult failure{.number = number};
  for (const auto& [address, member] : members_) {
    if (!member.is_awaited || !member.session) continue;
    const std::optional<Status> result = member.session->get_preallocation_result(number);
    if (!result) continue;
    ++(*result ? success_count : failure_count);
    if (*result) continue;
    failure.code = result->error().code;
    failure.text =
        decltype(failure.text)(fmt::format("on member {}: {}", address, result->error().message));
  }
  if (success_count >= required_count) {
    stream_.preallocation_result.store({.number = number});
  } else if (failure_count != 0 && awaited_count - failure_count < required_count) {
    stream_.preallocation_result.store(failure);
  } else {
    return;
  }
  context_.waker.wake_service(ServiceId::kCheckpointer);
}

void MemberStreams::check_session(const MemberAddress& address, Member& member,
                                  const Status& status) {
  if (status) return;
  const Error& error = status.error();
  // ControlConnections reports a member that cannot be reached.
  if (member.session->get_position() != nullptr &&
      std::exchange(member.last_error, error.message) != error.message) {
    log_warning("the stream to member {} ended: {}", address, error.message);
  }
  if (error.code == ErrorCode::kOutOfRange) member.min_resume_lsn = context_.log.get_end_lsn();
  if (const Lsn lsn = member.session->get_logged_lsn(); lsn != 0) {
    member.disconnection_time = context_.now;
    if (recent_ && lsn < recent_->get_head_lsn() && std::exchange(member.failed_lsn, lsn) != lsn)
      member.failure_time = context_.now;
  }
  member.session.reset();
}

void MemberStreams::drop_logged_batches() {
  Lsn logged_lsn = recent_->get_head_lsn();
  for (const auto& [address, member] : members_) {
    if (member.session && member.session->get_position() != nullptr)
      logged_lsn = std::min(logged_lsn, member.session->get_logged_lsn());
  }
  recent_->drop_batches(logged_lsn);
}

MemberProgress MemberStreams::get_progress(const MemberAddress& address) const {
  const auto member = members_.find(address);
  if (member == members_.end() || !recent_) return {};
  const auto& session = member->second.session;
  MemberProgress progress = session ? session->get_progress(*recent_) : MemberProgress();
  if (progress.state != MemberProgress::State::kStreaming) {
    const RecentBatches::Batch* batch = recent_->find_batch(recent_->get_released_lsn());
    progress.wait_start_time = std::min(member->second.disconnection_time,
                                        batch != nullptr ? batch->capture_time : TimePoint::max());
  }
  // A record of an earlier term has no capture time, and each new session would restart the wait.
  if (const Lsn lsn = member->second.failed_lsn;
      lsn != 0 && std::max(progress.durable_lsn, member->second.durable_lsn) <= lsn) {
    progress.wait_start_time = std::min(progress.wait_start_time, member->second.failure_time);
  }
  return progress;
}

}  // namespace pagepool
