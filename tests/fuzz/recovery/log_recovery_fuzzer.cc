// Writes a log, damages it, and checks that recovery returns an error or a prefix of its batches.

#include <fuzzer/FuzzedDataProvider.h>

#include "support/stored_instance.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kLogBlockCount = 24;
constexpr std::uint32_t kPageCount = 8;

// Writes a header with a valid checksum and arbitrary values.
void forge_header(FuzzedDataProvider& input, const StoredInstance& instance) {
  const auto consume_number = [&] {
    return input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>()
                               : input.ConsumeIntegral<Lsn>();
  };
  BatchHeader header{instance.shared.get_config().instance_id, consume_number(), consume_number(),
                     consume_number(), consume_number()};
  header.pages.resize(input.ConsumeIntegralInRange(0, 30));
  for (LogPageRecord& page : header.pages) {
    page.key = {static_cast<VolumeId>(StoredInstance::kVolumeId + consume_number()),
                static_cast<std::uint32_t>(consume_number())};
  }
  if (header.pages.empty() && input.ConsumeBool()) {
    const auto consume_word = [&] { return static_cast<std::uint32_t>(consume_number()); };
    header.volume_record = VolumeRecord{StoredInstance::kVolumeId + consume_word(),
                                        VolumeState{consume_word()},
                                        consume_word(),
                                        consume_word(),
                                        VolumeName("forged"),
                                        consume_word()};
  }
  std::vector<std::byte> block(kBlockSizeBytes);
  encode_batch_header(header, block, instance.header_tag);
  overwrite_file(instance.paths.get_log_path(), instance.get_log_offset(header.lsn), block);
}

void run_input(FuzzedDataProvider& input) {
  static StoredInstance instance(kLogBlockCount, kPageCount);
  static const Manifest kManifest = require_value(read_manifest(instance.paths));
  Catalog catalog =
      require_value(Catalog::open_read_only(instance.paths, kManifest.instance.instance_id));
  const std::string log_path = instance.paths.get_log_path();
  overwrite_file(log_path, 0, std::vector<std::byte>(kLogBlockCount * kBlockSizeBytes));
  instance.next_lsn = kFirstLsn;

  // The LSN of each page at each batch boundary.
  std::map<Lsn, std::array<Lsn, kPageCount>> states{{kFirstLsn, {}}};
  std::map<Lsn, VolumeRecord> volumes{{kFirstLsn, catalog.get_entries().front().make_record()}};
  while (instance.next_lsn < kFirstLsn + kLogBlockCount - 8 && input.ConsumeBool()) {
    const VolumeRecord volume = volumes.rbegin()->second;
    if (input.ConsumeBool()) {
      const VolumeRecord record =
          volume.make_successor(input.ConsumeIntegralInRange(1U, kPageCount));
      instance.append_record(record, input.ConsumeBool() ? kFirstLsn : instance.next_lsn);
      auto state = states.rbegin()->second;
      std::fill(state.begin() + record.page_count, state.end(), kUnwrittenLsn);
      states[instance.next_lsn] = state;
      volumes[instance.next_lsn] = record;
      continue;
    }
    StoredInstance::Pages pages;
    for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
      pages[input.ConsumeIntegralInRange(0U, volume.page_count - 1)] = count;
    }
    auto state = states.rbegin()->second;
    Lsn lsn = instance.append_batch(pages, input.ConsumeBool() ? kFirstLsn : instance.next_lsn);
    for (const auto& [page_number, value] : pages) state[page_number] = ++lsn;
    states[lsn - pages.size()] = states.rbegin()->second;
    states[instance.next_lsn] = state;
  }
  const int damage_count = input.ConsumeIntegralInRange(0, 6);
  for (int index = 0; index < damage_count; ++index) {
    const auto sector_index =
        input.ConsumeIntegralInRange<std::uint64_t>(0, kLogBlockCount * 8 - 1);
    flip_bit(log_path, sector_index * 512 + input.ConsumeIntegral<std::uint8_t>());
  }
  const bool is_forged = input.ConsumeBool();
  if (is_forged) forge_header(input, instance);

  PrivateVersionTable table;
  const Result<LogScan> log =
      recover_versions(instance.paths, kManifest, catalog, StoredRuns(), table);
  if (is_forged) return;
  PAGEPOOL_CHECK(log || damage_count > 1, "{}", log.error().message);
  if (!log) return;
  PAGEPOOL_CHECK(damage_count > 0 || log->end_lsn == instance.next_lsn, "end_lsn={}", log->end_lsn);
  const std::uint32_t page_count = catalog.get_entries().front().page_count;
  PAGEPOOL_CHECK(page_count == std::prev(volumes.upper_bound(log->end_lsn))->second.page_count,
                 "page_count={}", page_count);
  for (std::uint32_t page_number = 0; page_number < kPageCount; ++page_number) {
    const Lsn lsn = table.get_version({StoredInstance::kVolumeId, page_number}).lsn;
    PAGEPOOL_CHECK(lsn == states.at(log->end_lsn)[page_number], "page_number={} lsn={}",
                   page_number, lsn);
  }
}

}  // namespace
}  // namespace pagepool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  FuzzedDataProvider input(data, size_bytes);
  pagepool::run_input(input);
  return 0;
}
