#include "replication/page_loader.h"

#include <cerrno>

namespace pagepool {
namespace {

// More failed reads than this suggest an outage of the whole device, which may end.
constexpr std::size_t kMaxSectorErrorCount = 2048;

bool is_sector_error(const ReadResult& result) {
  return result.code == ErrorCode::kIo &&
         (result.system_errno == EIO || result.system_errno == ENODATA ||
          result.system_errno == EILSEQ);
}

}  // namespace

Status PageLoader::load_pages(const std::function<void(const StreamedPage&)>& handle) {
  if (keys_.empty()) return {};
  const ReadTurn turn(client_);
  while (!keys_.empty()) {
    while (prefetched_count_ < keys_.size() &&
           (PageTable(context_.shared).load_lsn(keys_[prefetched_count_]) == kDamagedLsn ||
            context_.reader.prefetch_page(keys_[prefetched_count_], ReadMode::kMaintenance))) {
      ++prefetched_count_;
    }
    const PageKey key = keys_.front();
    const PageVersion version = PageTable(context_.shared).load_version(key);
    const ReadResult result =
        version.lsn == kDamagedLsn
            ? ReadResult{ErrorCode::kCorruption}
            : context_.reader.read_page(key, image_.data(), ReadMode::kMaintenance);
    if (result.is_pending()) return {};
    if (result.code == ErrorCode::kOk && result.version != version.lsn) continue;
    keys_.pop_front();
    prefetched_count_ -= std::min<std::size_t>(prefetched_count_, 1);
    if (result.code == ErrorCode::kOk) {
      handle({key, version,
              std::span(image_).first(version.lsn == kUnwrittenLsn ? 0 : image_.size())});
    } else if (result.code == ErrorCode::kCorruption ||
               (is_sector_error(result) && ++sector_error_count_ <= kMaxSectorErrorCount)) {
      handle({key, {kDamagedLsn}, {}});
    } else if (result.code != ErrorCode::kNotFound && result.code != ErrorCode::kOutOfRange) {
      return make_error(ErrorCode::kIo, "cannot read volume_id={} page_number={}: {}",
                        key.volume_id, key.page_number, describe_read_error(result));
    }
  }
  client_.release_reads();
  return {};
}

}  // namespace pagepool
