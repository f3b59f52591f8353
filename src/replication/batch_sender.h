#pragma once

#include <memory>
#include <vector>

#include "replication/recent_batches.h"

namespace pagepool {

// Sends the local log to one member, from memory or else from the log file.
class BatchSender {
 public:
  // `lsn` is the start of a batch.
  BatchSender(StreamContext& context, Lsn lsn) : context_(context), next_lsn_(lsn) {}

  // `recent` may be null. Fails with kOutOfRange if the log file no longer has the next batch.
  // It sends nothing from the batch at `max_lsn` on.
  Status queue_batches(PeerConnection& connection, const RecentBatches* recent,
                       Lsn max_lsn = UINT64_MAX);

  struct StoredBatches {
    std::vector<EncodedMessage> messages;
    Lsn end_lsn = 0;
  };

 private:
  StreamContext& context_;
  Lsn next_lsn_;
  BackgroundTask read_task_;
  std::shared_ptr<StoredBatches> stored_batches_;
};

}  // namespace pagepool
