#include "checkpoint/change_recorder.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "pool/log_index.h"

namespace pagepool {
namespace {

// Also true until the replicator has loaded the configuration.
bool may_have_absent_member(const SharedState& shared) {
  if (!shared.get_config().is_group_member) return false;
  const GroupConfiguration configuration = shared.header->group.record.load().configuration;
  return configuration.number == 0 ||
         !std::ranges::all_of(configuration.get_members(), &GroupMember::is_in_sync);
}

}  // namespace

// The index omits only images that a later part of the log supersedes.
void ChangeRecorder::collect_changes(Lsn end_lsn) {
  const LogState& log = shared_.header->log;
  written_keys_.clear();
  truncations_.clear();
  first_lsn_ = end_lsn_ = end_lsn;
  // A tail beyond the head skips LSNs, in which a copy changes any page.
  if (!may_have_absent_member(shared_) || end_lsn > log.published_lsn.load()) return;
  departure_lsn_ = shared_.header->stream.departure_lsn.load();
  first_lsn_ = std::max(log.tail_lsn.load(), departure_lsn_);
  const LogIndex log_index(shared_);
  for (Lsn lsn = first_lsn_; lsn < end_lsn; ++lsn) {
    if (const PageKey key = log_index.get_key(lsn); LogIndex::is_page_key(key)) {
      written_keys_.push_back(key);
    } else if (const std::optional<Truncation> truncation = log_index.find_truncation(lsn)) {
      truncations_.push_back(*truncation);
    }
  }
}

void ChangeRecorder::persist_changes() {
  if (first_lsn_ >= end_lsn_) return;
  if (!pages_) {
    const InstanceConfig& config = shared_.get_config();
    pages_.emplace(config.instance_id, config.log_block_count).load_file(paths_.data_directory);
  }
  if (pages_->get_end_lsn() < first_lsn_ || pages_->get_first_lsn() < departure_lsn_)
    pages_->reset_range(first_lsn_);
  pages_->extend_range(end_lsn_, written_keys_, truncations_);
  const Status status = pages_->persist_file(paths_.data_directory);
  if (!std::exchange(has_failed_, !status) && !status)
    log_warning("cannot record the pages that an absent member lacks: {}", status.error().message);
}

}  // namespace pagepool
