#pragma once

#include <memory>
#include <span>
#include <vector>

#include "platform/aligned_buffer.h"
#include "registry/participant.h"
#include "storage/log_format.h"
#include "wal/log_summary_writer.h"

namespace pagepool {

// A private copy of a batch in the log's format. A write from it that outlives its batch or its
// process holds no frame, and can only store the same bytes again.
struct EncodedBatch {
  Lsn lsn = 0;
  Lsn next_lsn = 0;
  std::uint32_t header_checksum = 0;
  std::size_t page_count = 0;
  bool is_empty = true;        // It has neither pages nor a volume record.
  std::span<std::byte> bytes;  // The start of `buffer`.
  AlignedBuffer buffer;
};

class BatchEncoder {
 public:
  BatchEncoder(Participant& participant, HeaderTag header_tag);

  // The result lacks its images until copy_images(). Its buffer is reused once it has no other
  // owner.
  [[nodiscard]] std::shared_ptr<const EncodedBatch> encode_batch(const BatchRecord& batch);

  // Call it before the encoded batches are written, and before their frames are freed.
  void copy_images();

 private:
  struct PendingImage {
    std::byte* destination;
    FrameIndex frame_index;
  };

  [[nodiscard]] std::shared_ptr<EncodedBatch> allocate_batch(std::size_t size_bytes);

  const SharedState& shared_;
  Participant& participant_;
  HeaderTag header_tag_;
  BatchHeader header_;
  LogSummaryWriter summary_writer_{shared_.get_config()};
  std::vector<std::shared_ptr<EncodedBatch>> batches_;
  std::vector<PendingImage> pending_images_;
  std::vector<std::shared_ptr<EncodedBatch>> pending_batches_;  // Those of `pending_images_`.
};

}  // namespace pagepool
