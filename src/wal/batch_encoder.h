#pragma once

#include <memory>
#include <span>
#include <vector>

#include "platform/aligned_buffer.h"
#include "registry/participant.h"
#include "storage/encoded_batch.h"
#include "wal/log_summary_writer.h"

namespace pagepool {

// A private copy of a batch in the log's format. A write from it that outlives its batch or its
// process holds no frame, and can only store the same bytes again.
struct BufferedBatch : EncodedBatch {
  // Returns `bytes` as the buffer of an I/O request.
  [[nodiscard]] std::span<std::byte> get_blocks() const {
    return buffer.get_bytes().first(bytes.size());
  }

  AlignedBuffer buffer;  // Starts with `bytes`.
};

// The only part of the commit path that knows the log's format.
class BatchEncoder {
 public:
  BatchEncoder(Participant& participant, HeaderTag header_tag);

  // The result lacks its images until copy_images(). Its buffer is reused once it has no other
  // owner. It sets StagedPage::is_omitted, so `batch` gets no more writes.
  [[nodiscard]] std::shared_ptr<const BufferedBatch> encode_batch(const BatchRecord& batch);

  // Call it before the encoded batches are written, and before their frames are freed.
  void copy_images();

 private:
  struct PendingImage {
    std::byte* destination;
    StagedPage page;
  };

  [[nodiscard]] std::shared_ptr<BufferedBatch> allocate_batch();
  [[nodiscard]] HeaderTag get_header_tag(Lsn lsn) const;
  void omit_superseded_pages(const BatchRecord& batch);

  const SharedState& shared_;
  Participant& participant_;
  HeaderTag header_tag_;
  LogSummaryWriter summary_writer_{shared_.get_config()};
  std::vector<std::shared_ptr<BufferedBatch>> batches_;
  std::vector<StagedPage*> staged_pages_;
  std::vector<PageKey> later_keys_;
  std::vector<PendingImage> pending_images_;
  std::vector<std::shared_ptr<BufferedBatch>> pending_batches_;  // Those of `pending_images_`.
};

}  // namespace pagepool
