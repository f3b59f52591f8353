#pragma once

#include <deque>
#include <optional>

#include "replication/batch_sender.h"
#include "replication/cache_warmer.h"
#include "replication/log_reset.h"
#include "replication/page_comparison.h"
#include "replication/page_installer.h"
#include "replication/page_repair.h"
#include "replication/volume_preallocation.h"

namespace pagepool {

// A standby's side of one connection from the primary of `term`. It can end at any point: the next
// session starts from what is on the disk.
class StandbySession {
 public:
  StandbySession(StreamContext& context, Term term, PeerConnection connection)
      : context_(context), term_(term), connection_(std::move(connection)) {}

  Status run_step();
  // With majority commits. It applies once the local log is known to be a prefix of the primary's.
  void learn_commit(Lsn lsn) { committed_lsn_ = std::max(committed_lsn_, lsn); }

 private:
  enum class Stage : std::uint8_t { kSettling, kAwaitingOrder, kPreparing, kStreaming };

  Status advance_stage();
  void queue_position();
  Result<bool> handle_order(PeerMessage message);
  Result<bool> begin_reset(PeerMessage message);
  Status advance_stream();
  Result<bool> handle_stream_message(PeerMessage message);
  // Returns false if the batch must wait.
  [[nodiscard]] bool prepare_log_space(const BatchHeader& header);
  Status advance_copy();
  void answer_repair_requests();

  struct Copy {
    Copy(StreamContext& context, Lsn end_lsn)
        : versions(context, end_lsn), installer(context, end_lsn) {}

    VersionSender versions;
    PageInstaller installer;
  };

  StreamContext& context_;
  Term term_;
  PeerConnection connection_;
  TimePoint start_time_ = context_.now;
  Stage stage_ = Stage::kSettling;
  std::optional<BatchSender> sender_;  // For a new primary whose log is shorter.
  std::optional<LogReset> reset_;
  std::optional<BatchApplier> applier_;
  std::optional<Copy> copy_;
  ProgressReport reported_progress_;
  Lsn committed_lsn_ = 0;  // The primary's, with majority commits.
  // Each is answered once the log is published up to its LSN.
  std::deque<std::pair<Lsn, PageKey>> repair_requests_;
  CacheWarmer warmer_{context_};
  DamageReports damage_reports_{context_};
  PageLoader repair_loader_{context_};
  PreallocationResponder preallocation_{context_};
};

}  // namespace pagepool
