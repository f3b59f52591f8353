#pragma once

#include <memory>
#include <set>

#include "pacing/delay_budget.h"
#include "replication/stream_context.h"

namespace pagepool {

// Stores copied pages with the versions that they have on the primary. Those are below the local
// log, so the pages go straight to their volume files, whose lock it takes in turn with
// checkpoints.
class PageInstaller {
 public:
  // A page whose local version has reached `end_lsn` came from the stream, and is left alone.
  PageInstaller(StreamContext& context, Lsn end_lsn);
  PageInstaller(const PageInstaller&) = delete;
  PageInstaller& operator=(const PageInstaller&) = delete;
  ~PageInstaller();

  // Returns false if the call must be repeated in a later step.
  [[nodiscard]] bool add_page(const StreamedPage& page);

  Status run_step();
  [[nodiscard]] bool is_idle() const { return !filling_chunk_ && !writing_chunk_; }
  // Whether each added page is installed, or superseded by the local log.
  [[nodiscard]] bool is_complete() const {
    return is_idle() && context_.log.get_end_lsn() >= required_lsn_;
  }

 private:
  struct Chunk;

  [[nodiscard]] bool is_superseded(PageKey key) const;
  [[nodiscard]] std::set<PageKey> list_submitted_keys() const;
  Result<bool> request_leaves();
  Status start_write();
  void invalidate_pages();
  void publish_pages();

  StreamContext& context_;
  StreamState& stream_;
  PageTable page_table_;
  Lsn end_lsn_;
  Lsn required_lsn_ = 0;
  DelayBudget budget_;
  std::shared_ptr<Chunk> filling_chunk_;
  std::shared_ptr<Chunk> writing_chunk_;
  BackgroundTask task_;
  TimePoint start_time_;
  std::set<PageKey> submitted_keys_;  // As of this step.
  bool has_written_chunk_ = false;
  bool has_requested_leaves_ = false;
};

}  // namespace pagepool
