#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <string>

#include "access/page_reader.h"
#include "access/page_writer.h"
#include "latency/latency_recorder.h"
#include "library/mapped_instance.h"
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
  // Fails with kUnavailable if the server is not running or stops meanwhile.
  static Result<std::unique_ptr<Session>> open(const std::string& socket_path, Duration timeout);

  Session(std::string socket_path, FileDescriptor socket, std::shared_ptr<MappedInstance> instance,
          const AttachReply& reply);

  // Gives up the pins and the slot from another thread, while the session's own thread is alive.
  void revoke_slot();
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }

  // Whatever was read from shared memory before this returned true came from a live instance.
  // Check it at the start of a step too: the next start frees the page table of a dead instance
  // unless a step is in progress.
  [[nodiscard]] bool is_server_alive() const { return server_liveness_.is_held(); }

  // Whether the application is known to have closed a descriptor that only a new attach restores.
  [[nodiscard]] bool has_lost_descriptors() const {
    return socket_.is_lost() || wake_pipe_.is_lost() || instance_->has_lost_descriptors();
  }

  // Each of these is one step. The result is also pending if the server has stopped.
  [[nodiscard]] ReadResult read_page(PageKey key, std::byte* destination) {
    const ScopedStep step(participant_);
    if (!is_server_alive()) return {ErrorCode::kBusy};
    const ReadResult result = reader_.read_page(key, destination);
    return is_server_alive() ? result : ReadResult{ErrorCode::kBusy};
  }
  [[nodiscard]] ReadResult pin_page(PageKey key, const std::byte*& page) {
    const ScopedStep step(participant_);
    if (!is_server_alive()) return {ErrorCode::kBusy};
    const ReadResult result = reader_.pin_page(key, page);
    if (result.code == ErrorCode::kOk) ++pin_count_;
    if (is_server_alive()) [[likely]] {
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
  [[nodiscard]] bool try_pin_hit(PageKey key, const std::byte*& page) {
    return hit_sampler_.should_sample() ? time_pin_hit(key, page)
                                        : pin_page(key, page).code == ErrorCode::kOk;
  }

  // Returns false if this session has not pinned `page`.
  bool unpin_page(const std::byte* page) {
    if (!reader_.unpin_page(page)) return false;
    --pin_count_;
    return true;
  }
  [[nodiscard]] bool has_pins() const { return pin_count_ != 0; }

  // Gets the slot's wake pipe from the supervisor, unless the session has it. Returns false if that
  // fails or has failed recently.
  [[nodiscard]] bool request_wake_pipe();
  // Returns -1 until request_wake_pipe() has succeeded. Only for waiting.
  [[nodiscard]] int get_wake_pipe() const { return wake_pipe_.get_unverified(); }
  void drain_wake_pipe() const;

  [[nodiscard]] const std::string& get_socket_path() const { return socket_path_; }
  [[nodiscard]] const MappedInstance& get_instance() const { return *instance_; }
  [[nodiscard]] const SharedState& get_shared_state() const { return instance_->shared; }
  [[nodiscard]] Participant& get_participant() { return participant_; }
  [[nodiscard]] Waiter& get_waiter() const { return participant_.get_slot().waiter; }
  [[nodiscard]] PageReader& get_reader() { return reader_; }
  [[nodiscard]] VolumeTable& get_volume_table() { return volume_table_; }
  [[nodiscard]] const LatencyRecorder& get_recorder() const { return recorder_; }

  // Inside a step. Results are taken in submission order.
  [[nodiscard]] SubmitStatus submit_write(std::span<const PageWrite> pages) {
    return writer_.submit_write(channel_index_, consumed_write_count_, pages, /*tag=*/0);
  }
  [[nodiscard]] bool has_write_result() const {
    return channel_.completed_count.load() > consumed_write_count_;
  }
  [[nodiscard]] WriteResult get_write_result() const {
    return channel_.get_write(consumed_write_count_).result;
  }
  void consume_write_result() { ++consumed_write_count_; }

  void submit_volume_request(const VolumeRequest& request);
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

  [[nodiscard]] bool time_read_hit(PageKey key, std::byte* destination);
  [[nodiscard]] bool time_pin_hit(PageKey key, const std::byte*& page);

  std::shared_ptr<MappedInstance> instance_;
  const LivenessLock& server_liveness_;
  ScopedParticipant participant_;
  std::uint32_t pin_count_ = 0;
  HitSampler hit_sampler_;
  LatencyRecorder recorder_{instance_->shared, participant_.get_slot_index()};
  PageReader reader_;
  PageWriter writer_;
  VolumeTable volume_table_;
  ChannelIndex channel_index_;
  Channel& channel_;
  std::uint64_t consumed_write_count_;
  std::string socket_path_;
  FileDescriptor socket_;
  FileDescriptor wake_pipe_;
  TimePoint wake_pipe_retry_time_;
  bool is_revoked_ = false;
};

}  // namespace pagepool::library
