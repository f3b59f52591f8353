#include "simulation/history_checker.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "simulation/scenario.h"
#include "simulation/workload.h"
#include "storage/log_format.h"

namespace pagepool::simulation {
namespace {

// Every word of a written page has this value, except the random ones of a packed log. No header of
// the log starts with the marker.
struct PageWord {
  std::uint32_t write_id;
  std::uint16_t position;
  std::uint16_t marker = 0x5157;
};

bool has_packed_log() {
  static const bool is_packed = get_simulated_features().has_feature(TestFeature::kPackedLog);
  return is_packed;
}

// Returns nothing unless `page` is zeros, or the result of make_page().
std::optional<PageWord> parse_page(std::span<const std::byte> page) {
  if (page.size() != kPageSizeBytes) return std::nullopt;
  PageWord word;
  std::memcpy(&word, page.data(), sizeof(word));
  const bool is_intact =
      has_packed_log() && word.marker == PageWord().marker
          ? std::memcmp(page.data(), HistoryChecker::make_page(word.write_id, word.position).data(),
                        page.size()) == 0
          : std::memcmp(page.data(), &page[sizeof(word)], page.size() - sizeof(word)) == 0;
  return is_intact ? std::optional(word) : std::nullopt;
}

bool overlaps_event(std::uint64_t initial_count, std::uint64_t current_count) {
  return initial_count % 2 == 1 || initial_count != current_count;
}

// The library's errors have the volume's id, and those of RESP its name.
bool names_main_volume(const std::string& message) {
  constexpr std::string_view kIdPrefix = "volume_id=";
  const std::size_t prefix_index = message.find(kIdPrefix);
  if (prefix_index == std::string::npos) return message.find("\"main") != std::string::npos;
  return get_volume_index(std::stoul(message.substr(prefix_index + kIdPrefix.size()))) == 0;
}

}  // namespace

Page HistoryChecker::make_page(WriteId write_id, std::size_t position) {
  std::array<std::uint64_t, kPageSizeBytes / sizeof(PageWord)> words;
  words.fill(std::bit_cast<std::uint64_t>(
      PageWord{static_cast<std::uint32_t>(write_id), static_cast<std::uint16_t>(position)}));
  if (has_packed_log()) {
    // The records get all sizes, and about a third are plain.
    const auto hash = [&](std::size_t index) {
      return PageKeyHash()({static_cast<VolumeId>(write_id),
                            static_cast<std::uint32_t>(position * words.size() + index)});
    };
    const std::size_t end_index = std::min(hash(0) % (words.size() * 4 / 3), words.size());
    for (std::size_t index = 1; index < end_index; ++index) words[index] = hash(index);
  }
  return std::bit_cast<Page>(words);
}

void HistoryChecker::record_recovery(Lsn end_lsn) {
  for (Write& write : writes_) write.is_lost |= write.first_version >= end_lsn;
}

void HistoryChecker::record_log_block(Lsn lsn, std::span<const std::byte> block) {
  const std::optional<PageWord> word = parse_page(block);
  if (word && word->marker == PageWord().marker)
    record_logged_page(lsn, word->write_id, word->position);
}

void HistoryChecker::record_packed_batches(std::span<const std::byte> blocks) {
  const std::optional<DecodedBatch> batch = decode_batch_header(blocks);
  if (!batch) return;  // Zeros that erase abandoned batches.
  const BatchHeader& header = batch->header;
  SIMULATION_REQUIRE(get_stored_batch_size(header, kPageSizeBytes) == blocks.size() &&
                         find_damaged_images(header, kPageSizeBytes, blocks).empty(),
                     "the batch at lsn={} is written with invalid records", header.lsn);
  for (std::size_t index = 0; index < header.pages.size(); ++index) {
    const auto& [key, checksum, size_bytes] = header.pages[index];
    ++get_scheduler().counters[size_bytes == 0                ? "records: omitted"
                               : size_bytes == kPageSizeBytes ? "records: plain"
                                                              : "records: compressed"];
    const auto source = page_sources_.find({checksum, key.page_number});
    if (source == page_sources_.end()) continue;
    record_logged_page(get_image_lsn(header, index, kPageSizeBytes), source->second.first,
                       source->second.second);
  }
}

void HistoryChecker::record_logged_page(Lsn lsn, WriteId write_id, std::size_t position) {
  Write& write = writes_.at(write_id);
  const Lsn first_version = lsn - position;
  if (std::exchange(write.is_lost, false) && !write.is_confirmed && !write.is_rejected) {
    ++get_scheduler().counters["lost writes that were logged again"];
    write.first_version.reset();
    write.is_void = false;
  }
  SIMULATION_REQUIRE(write.first_version.value_or(first_version) == first_version,
                     "write {} was logged twice, as versions {} and {}", write_id,
                     write.first_version.value_or(0), first_version);
  write.first_version = first_version;
  write.host_indexes.insert(get_scheduler().get_host_index());
  pages_[write.pages.at(position).page_index].logged_versions.insert(lsn);
}

PageOperation HistoryChecker::start_operation(PageIndex page_index) const {
  const PageHistory& page = pages_[page_index];
  return {page_index,        page.newest_version, page.removed_version, page.removal_count,
          page.rename_count, outage_count_,       page.ordered_version};
}

bool HistoryChecker::overlaps_removal(const PageOperation& operation) const {
  return overlaps_event(operation.removal_count, pages_[operation.page_index].removal_count);
}

void HistoryChecker::check_error(std::span<const PageOperation> pages, const Error& error) const {
  const auto has_reason = [&](const PageOperation& operation) {
    switch (error.code) {
      case ErrorCode::kNotFound:
        return overlaps_removal(operation) ||
               overlaps_event(operation.rename_count, pages_[operation.page_index].rename_count);
      case ErrorCode::kOutOfRange:
        return overlaps_removal(operation);
      case ErrorCode::kReadOnly:
        return allows_failover;
      case ErrorCode::kBusy:
      case ErrorCode::kUnavailable:
        if (allows_failover) return true;
        return (error.message.starts_with("nothing was written, because an earlier write") ||
                error.message.starts_with("the server stopped before it had logged")) &&
               overlaps_event(operation.outage_count, outage_count_);
      case ErrorCode::kOutcomeUnknown:
        return allows_io_errors || overlaps_event(operation.outage_count, outage_count_);
      case ErrorCode::kIo:
      case ErrorCode::kResourceExhausted:
        return allows_io_errors;
      default:
        return false;
    }
  };
  SIMULATION_REQUIRE(std::ranges::any_of(pages, has_reason), "P4: a request for page {} failed: {}",
                     pages.front().page_index, error.message);
}

void HistoryChecker::observe_version(const PageOperation& operation, Lsn version) {
  SIMULATION_REQUIRE(version == kUnwrittenLsn || version > operation.removed_version,
                     "P3: version {} of page {} came back after its removal", version,
                     operation.page_index);
  if (overlaps_removal(operation)) return;
  SIMULATION_REQUIRE(version >= operation.minimum_version,
                     "P1, P3: page {} has version {} after version {} was confirmed",
                     operation.page_index, version, operation.minimum_version);
  PageHistory& page = pages_[operation.page_index];
  page.newest_version = std::max(page.newest_version, version);
  page.confirmed_versions.insert(version);
}

// Returns the write's first version.
Lsn HistoryChecker::confirm_write(WriteId write_id) {
  Write& write = writes_[write_id];
  SIMULATION_REQUIRE(!write.is_void, "write {} took effect after it was rejected or lost",
                     write_id);
  SIMULATION_REQUIRE(write.first_version, "P1: write {} took effect without being logged",
                     write_id);
  write.is_confirmed = true;
  for (const WriteId dependency : std::exchange(write.dependencies, {})) confirm_write(dependency);
  for (Lsn version = *write.first_version; const PageOperation& page : write.pages) {
    SIMULATION_REQUIRE(
        pages_[page.page_index].versions.try_emplace(version, write_id).first->second == write_id,
        "version {} of page {} was assigned twice", version, page.page_index);
    ++version;
  }
  return *write.first_version;
}

std::optional<std::pair<WriteId, std::size_t>> HistoryChecker::identify_page(
    const PageOperation& read, std::span<const std::byte> page) const {
  ++get_scheduler().counters["reads"];
  const std::optional<PageWord> word = parse_page(page);
  SIMULATION_REQUIRE(word, "P3: page {} is torn", read.page_index);
  if (std::bit_cast<std::uint64_t>(*word) == 0) return std::nullopt;
  const auto [write_id, position, marker] = *word;
  SIMULATION_REQUIRE(marker == PageWord().marker && write_id < writes_.size() &&
                         position < writes_[write_id].pages.size() &&
                         writes_[write_id].pages[position].page_index == read.page_index,
                     "P3: page {} has contents that were not written to it", read.page_index);
  SIMULATION_REQUIRE(std::ranges::none_of(std::span(writes_[write_id].pages).subspan(position + 1),
                                          [&](const PageOperation& later) {
                                            return later.page_index == read.page_index;
                                          }),
                     "P3: page {} has contents that the same write replaces", read.page_index);
  return {{write_id, position}};
}

bool HistoryChecker::may_have_lost_writes(std::uint64_t outage_count) const {
  return allows_io_errors || overlaps_event(outage_count, outage_count_);
}

void HistoryChecker::check_read_order(const PageOperation& read, Lsn version) const {
  SIMULATION_REQUIRE(version >= read.ordered_version || may_have_lost_writes(read.outage_count),
                     "P3: page {} has version {} after version {} was ordered", read.page_index,
                     version, read.ordered_version);
}

std::optional<WriteId> HistoryChecker::finish_deferred_read(const PageOperation& read,
                                                            std::span<const std::byte> page,
                                                            Lsn version) {
  check_read_order(read, version);
  const auto source = identify_page(read, page);
  SIMULATION_REQUIRE(version >= read.minimum_version && source.has_value() == (version != 0),
                     "P1, P3: a deferred read of page {} has version {} after version {}",
                     read.page_index, version, read.minimum_version);
  if (!source) return std::nullopt;
  order_write(source->first, version - source->second, version);
  return source->first;
}

void HistoryChecker::order_write(WriteId write_id, Lsn first_version,
                                 std::optional<Lsn> read_version) {
  for (Lsn version = first_version; const PageOperation& operation : writes_[write_id].pages) {
    SIMULATION_REQUIRE(ordered_versions_.try_emplace(version, write_id).first->second == write_id,
                       "version {} was shown for two writes", version);
    Lsn& ordered_version = pages_[operation.page_index].ordered_version;
    if (read_version.value_or(version) == version && !may_have_lost_writes(operation.outage_count))
      ordered_version = std::max(ordered_version, version);
    ++version;
  }
}

Lsn HistoryChecker::finish_read(const PageOperation& read, std::span<const std::byte> page,
                                std::optional<Lsn> reported_version) {
  const auto source = identify_page(read, page);
  const Lsn version = source ? confirm_write(source->first) + source->second : kUnwrittenLsn;
  check_read_order(read, version);
  SIMULATION_REQUIRE(reported_version.value_or(version) == version,
                     "version {} of page {} was reported as version {}", version, read.page_index,
                     *reported_version);
  observe_version(read, version);
  return version;
}

WriteId HistoryChecker::start_write(std::vector<PageOperation> pages,
                                    std::vector<WriteId> dependencies) {
  for (std::size_t position = 0; has_packed_log() && position < pages.size(); ++position) {
    page_sources_[{compute_page_checksum(make_page(writes_.size(), position)),
                   pages[position].page_index % kMainPageCount}] = {writes_.size(), position};
  }
  writes_.push_back({.pages = std::move(pages), .dependencies = std::move(dependencies)});
  return writes_.size() - 1;
}

void HistoryChecker::acknowledge_write(WriteId write_id, std::span<const Lsn> reported_versions) {
  ++get_scheduler().counters["acknowledged writes"];
  const Lsn first_version = confirm_write(write_id);
  const std::vector<PageOperation>& pages = writes_[write_id].pages;
  for (std::size_t position = 0; position < pages.size(); ++position) {
    const Lsn version = first_version + position;
    SIMULATION_REQUIRE(reported_versions.empty() || reported_versions[position] == version,
                       "version {} was acknowledged as version {}", version,
                       reported_versions[position]);
    observe_version(pages[position], version);
  }
}

void HistoryChecker::fail_write(WriteId write_id, const Error& error,
                                std::vector<PageOperation> reads) {
  const Write& write = writes_[write_id];
  if (error.code != ErrorCode::kOutcomeUnknown) reject_write(write_id);
  SIMULATION_REQUIRE(
      !write.is_confirmed || overlaps_event(write.pages[0].outage_count, outage_count_),
      "write {} was read and then failed: {}", write_id, error.message);
  if (error.code == ErrorCode::kConflict) return check_conflict(write_id, error.message);
  reads.insert(reads.end(), write.pages.begin(), write.pages.end());
  check_error(reads, error);
}

void HistoryChecker::reject_write(WriteId write_id) {
  SIMULATION_REQUIRE(!writes_[write_id].is_confirmed, "write {} was read and then rejected",
                     write_id);
  writes_[write_id].is_void = writes_[write_id].is_rejected = true;
}

void HistoryChecker::check_conflict(WriteId write_id, const std::string& message) {
  ++get_scheduler().counters["conflicts"];
  constexpr std::string_view kVersionPrefix = "has version ";
  const std::size_t prefix_index = message.find(kVersionPrefix);
  SIMULATION_REQUIRE(prefix_index != std::string::npos, "a conflict has no version: {}", message);
  const Lsn version = std::stoull(message.substr(prefix_index + kVersionPrefix.size()));
  const std::vector<PageOperation>& pages = writes_[write_id].pages;
  const auto page = std::ranges::find_if(pages, [&](const PageOperation& operation) {
    // The version alone is ambiguous, because a start reuses those of a discarded batch.
    const std::string number = std::to_string(operation.page_index % kMainPageCount);
    const auto has_text = [&](const std::string& text) {
      return message.find(text) != std::string::npos;
    };
    const bool is_named = has_text("page_number=" + number + ":") ||
                          has_text(":" + number + "\"") || has_text("page " + number + " of");
    return is_named && names_main_volume(message) == (operation.page_index < kMainPageCount) &&
           operation.expected_version != kAnyVersion && operation.expected_version != version &&
           (version == kUnwrittenLsn
                ? overlaps_removal(operation)
                : pages_[operation.page_index].logged_versions.contains(version));
  });
  SIMULATION_REQUIRE(page != pages.end(), "write {} has a false conflict: {}", write_id, message);
  observe_version(*page, version);
}

void HistoryChecker::start_removal(PageIndex first_index) {
  for (PageHistory& page : std::span(pages_).subspan(first_index)) page.removal_count |= 1;
}

void HistoryChecker::finish_removal(PageIndex first_index) {
  for (PageHistory& page : std::span(pages_).subspan(first_index)) {
    page.newest_version = kUnwrittenLsn;
    page.confirmed_versions.clear();
    if (!page.versions.empty()) page.removed_version = page.versions.rbegin()->first;
  }
}

void HistoryChecker::finish_restoration(PageIndex first_index) {
  for (PageHistory& page : std::span(pages_).subspan(first_index)) ++page.removal_count;
}

void HistoryChecker::set_renaming(PageIndex first_index, bool is_renaming) {
  for (PageHistory& page : std::span(pages_).subspan(first_index)) {
    if ((page.rename_count % 2 == 1) != is_renaming) ++page.rename_count;
  }
}

// Atomicity: a write of which one page was seen has taken effect on all of its pages.
void HistoryChecker::start_read_back() {
  for (const Write& write : writes_) {
    if (!write.is_confirmed) continue;
    for (Lsn version = *write.first_version; const PageOperation& page : write.pages) {
      observe_version(page, version++);
    }
  }
}

// An attached process that survives the outage may still report a write that has been overwritten,
// or submit one that was never logged. So only a logged write that a page lacks becomes void.
void HistoryChecker::finish_read_back() {
  for (Write& write : writes_) {
    if (!write.first_version) continue;
    for (std::size_t position = 0; position < write.pages.size(); ++position) {
      const PageOperation& operation = write.pages[position];
      const Lsn version = *write.first_version + position;
      PageHistory& page = pages_[operation.page_index];
      if (overlaps_removal(operation)) continue;
      write.is_void |= page.newest_version < version;
      if (!write.is_confirmed) continue;
      SIMULATION_REQUIRE(!write.is_void, "P1: page {} lacks its part of an atomic write",
                         operation.page_index);
      page.confirmed_versions.insert(version);
      SIMULATION_REQUIRE(operation.expected_version == kAnyVersion ||
                             *page.confirmed_versions.upper_bound(operation.expected_version) >=
                                 *write.first_version,
                         "a conditional write of page {} missed a conflict", operation.page_index);
    }
  }
  for (PageHistory& page : pages_) page.ordered_version = kUnwrittenLsn;
  outage_count_ += outage_count_ % 2;
}

}  // namespace pagepool::simulation
