#pragma once

#include <list>
#include <memory>
#include <optional>

#include "access/write_fence.h"
#include "library/attach_target.h"
#include "library/poll_descriptor.h"
#include "library/request_queue.h"
#include "library/session.h"

namespace pagepool::library {

using SessionList = std::list<std::unique_ptr<Session>>;

// The blocking operations of one handle in one process. It does all of the waiting, outside steps,
// and replaces its session when the server restarts or the application closes its descriptors.
class Attachment {
 public:
  explicit Attachment(AttachTarget& target) : target_(target) {}

  // Returns null if there is none. The session's server may have stopped.
  [[nodiscard]] Session* get_current_session() const { return session_.get(); }

  // Returns a session whose server was alive during the call. Waits for a stopped server.
  Result<Session*> get_live_session();
  // Also waits for a member of a group to be its serving primary.
  Result<Session*> get_serving_session();

  // Makes one attempt to attach, when there is no session with a live server.
  Status open_session(Duration timeout);
  [[nodiscard]] bool can_adopt_session() const {
    return !session_ && !has_orphaned_writes_ && !target_.is_outdated_extension;
  }
  // Uses a session of the calling thread that has no pin and no request.
  Status adopt_session(std::unique_ptr<Session> session);
  // Fails the unfinished requests, and removes every session with its pins.
  [[nodiscard]] SessionList take_sessions();
  // Whether take_sessions() would lose a pin or a request.
  [[nodiscard]] bool is_in_use() const;

  [[nodiscard]] CallLimit& get_call_limit() const { return target_.call_limit; }
  [[nodiscard]] bool has_requests() const { return requests_.get_request_count() != 0; }
  // Whether a submitted write or volume operation may be neither visible nor failed yet.
  [[nodiscard]] bool has_unfinished_writes() const;

  Status run_request(pagepool_operation operation, std::span<pagepool_page> pages);
  // Waits until a write is in the channel, or has failed.
  Status submit_request(Request request);
  // Returns once a completion is available, no request is pending, or `deadline` has passed.
  void wait_for_completion(TimePoint deadline);
  [[nodiscard]] std::optional<Request> take_completion() { return requests_.take_completion(); }

  Result<const std::byte*> pin_page(VolumeId volume_id, std::uint64_t page_number, Lsn& version);
  Status unpin_page(const std::byte* page);
  Status prefetch_pages(PageKey first_key, std::size_t page_count);

  // Waits for the writes that any process has submitted.
  Status wait_for_writes();

  void set_background_priority(bool is_background);
  Status set_commit_mode(bool defers_commits);
  // Waits until everything that the handle has written or read is committed.
  Status flush_writes();

  Result<VolumeId> run_volume_request(const VolumeRequest& request);

  Result<int> get_poll_descriptor();
  // Call it after every other operation.
  void finish_call();

  // Adds the requests, the poll descriptor and the retained pool to `state`, and moves them to a
  // handle of `successor`.
  Status export_requests(TransferredHandle state, const Implementation& successor,
                         pagepool_handle** new_handle);
  Status import_requests(const TransferredHandle& state);

 private:
  // What ends a sleep, besides the progress of the pending requests.
  enum class WakeSource : std::uint8_t { kNone, kDiskRead, kSlot };

  // Like get_live_session(), and attributes the time of an attach.
  Status prepare_session(RequestTimer& timer);
  Result<Session*> replace_session();
  // Whether the session of a stopped server must stay until the next start answers. Its mapping
  // keeps the cached pages for that start, which reports the outcomes of its writes there.
  [[nodiscard]] bool awaits_next_start() const;
  void retire_session();
  [[nodiscard]] Failure select_server_library(const AttachConnection& connection);
  // For a call that wait_for_requests() has left unfinished and without an effect.
  [[nodiscard]] Failure make_wait_failure() const;
  void move_session_to_list();
  void record_server_progress(const SharedState& shared);
  void release_previous_instance();
  void revoke_lost_results();
  // Makes the poll descriptor, if there is one, readable when wait_for_completion() has work.
  void update_poll_descriptor();
  Status wait_for_commits();
  // Whether the channel has a request whose result is outstanding.
  [[nodiscard]] bool has_channel_requests() const;
  [[nodiscard]] Duration get_sleep_limit() const;
  void sleep_once(WaitTicket& ticket, WakeSource source, Duration timeout);
  // Advances the requests until `is_done()`, `deadline` or the end of the call's limit. Returns
  // false if the session must be replaced first.
  template <typename Predicate>
  bool wait_in_session(WakeSource source, Predicate is_done, TimePoint deadline = TimePoint::max());
  // The same across restarts. If the server does not return, the requests fail. If the handle
  // must move to another implementation, they stay unfinished.
  template <typename Predicate>
  void wait_for_requests(Predicate is_done, TimePoint deadline);

  std::unique_ptr<Session> session_;
  std::unique_ptr<RetainedPool> retained_pool_;  // Of the previous session, until the next one.
  // Of a session that take_sessions() removed, while the outcome of its deferred writes is open.
  std::shared_ptr<const MappedInstance> previous_instance_;
  AttachTarget& target_;
  TimePoint attach_time_;         // When replace_session() last succeeded.
  SessionList pinning_sessions_;  // Replaced ones. Each stays mapped until its last unpin.
  SessionList spare_list_node_;   // So that a detach or a thread exit need not allocate.
  // The last owner exited with writes in its channel, which a new channel could overtake.
  bool has_orphaned_writes_ = false;
  // The listener accepts connections during `pagepool restart`, but nobody answers them.
  bool is_server_restarting_ = false;
  RequestQueue requests_;
  std::optional<PollDescriptor> poll_descriptor_;
};

}  // namespace pagepool::library
