#include "offline/log_search.h"

#include <algorithm>
#include <filesystem>

#include "storage/durable_file.h"
#include "storage/volume_reader.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kSearchBlockCount = 2048;

// Calls `visit_header` for each header of the instance, of any pass over the ring and any epoch.
void visit_all_headers(const LogRing& ring, const std::function<void(DecodedBatch)>& visit_header) {
  const std::uint64_t ring_block_count = ring.instance.log_block_count;
  const std::uint64_t window_block_count =
      kSearchBlockCount + get_header_block_count(kMaxBatchPageCount);
  const AlignedBuffer buffer(window_block_count * kBlockSizeBytes);
  for (std::uint64_t first = 0; first < ring_block_count; first += kSearchBlockCount) {
    const std::uint64_t block_count = std::min(window_block_count, ring_block_count - first);
    const std::span<std::byte> window = buffer.get_bytes().first(block_count * kBlockSizeBytes);
    const auto is_readable = read_stored_pages(*ring.file, kBlockSizeBytes, first, window);
    for (std::uint64_t index = 0; index < std::min(block_count, kSearchBlockCount); ++index) {
      if (!is_readable[index]) continue;
      auto batch = ring.decode_header(first + index, window.subspan(index * kBlockSizeBytes));
      if (batch) visit_header(std::move(*batch));
    }
  }
}

// The first batch after a start with an empty log names no predecessor.
bool continues_chain(const DecodedBatch& previous, const BatchHeader& header) {
  return header.previous_checksum == previous.checksum ||
         (header.previous_checksum == 0 && header.epoch > previous.header.epoch);
}

bool is_complete_batch(const LogRing& ring, const BatchHeader& header) {
  const AlignedBuffer blocks(
      get_batch_block_count(header.pages.size(), ring.instance.page_size_bytes) * kBlockSizeBytes);
  return ring.file->read_at(ring.get_offset_bytes(header.lsn), blocks.get_bytes()) &&
         ring.has_intact_images(header, blocks.get_bytes());
}

// Removes the batches that a crash left and that were never acknowledged.
std::vector<DecodedBatch> select_batches(const LogRing& ring, std::vector<DecodedBatch> candidates,
                                         Lsn durable_lsn) {
  std::ranges::sort(candidates, {}, [](const DecodedBatch& batch) { return batch.header.lsn; });
  std::vector<DecodedBatch> batches;
  // The blocks that a batch without pages skips can have headers of an earlier pass.
  Lsn end_lsn = durable_lsn - std::min(durable_lsn, ring.instance.log_block_count);
  for (DecodedBatch& batch : candidates) {
    const BatchHeader& header = batch.header;
    if (header.lsn < end_lsn || (!batches.empty() && header.epoch < batches.back().header.epoch)) {
      continue;
    }
    const bool breaks_chain =
        !batches.empty() && header.lsn == end_lsn && !continues_chain(batches.back(), header);
    if (header.lsn >= durable_lsn && (header.lsn != std::max(end_lsn, durable_lsn) ||
                                      breaks_chain || !is_complete_batch(ring, header))) {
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

}  // namespace

LogRemainder search_log(const LogRing& ring, Lsn first_lsn, Lsn durable_lsn) {
  LogRemainder log{.end_lsn = first_lsn};
  durable_lsn = std::max(durable_lsn, first_lsn);
  std::vector<DecodedBatch> candidates;
  const auto add_candidate = [&](DecodedBatch batch) {
    durable_lsn = std::max(durable_lsn, batch.header.durable_lsn);
    log.highest_next_lsn = std::max(log.highest_next_lsn, batch.header.next_lsn);
    // The batch that ends at first_lsn validates its successor.
    if (batch.header.next_lsn >= first_lsn) candidates.push_back(std::move(batch));
  };
  if (ring.file) visit_all_headers(ring, add_candidate);

  for (const DecodedBatch& batch : select_batches(ring, std::move(candidates), durable_lsn)) {
    const BatchHeader& header = batch.header;
    log.has_format_1_batches |= header.format_version == kFormatVersion;
    if (header.lsn < first_lsn) continue;
    if (header.volume_record) log.volume_records.emplace(header.lsn, *header.volume_record);
    if (header.lsn > log.end_lsn) log.gaps.push_back({log.end_lsn, header.lsn});
    log.end_lsn = header.next_lsn;
    for (std::size_t index = 0; index < header.pages.size(); ++index) {
      const Lsn lsn = get_image_lsn(header, index, ring.instance.page_size_bytes);
      log.images.push_back({header.pages[index].key, {lsn, header.pages[index].checksum}});
    }
  }
  if (durable_lsn > log.end_lsn)
    log.gaps.push_back({std::exchange(log.end_lsn, durable_lsn), durable_lsn});
  return log;
}

std::string format_lsn_range(LsnRange range) {
  return fmt::format("from lsn={} to lsn={} ({} of log)", range.first_lsn, range.end_lsn,
                     format_size((range.end_lsn - range.first_lsn) * kBlockSizeBytes));
}

Status retain_log_file(const std::string& path, std::uint64_t epoch,
                       const VolumeObserver& observer) {
  const std::string retained_path = fmt::format("{}.epoch-{}", path, epoch);
  std::error_code error;
  if (!std::filesystem::equivalent(path, retained_path, error)) {
    std::filesystem::create_hard_link(path, retained_path, error);
  }
  if (error)
    return make_system_error(error.value(), "cannot link '{}' to '{}'", path, retained_path);
  observer.report_note(
      fmt::format("the old log is kept as '{}', which the server does not use", retained_path));
  return sync_directory(get_parent_directory(path));
}

}  // namespace pagepool
