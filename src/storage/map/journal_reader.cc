#include "storage/map/journal_reader.h"

#include <algorithm>
#include <map>
#include <vector>

namespace pagepool {
namespace {

constexpr std::size_t kParallelExtentCount = 3;

// The valid records that reads of one extent have returned. A copy can also have those of an
// earlier use of its segment, so only the chain of checksums from the root tells which ones count.
class ExtentRecords {
 public:
  explicit ExtentRecords(const JournalExtent& extent)
      : size_bytes_(extent.end_bytes - extent.begin_bytes) {}

  void add_records(const std::shared_ptr<const AlignedBuffer>& buffer) {
    const std::span<std::byte> bytes = buffer->get_bytes().first(size_bytes_);
    for (std::size_t offset_bytes = 0; offset_bytes < size_bytes_;) {
      Result<JournalRecord> record = decode_journal_record(buffer, bytes.subspan(offset_bytes));
      offset_bytes += record ? record->blocks.size() : kBlockSizeBytes;
      if (record) records_.try_emplace({offset_bytes, record->checksum}, std::move(*record));
    }
  }

  // Returns the records that fill the extent and end with `last_checksum`, newest first, or none.
  [[nodiscard]] std::vector<JournalRecord> find_chain(std::uint32_t last_checksum) const {
    std::vector<JournalRecord> chain;
    for (std::size_t end_bytes = size_bytes_; end_bytes != 0;) {
      const auto found = records_.find({end_bytes, last_checksum});
      if (found == records_.end()) return {};
      chain.push_back(found->second);
      end_bytes -= chain.back().blocks.size();
      last_checksum = chain.back().previous_checksum;
    }
    return chain;
  }

 private:
  std::size_t size_bytes_;
  // By the offset of their end, and their checksum.
  std::map<std::pair<std::size_t, std::uint32_t>, JournalRecord> records_;
};

}  // namespace

Result<Journal> read_journal(BlockingReader& reader, const StoreGeometry& geometry,
                             const StoreRoot& root, std::uint64_t after_sequence) {
  const std::span<const JournalExtent> extents = root.get_extents();
  std::vector<std::shared_ptr<ExtentRecords>> candidates;
  for (const JournalExtent& extent : extents) {
    if (extent.end_bytes > geometry.get_mirror_offset_bytes()) {
      return make_error(ErrorCode::kCorruption, "the extent in segment {} ends at offset {}",
                        extent.segment, extent.end_bytes);
    }
    candidates.push_back(std::make_shared<ExtentRecords>(extent));
  }
  // Without `last_checksum`, the first attempt completes the read.
  const auto start_read = [&](std::size_t index, std::optional<std::uint32_t> last_checksum) {
    const JournalExtent& extent = extents[index];
    return reader.get_reader().start_read(
        geometry.get_address(extent.segment, extent.begin_bytes),
        extent.end_bytes - extent.begin_bytes, StoreReader::Copies::kMirrored, root.index_address,
        [records = candidates[index], last_checksum](const auto& buffer) {
          records->add_records(buffer);
          return !last_checksum || !records->find_chain(*last_checksum).empty();
        });
  };

  std::vector<ReadOutcome> outcomes(extents.size());
  std::size_t unread_count = extents.size();
  std::vector<JournalRecord> records;  // Newest first.
  for (std::size_t index = extents.size(); index-- > 0;) {
    if (!records.empty() && records.back().sequence <= after_sequence + 1) break;
    for (; unread_count != 0 && unread_count + kParallelExtentCount > index + 1; --unread_count)
      outcomes[unread_count - 1] = start_read(unread_count - 1, std::nullopt);
    PAGEPOOL_TRY(reader.wait_for_outcome(outcomes[index]));
    const std::uint32_t checksum =
        records.empty() ? root.journal_checksum : records.back().previous_checksum;
    if (candidates[index]->find_chain(checksum).empty())
      PAGEPOOL_TRY(reader.wait_for_outcome(start_read(index, checksum)));
    std::ranges::move(candidates[index]->find_chain(checksum), std::back_inserter(records));
  }

  Journal journal;
  std::uint64_t sequence = 0;
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    if (record->sequence <= sequence || record->sequence > root.sequence) {
      return make_error(ErrorCode::kCorruption, "record {} follows record {} under root {}",
                        record->sequence, sequence, root.sequence);
    }
    sequence = record->sequence;
    journal.append_record(std::move(*record));
  }
  return journal;
}

}  // namespace pagepool
