#include "store/root_write.h"

#include <algorithm>

#include "storage/map/root_record.h"

namespace pagepool {

RootWrite::RootWrite(SegmentIo& io, RootPair pair, const StoreRoot& root)
    : io_(io),
      file_(std::make_shared<const File>(std::move(pair.file))),
      offset_bytes_(get_root_pair_offset_bytes(pair.index)) {
  encode_root(root, block_.bytes);
  start_transfer();
}

void RootWrite::start_transfer() {
  result_ = std::make_shared<std::optional<Status>>();
  const auto handler = [result = result_](Status status) { *result = std::move(status); };
  if (phase_ == Phase::kSync) return io_.start_sync(file_, handler);
  const bool is_write = phase_ == Phase::kWrite;
  io_.start_transfer(is_write ? IoOperation::kWrite : IoOperation::kRead, file_, offset_bytes_,
                     is_write ? block_ : stored_block_, /*limit=*/nullptr, handler);
}

std::optional<Status> RootWrite::advance() {
  if (!*result_ || !**result_) return *result_;
  if (phase_ != Phase::kReadBack) {
    phase_ = phase_ == Phase::kWrite ? Phase::kSync : Phase::kReadBack;
  } else if (!std::ranges::equal(block_.bytes, stored_block_.bytes)) {
    return Status(make_system_error(EIO, "'{}' lacks the root that was written at offset {}",
                                    file_->get_path(), offset_bytes_));
  } else if (std::exchange(is_second_copy_, true)) {
    return Status();
  } else {
    offset_bytes_ += kBlockSizeBytes;
    phase_ = Phase::kWrite;
  }
  start_transfer();
  return std::nullopt;
}

}  // namespace pagepool
