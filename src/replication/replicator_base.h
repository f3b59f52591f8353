#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "replication/control_connections.h"
#include "replication/disk_stall_detector.h"
#include "replication/standby_session.h"

namespace pagepool {

// What the replicator does whichever protocol chooses the primary: it runs the connections to the
// other members, and a standby's side of the log stream.
class ReplicatorBase : public Service {
 public:
  Duration run_step() final;
  void append_io_descriptors(std::vector<int>& descriptors) const final;

 protected:
  ReplicatorBase(Participant& participant, Waker& waker, const DataPaths& paths,
                 const PageFiles& files, MemberIdentity identity,
                 std::unique_ptr<PeerNetwork> network);

  // Each step calls both, the first after the control messages have arrived.
  virtual void make_decisions() = 0;
  virtual void advance_primary() = 0;
  // Ends the current stream. The next one must be from `primary` in `term`, unless that is "".
  void follow_primary(const MemberAddress& primary, Term term);

  const SharedState& shared_;
  StreamState& stream_;
  std::unique_ptr<PeerNetwork> network_;
  PageReader reader_;
  MemberLog log_;
  DiskStallDetector stall_detector_{shared_};
  StreamContext context_;
  ControlConnections control_{context_};
  std::optional<StandbySession> standby_;

 private:
  struct AcceptedConnection {
    PeerConnection connection;
    TimePoint deadline;
  };

  void accept_connections();
  // Returns false if `connection` must wait.
  Result<bool> route_connection(PeerConnection& connection);
  void advance_standby();
  void report_error(std::string_view event, const Error& error);

  std::list<AcceptedConnection> accepted_;
  MemberAddress followed_primary_;
  Term followed_term_ = 0;
  std::string last_error_;
};

}  // namespace pagepool
