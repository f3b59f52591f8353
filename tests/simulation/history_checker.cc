#include "simulation/history_checker.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "simulation/scheduler.h"

namespace pagepool::simulation {
namespace {

using PageWords = std::array<std::uint64_t, kPageSizeBytes / sizeof(std::uint64_t)>;
constexpr int kPositionBitCount = 8;

}  // namespace

void HistoryChecker::fill_page(WriteId write_id, std::size_t position, std::span<std::byte> page) {
  PageWords words;
  words.fill((write_id + 1) << kPositionBitCount | position);
  std::memcpy(page.data(), words.data(), sizeof(words));
}

HistoryChecker::PageOperation HistoryChecker::start_operation(PageIndex page_index) const {
  const PageHistory& page = pages_[page_index];
  return {page_index, page.newest_version, page.removed_version, page.removal_count};
}

bool HistoryChecker::overlaps_removal(const PageOperation& operation) const {
  return operation.removal_count % 2 == 1 ||
         operation.removal_count != pages_[operation.page_index].removal_count;
}

void HistoryChecker::check_error(const PageOperation& operation, ErrorCode code) const {
  const bool is_missing = code == ErrorCode::kNotFound || code == ErrorCode::kOutOfRange;
  const bool is_io_error = code == ErrorCode::kIo || code == ErrorCode::kOutcomeUnknown ||
                           code == ErrorCode::kResourceExhausted;
  SIMULATION_REQUIRE(
      (is_missing && overlaps_removal(operation)) || (is_io_error && allows_io_errors),
      "P4: a request for page {} failed with code {}", operation.page_index,
      static_cast<int>(code));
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

void HistoryChecker::assign_versions(WriteId write_id, Lsn first_version) {
  Write& write = writes_[write_id];
  SIMULATION_REQUIRE(!write.is_void, "write {} took effect after it was rejected or lost",
                     write_id);
  SIMULATION_REQUIRE(write.first_version.value_or(first_version) == first_version,
                     "write {} took effect twice, the second time as version {}", write_id,
                     first_version);
  write.first_version = first_version;
  for (Lsn version = first_version; const PageOperation& page : write.pages) {
    SIMULATION_REQUIRE(
        pages_[page.page_index].versions.try_emplace(version, write_id).first->second == write_id,
        "version {} of page {} was assigned twice", version, page.page_index);
    ++version;
  }
}

void HistoryChecker::finish_read(const PageOperation& read, const ReadResult& result,
                                 std::span<const std::byte> page) {
  ++get_scheduler().counters["reads"];
  if (result.code != ErrorCode::kOk) return check_error(read, result.code);
  PageWords words;
  std::memcpy(words.data(), page.data(), sizeof(words));
  SIMULATION_REQUIRE(std::equal(words.begin() + 1, words.end(), words.begin()),
                     "P3: page {} is torn", read.page_index);
  if (result.version != kUnwrittenLsn || words[0] != 0) {
    const WriteId write_id = (words[0] >> kPositionBitCount) - 1;
    const std::size_t position = words[0] % (1 << kPositionBitCount);
    SIMULATION_REQUIRE(write_id < writes_.size() && position < writes_[write_id].pages.size() &&
                           writes_[write_id].pages[position].page_index == read.page_index,
                       "P3: page {} has contents that were not written to it", read.page_index);
    assign_versions(write_id, result.version - position);
  }
  observe_version(read, result.version);
}

WriteId HistoryChecker::start_write(std::vector<PageOperation> pages) {
  writes_.push_back({.pages = std::move(pages)});
  return writes_.size() - 1;
}

void HistoryChecker::finish_write(WriteId write_id, const WriteResult& result) {
  Write& write = writes_[write_id];
  if (result.code == ErrorCode::kOk) {
    ++get_scheduler().counters["acknowledged writes"];
    assign_versions(write_id, result.lsn);
    for (Lsn version = result.lsn; const PageOperation& page : write.pages) {
      observe_version(page, version++);
    }
    return;
  }
  SIMULATION_REQUIRE(!write.first_version, "write {} was read and then failed", write_id);
  write.is_void = result.code != ErrorCode::kOutcomeUnknown;
  const PageOperation& page = write.pages.at(result.failed_page_index);
  if (result.code != ErrorCode::kConflict) return check_error(page, result.code);
  ++get_scheduler().counters["conflicts"];
  SIMULATION_REQUIRE(page.expected_version != kAnyVersion && page.expected_version != result.lsn,
                     "write {} has a false conflict", write_id);
  observe_version(page, result.lsn);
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

// Atomicity: a write of which one page was seen has taken effect on all of its pages.
void HistoryChecker::start_read_back() {
  for (const Write& write : writes_) {
    if (!write.first_version) continue;
    for (Lsn version = *write.first_version; const PageOperation& page : write.pages) {
      observe_version(page, version++);
    }
  }
}

void HistoryChecker::finish_read_back() {
  for (Write& write : writes_) {
    write.is_void = !write.first_version;
    if (!write.first_version) continue;
    for (std::size_t position = 0; position < write.pages.size(); ++position) {
      const PageOperation& operation = write.pages[position];
      const Lsn version = *write.first_version + position;
      PageHistory& page = pages_[operation.page_index];
      if (overlaps_removal(operation)) continue;
      page.confirmed_versions.insert(version);
      SIMULATION_REQUIRE(page.newest_version >= version,
                         "P1: page {} lacks its part of an atomic write", operation.page_index);
      SIMULATION_REQUIRE(operation.expected_version == kAnyVersion ||
                             *page.confirmed_versions.upper_bound(operation.expected_version) >=
                                 *write.first_version,
                         "a conditional write of page {} missed a conflict", operation.page_index);
    }
  }
}

}  // namespace pagepool::simulation
