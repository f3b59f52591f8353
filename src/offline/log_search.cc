#include "offline/log_search.h"

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "platform/confined_path.h"
#include "recovery/staged_log.h"
#include "storage/durable_file.h"
#include "storage/file_copy.h"
#include "storage/repeated_reads.h"
#include "storage/volume_reader.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kSearchBlockCount = 2048;

// The first batch after a start with an empty log names no predecessor.
bool continues_chain(const DecodedBatch& previous, const BatchHeader& header) {
  return header.previous_checksum == previous.checksum ||
         (header.previous_checksum == 0 && header.epoch > previous.header.epoch);
}

// Returns where the previous batch ends. Only the empty batch that follows the LSNs skipped by a
// forced promotion is a lap or more beyond its durable_lsn.
Lsn get_predecessor_end_lsn(const BatchHeader& header, std::uint64_t block_count) {
  const bool follows_skip = header.pages.empty() && header.durable_lsn != 0 &&
                            header.lsn - header.durable_lsn >= block_count;
  return follows_skip ? header.durable_lsn : header.lsn;
}

// Removes the batches that a recovery discarded: a later epoch has begun below their end.
void remove_superseded_batches(const InstanceRecord& instance, std::vector<DecodedBatch>& batches) {
  // By epoch, the lowest known LSN of that epoch or a later one.
  std::map<std::uint64_t, Lsn> first_lsns{{instance.start_epoch, instance.epoch_start_lsn}};
  for (const auto& [header, checksum] : batches) {
    Lsn& lsn = first_lsns.try_emplace(header.epoch, header.lsn).first->second;
    lsn = std::min(lsn, header.lsn);
  }
  Lsn lowest_lsn = UINT64_MAX;
  for (auto entry = first_lsns.rbegin(); entry != first_lsns.rend(); ++entry)
    entry->second = lowest_lsn = std::min(lowest_lsn, entry->second);
  std::erase_if(batches, [&](const DecodedBatch& batch) {
    const auto later = first_lsns.upper_bound(batch.header.epoch);
    return later != first_lsns.end() && later->second < batch.header.next_lsn;
  });
}

// An adoption has an epoch of its own, with one empty batch.
bool is_adoption_batch(std::span<const DecodedBatch> batches, std::size_t index) {
  const BatchHeader& header = batches[index].header;
  return header.is_filler() && header.previous_checksum == 0 && header.next_lsn == header.lsn + 1 &&
         (index == 0 || batches[index - 1].header.epoch != header.epoch) &&
         (index + 1 == batches.size() || batches[index + 1].header.epoch != header.epoch);
}

class LogSearch {
 public:
  explicit LogSearch(const LogRing& ring)
      : ring_(ring), block_count_(ring.instance.log_block_count), is_unreadable_(block_count_) {}

  // Returns the headers of the instance, of any pass over the ring and any epoch.
  std::vector<DecodedBatch> read_all_headers() {
    const std::uint64_t window_block_count =
        kSearchBlockCount + ring_.get_geometry().count_header_blocks(kMaxBatchPageCount);
    const AlignedBuffer buffer(window_block_count * kBlockSizeBytes);
    std::vector<DecodedBatch> batches;
    for (std::uint64_t first = 0; ring_.file && first < block_count_; first += kSearchBlockCount) {
      const std::uint64_t block_count = std::min(window_block_count, block_count_ - first);
      const std::span<std::byte> window = buffer.get_bytes().first(block_count * kBlockSizeBytes);
      const auto is_readable = read_stored_pages(*ring_.file, kBlockSizeBytes, first, window);
      for (std::uint64_t index = 0; index < std::min(block_count, kSearchBlockCount); ++index) {
        is_unreadable_[first + index] = !is_readable[index];
        if (!is_readable[index]) continue;
        auto batch = ring_.decode_header(first + index, window.subspan(index * kBlockSizeBytes));
        if (!batch || is_in_page_image(first + index)) continue;
        std::ranges::copy(list_logged_pages(batch->header, ring_.instance.page_size_bytes),
                          std::back_inserter(enclosing_pages_));
        batches.push_back(std::move(*batch));
      }
    }
    return batches;
  }

  // Removes the batches that a crash left and that were never acknowledged.
  std::vector<DecodedBatch> select_batches(std::vector<DecodedBatch> candidates, Lsn durable_lsn) {
    std::ranges::sort(candidates, {}, [](const DecodedBatch& batch) { return batch.header.lsn; });
    std::vector<DecodedBatch> batches;
    Lsn end_lsn = 0;
    for (DecodedBatch& batch : candidates) {
      const BatchHeader& header = batch.header;
      if (header.lsn < end_lsn) continue;
      const bool breaks_chain =
          !batches.empty() && header.lsn == end_lsn && !continues_chain(batches.back(), header);
      if (header.lsn >= durable_lsn && (header.lsn != std::max(end_lsn, durable_lsn) ||
                                        breaks_chain || !verify_images(header))) {
        break;
      }
      if (breaks_chain) {  // The disk lost the write that replaced one of the two.
        batches.pop_back();
        continue;
      }
      end_lsn = header.next_lsn;
      batches.push_back(std::move(batch));
    }
    return batches;
  }

  // Returns the end of the intact chain from `range.first_lsn`, or of its batches that start in
  // `range`.
  [[nodiscard]] Lsn find_chain_end(std::span<const DecodedBatch> batches, LsnRange range) const {
    std::map<Lsn, const DecodedBatch*> batches_by_lsn;
    for (const DecodedBatch& batch : batches) {
      if (batch.header.lsn < range.end_lsn)
        batches_by_lsn[get_predecessor_end_lsn(batch.header, block_count_)] = &batch;
    }
    Lsn lsn = range.first_lsn;
    for (const DecodedBatch* previous = nullptr; batches_by_lsn.contains(lsn);) {
      const BatchHeader& header = batches_by_lsn[lsn]->header;
      const AlignedBuffer blocks(get_stored_batch_size(header, ring_.instance.page_size_bytes));
      if ((previous != nullptr && !continues_chain(*previous, header)) ||
          !ring_.file->read_at(ring_.get_offset_bytes(header.lsn), blocks.get_bytes()) ||
          !ring_.has_intact_images(header, blocks.get_bytes())) {
        break;
      }
      previous = batches_by_lsn[lsn];
      lsn = header.next_lsn;
    }
    return lsn;
  }

  [[nodiscard]] bool has_unreadable_block(LsnRange range) const {
    for (Lsn lsn = range.first_lsn; lsn < range.end_lsn; ++lsn) {
      if (is_unreadable_[lsn % block_count_]) return true;
    }
    return false;
  }

 private:
  // Whether the block is part of an intact image of an earlier header. Call it in ascending order.
  bool is_in_page_image(std::uint64_t block_index) {
    const auto locate_image = [this](const LoggedPage& page) {
      return ImageLocation{ImageSource::kLog,
                           page.extent.position_bytes % (block_count_ * kBlockSizeBytes),
                           page.extent.size_bytes};
    };
    const std::uint64_t offset_bytes = block_index * kBlockSizeBytes;
    std::erase_if(enclosing_pages_, [&](const LoggedPage& page) {
      return offset_bytes >= locate_image(page).offset_bytes + page.extent.size_bytes;
    });
    return std::ranges::any_of(enclosing_pages_, [&](const LoggedPage& page) {
      if (offset_bytes < locate_image(page).offset_bytes) return false;
      const AlignedBuffer image(ring_.instance.page_size_bytes);
      return reread_page(*ring_.file, locate_image(page), page.version, image.get_bytes());
    });
  }

  bool verify_images(const BatchHeader& header) {
    const Result<bool> is_intact = ring_.verify_stored_images(header);
    if (!is_intact) is_unreadable_[header.lsn % block_count_] = true;
    return is_intact.value_or(false);
  }

  const LogRing& ring_;
  const std::uint64_t block_count_;
  std::vector<bool> is_unreadable_;          // By block index.
  std::vector<LoggedPage> enclosing_pages_;  // Those whose images may include the next block.
};

Result<bool> is_log_copy(const File& log, std::uint64_t size_bytes, const std::string& copy_path) {
  PAGEPOOL_ASSIGN(const File copy, File::open_path(copy_path, O_RDONLY));
  if (copy.get_size().value_or(0) != size_bytes) return false;
  std::vector<std::byte> expected(kMiB);
  std::vector<std::byte> actual(kMiB);
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kMiB) {
    const std::size_t count = std::min(kMiB, size_bytes - offset);
    PAGEPOOL_TRY(read_or_zero_blocks(log, offset, std::span(expected).first(count)));
    PAGEPOOL_TRY(copy.read_at(offset, std::span(actual).first(count)));
    if (std::memcmp(expected.data(), actual.data(), count) != 0) return false;
  }
  return true;
}

// It replaces no file, but accepts the copy that an interrupted command has made.
Status link_or_copy_file(const std::string& path, const std::string& new_path) {
  Status linked = link_file(path, new_path);
  const int system_errno = linked ? 0 : linked.error().system_errno;
  if (system_errno != EEXIST && system_errno != EPERM && system_errno != EOPNOTSUPP &&
      system_errno != ENOSYS) {
    return linked;
  }
  PAGEPOOL_ASSIGN(const File log, File::open_path(path, O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, log.get_size());
  if (system_errno == EEXIST) {
    PAGEPOOL_ASSIGN(const bool is_copy, is_log_copy(log, size_bytes, new_path));
    return is_copy ? Status() : linked;
  }
  return install_file(new_path, size_bytes, /*permissions=*/0600,
                      [&](std::uint64_t offset_bytes, std::span<std::byte> bytes) {
                        return read_or_zero_blocks(log, offset_bytes, bytes);
                      });
}

}  // namespace

LogRemainder search_log(const LogRing& ring, Lsn first_lsn, Lsn durable_lsn) {
  const std::uint64_t block_count = ring.instance.log_block_count;
  LogRemainder log{.end_lsn = first_lsn};
  LogSearch search(ring);
  std::vector<DecodedBatch> batches = search.read_all_headers();
  Lsn logged_durable_lsn = 0;
  for (const auto& [header, checksum] : batches) {
    logged_durable_lsn = std::max(logged_durable_lsn, header.durable_lsn);
    log.highest_next_lsn = std::max(log.highest_next_lsn, header.next_lsn);
  }
  const bool has_first_batch = std::ranges::any_of(
      batches, [&](const DecodedBatch& batch) { return batch.header.lsn == first_lsn; });
  const Lsn pass_lsn = logged_durable_lsn - std::min(logged_durable_lsn, block_count);
  // A forced promotion raises the LSN without overwriting the earlier batches.
  const Lsn chain_end_lsn = search.find_chain_end(batches, {first_lsn, pass_lsn});
  // The blocks that a batch without pages skips can have headers of an earlier pass. The batch that
  // ends at first_lsn validates its successor.
  std::erase_if(batches, [&](const DecodedBatch& batch) {
    const BatchHeader& header = batch.header;
    const bool is_in_chain = header.lsn >= first_lsn && header.lsn < chain_end_lsn;
    return (header.lsn < pass_lsn && !is_in_chain) || header.next_lsn < first_lsn ||
           (has_first_batch && header.lsn < first_lsn && header.next_lsn > first_lsn);
  });
  remove_superseded_batches(ring.instance, batches);
  durable_lsn = std::max({durable_lsn, first_lsn, logged_durable_lsn});
  batches = search.select_batches(std::move(batches), durable_lsn);

  for (std::size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const BatchHeader& header = batches[batch_index].header;
    log.has_format_1_batches |= header.format_version == kFormatVersion;
    if (header.next_lsn == first_lsn) log.predecessor_checksum = batches[batch_index].checksum;
    if (header.lsn < first_lsn) continue;
    // As in recovery, other proof that the last batches were durable does not prevent their repair.
    if (header.lsn >= logged_durable_lsn && header.lsn < durable_lsn)
      std::ignore = ring.verify_stored_images(header);
    if (is_adoption_batch(batches, batch_index)) log.adoption_lsns.push_back(header.lsn);
    if (header.volume_record) log.volume_records.emplace(header.lsn, *header.volume_record);
    if (header.lsn > log.end_lsn && get_predecessor_end_lsn(header, block_count) != log.end_lsn)
      log.gaps.push_back({log.end_lsn, header.lsn});
    log.end_lsn = header.next_lsn;
    std::ranges::copy(list_logged_pages(header, ring.instance.page_size_bytes),
                      std::back_inserter(log.images));
  }
  if (durable_lsn > log.end_lsn)
    log.gaps.push_back({std::exchange(log.end_lsn, durable_lsn), durable_lsn});
  const Lsn lookahead_lsn = log.end_lsn + ring.get_geometry().count_lookahead_blocks();
  // The blocks from first_lsn + block_count on hold the batches above, unless there is a gap.
  log.has_unreadable_end =
      search.has_unreadable_block({log.end_lsn, std::min(lookahead_lsn, first_lsn + block_count)});
  return log;
}

std::string format_lsn_range(LsnRange range) {
  return fmt::format("from lsn={} to lsn={} ({} of log)", range.first_lsn, range.end_lsn,
                     format_size((range.end_lsn - range.first_lsn) * kBlockSizeBytes));
}

Status retain_log_file(const std::string& log_path, std::uint64_t epoch,
                       const VolumeObserver& observer) {
  const std::string target = find_link_target(log_path);
  if (!target.empty()) PAGEPOOL_TRY(check_recorded_path(target));
  const std::string& path = target.empty() ? log_path : target;
  const std::string retained_path = fmt::format("{}.epoch-{}", path, epoch);
  std::error_code error;
  if (!std::filesystem::equivalent(path, retained_path, error))
    PAGEPOOL_TRY(link_or_copy_file(path, retained_path));
  observer.report_note(
      fmt::format("the old log is kept as '{}', which the server does not use", retained_path));
  return sync_directory(get_parent_directory(path));
}

}  // namespace pagepool
