#pragma once

#include <cstdint>

#include "wal/group_gate.h"

namespace pagepool {

// Decides which locally durable batches the wal_writer publishes. It is all that the commit path
// knows about other members' copies.
class CommitRule {
 public:
  CommitRule(const SharedState& shared, const GroupGate& gate)
      : log_(shared.header->log),
        stream_(shared.header->stream),
        gate_(gate),
        is_group_member_(shared.get_config().is_group_member) {}

  // Returns the LSN below which batches may be published, if the local log is durable below
  // `durable_lsn`. The result never exceeds that. The wal_writer is woken when it rises.
  [[nodiscard]] Lsn get_committed_lsn(Lsn durable_lsn) const;

  // Whether the replicator may still read the batch's record, which its publication frees. Below
  // the committed LSN, that is possible only for a batch that logs nothing and so takes no LSN.
  [[nodiscard]] bool is_batch_in_use(std::uint64_t batch_number) const;

  // Whether the clients of a publishable batch may learn its results. Otherwise this member ordered
  // it as a primary, and has stepped down before the other members confirmed it.
  [[nodiscard]] bool is_outcome_known(std::uint64_t batch_number) const;

 private:
  [[nodiscard]] bool awaits_members() const { return is_group_member_ && gate_.orders_batches(); }

  LogState& log_;
  const StreamState& stream_;
  const GroupGate& gate_;
  bool is_group_member_;
};

}  // namespace pagepool
