#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <string>

#include "access/page_reader.h"
#include "access/page_writer.h"
#include "latency/latency_recorder.h"
#include "library/call_limit.h"
#include "library/lease_checker.h"
#include "library/mapped_instance.h"
#include "library/read_ahead.h"
#include "pool/volume_table.h"
#include "registry/participant.h"

namespace pagepool::library {

// A page number that does not fit in a key becomes one that is past the end of every volume.
[[nodiscard]] inline PageKey make_page_key(VolumeId volume_id, std::uint64_t page_number) {
  constexpr std::uint64_t kInvalidPageNumber = std::numeric_limits<std::uint32_t>::max();
  return {volume_id, static_cast<std::uint32_t>(std::min(page_number, kInvalidPageNumber))};
}

[[nodiscard]] Failure make_read_error(VolumeId volume_id, std::uint64_t page_number,
                                      const ReadResult& result);

// One slot and one channel in one start of a server. The thread that opens a session holds its
// liveness lock, so only that thread, or a child of fork(), may destroy it.
class Session {
 public:
  // Fails with kUnavailable if the server has stopped since its reply.
  static Result<std::unique_ptr<Session>> open(const std::string& socket_path,
                                               AttachConnection connection,
                                               std::unique_ptr<RetainedPool> retained);

  Session(std::string socket_path, FileDescriptor socket, std::shared_ptr<MappedInstance> instance,
          const AttachReply& reply, Duration max_clock_lag);
  ~Session();

  // Call it just before the destruction. See MappedInstance::retain_pool().
  [[nodiscard]] std::unique_ptr<RetainedPool> retain_pool() {
    return MappedInstance::retain_pool(instance_);
  }

  // Gives up the pins and the slot from another thread, while the session's own thread is alive.
  void revoke_slot();
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }

  // Whatever was read from shared memory before this returned true came from a live instance.
  // Check it at the start of a step too: the next start frees the page table of a dead instance
  // unless a step is in progress.
  [[nodiscard]] bool is_server_alive() const { return server_liveness_.is_held(); }

  [[nodiscard]] bool has_restart_reached(RestartStage stage) const {
    return instance_->shared.header->restart.has_reached(stage);
  }
  // The same for pages and volumes, which a member of a group may show only with its lease.
  [[nodiscard]] bool is_serving() const { return is_server_alive() && holds_lease(term_); }
  [[nodiscard]] bool holds_lease(std::uint64_t term) const {
    return group_ == nullptr ? term != 0 : lease_checker_.holds_lease(term);
  }
  // Makes is_serving() refer to the current term, and returns whether that has its lease.
  bool renew_term() {
    term_ = load_serving_term();
    if (!instance_->shared.header->stream.has_lock_epoch(lock_epoch_) || is_rolled_back())
      term_ = 0;
    return holds_lease(term_);
  }
  // Makes is_serving() false in the terms of any other lock epoch.
  void set_lock_epoch(std::uint64_t lock_epoch) {
    lock_epoch_ = lock_epoch;
    renew_term();
  }
  [[nodiscard]] bool has_lost_lock_epoch() const {
    return load_serving_term() != 0 &&
           !instance_->shared.header->stream.has_lock_epoch(lock_epoch_) && is_server_alive();
  }
  // Whether a copy has invalidated the handle's volume ids. The session then never serves.
  [[nodiscard]] bool is_rolled_back() const {
    return instance_->shared.header->stream.rollback_epoch.load() > rollback_epoch_;
  }
  void set_rollback_epoch(std::uint64_t rollback_epoch) { rollback_epoch_ = rollback_epoch; }
  [[nodiscard]] std::uint64_t get_term() const { return term_; }

  // Whether the application is known to have closed a descriptor that only a new attach restores.
  [[nodiscard]] bool has_lost_descriptors() const {
    return socket_.is_lost() || wake_pipe_.is_lost() || instance_->has_lost_descriptors();
  }

  // Each of these is one step. The result is also pending if the server has stopped.
  [[nodiscard]] ReadResult read_page(PageKey key, std::byte* destination) {
    const ScopedStep step(participant_);
    if (!is_server_alive()) return {ErrorCode::kBusy};
    Lsn deferred_end_lsn = 0;
    const ReadResult result =
        reader_.read_page(key, destination, ReadMode::kCached, deferred_end_lsn);
    return is_serving() ? result : ReadResult{ErrorCode::kBusy};
  }
  [[nodiscard]] ReadResult pin_page(PageKey key, const std::byte*& page, Lsn& deferred_end_lsn) {
    const ScopedStep step(participant_);
    if (!is_server_alive()) return {ErrorCode::kBusy};
    const ReadResult result = reader_.pin_page(key, page, deferred_end_lsn);
    if (result.is_pending()) read_ahead(key, ReadMode::kCached);
    if (result.code == ErrorCode::kOk) ++pin_count_;
    if (is_serving()) [[likely]] {
      return result;
    }
    if (result.code == ErrorCode::kOk) unpin_page(page);
    return {ErrorCode::kBusy};
  }

  // The hit path: like read_page() and pin_page(), but they also time a sample of the hits.
  [[nodiscard]] bool try_read_hit(PageKey key, std::byte* destination) {
    return hit_sampler_.should_sample() ? time_read_hit(key, destination)
                                        : read_page(key, destination).code == ErrorCode::kOk;
  }
  [[nodiscard]] ReadResult try_pin_hit(PageKey key, const std::byte*& page) {
    Lsn deferred_end_lsn = 0;
    return hit_sampler_.should_sample() ? time_pin_hit(key, page)
                                        : pin_page(key, page, deferred_end_lsn);
  }

  // Inside a step, whenever a request for only `key` is pending.
  void read_ahead(PageKey key, ReadMode mode) { read_ahead_.handle_miss(reader_, key, mode); }

  // Returns false if this session has not pinned `page`.
  bool unpin_page(const std::byte* page) {
    if (!reader_.unpin_page(page)) return false;
    --pin_count_;
    return true;
  }
  [[nodiscard]] bool has_pins() const { return pin_count_ != 0; }

  // Gets the slot's wake pipe from the supervisor, unless the session has it. Returns false if that
  // has failed recently, or the reply has not arrived.
  [[nodiscard]] bool request_wake_pipe();
  // Returns -1 until request_wake_pipe() has succeeded. Only for waiting.
  [[nodiscard]] int get_wake_pipe() const { return wake_pipe_.get_unverified(); }
  void drain_wake_pipe() const;

  [[nodiscard]] const std::string& get_socket_path() const { return socket_path_; }
  [[nodiscard]] const MappedInstance& get_instance() const { return *instance_; }
  [[nodiscard]] std::shared_ptr<const MappedInstance> share_instance() const { return instance_; }
  [[nodiscard]] const SharedState& get_shared_state() const { return instance_->shared; }
  [[nodiscard]] Participant& get_participant() { return participant_; }
  [[nodiscard]] Waiter& get_waiter() const { return participant_.get_slot().waiter; }
  [[nodiscard]] PageReader& get_reader() { return reader_; }
  [[nodiscard]] VolumeTable& get_volume_table() { return volume_table_; }
  [[nodiscard]] const LatencyRecorder& get_recorder() const { return recorder_; }

  // Unless null, commits are deferred, and `dependencies` records the uncommitted versions.
  void set_dependencies(CommitDependencies* dependencies) {
    dependencies_ = dependencies;
    reader_.set_dependencies(dependencies);
  }
  [[nodiscard]] bool has_lost_dependencies();
  void set_background_priority(bool is_background) {
    is_background_ = is_background;
    reader_.get_fetcher().set_background_priority(is_background);
  }

  // Inside a step. Results are taken in submission order.
  [[nodiscard]] SubmitStatus submit_write(std::span<const PageWrite> pages);
  [[nodiscard]] bool has_write_result() const {
    return channel_.completed_count.load() > consumed_write_count_ || load_early_version() != 0;
  }
  [[nodiscard]] WriteResult get_write_result() const;
  // Whether a write after that one is committed. Returns nothing while one still can be.
  [[nodiscard]] std::optional<bool> has_later_commit() const;
  void consume_write_result();
  [[nodiscard]] bool has_unconsumed_writes() const {
    return consumed_write_count_ != channel_.submitted_count.load();
  }
  // Replaces those once the server has stopped. See find_write_outcome().
  [[nodiscard]] std::optional<WriteResult> take_write_outcome();

  void submit_volume_request(VolumeRequest request);
  [[nodiscard]] const Mailbox& get_mailbox() const { return channel_.mailbox; }

 private:
  // Leaves on destruction: the liveness lock must be released before its memory is unmapped.
  struct ScopedParticipant : Participant {
    ScopedParticipant(MappedInstance& instance, SlotIndex slot_index)
        : Participant(instance.shared, instance.mapping, slot_index), process(instance.process) {}
    ~ScopedParticipant() {
      if (process.is_current()) leave();
    }

    ProcessIdentity process;
  };

  // A server without a group has one endless term.
  [[nodiscard]] std::uint64_t load_serving_term() const {
    return group_ == nullptr ? 1 : group_->serving_term.load();
  }
  // Returns 0 unless the next result is that of a deferred write, which is visible.
  [[nodiscard]] Lsn load_early_version() const;
  [[nodiscard]] bool time_read_hit(PageKey key, std::byte* destination);
  [[nodiscard]] ReadResult time_pin_hit(PageKey key, const std::byte*& page);

  std::shared_ptr<MappedInstance> instance_;
  const LivenessLock& server_liveness_;
  const GroupState* group_ =
      instance_->shared.get_config().is_group_member ? &instance_->shared.header->group : nullptr;
  LeaseChecker lease_checker_;
  std::uint64_t term_ = 0;
  std::uint64_t lock_epoch_ = kAnyLockEpoch;
  std::uint64_t rollback_epoch_ = 0;
  ScopedParticipant participant_;
  std::uint32_t pin_count_ = 0;
  HitSampler hit_sampler_;
  LatencyRecorder recorder_{instance_->shared, participant_.get_slot_index()};
  PageReader reader_;
  ReadAhead read_ahead_;
  PageWriter writer_;
  CommitDependencies* dependencies_ = nullptr;
  VolumeTable volume_table_;
  ChannelIndex channel_index_;
  Channel& channel_;
  std::uint64_t consumed_write_count_;
  std::string socket_path_;
  FileDescriptor socket_;
  FileDescriptor wake_pipe_;
  TimePoint wake_pipe_retry_time_;
  bool awaits_wake_pipe_ = false;
  bool is_revoked_ = false;
  bool is_background_ = false;
};

}  // namespace pagepool::library
