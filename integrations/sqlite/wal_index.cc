#include "sqlite/wal_index.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::size_t kProgressWordCount = sizeof(pagepool_progress) / sizeof(std::uint64_t);

// The server's progress when the holder of one lock last released it. That connection fills the
// other element and then increments the count, so a kill leaves nothing to repair.
struct ProgressRecord {
  std::atomic<std::uint64_t> store_count;
  std::array<std::array<std::atomic<std::uint64_t>, kProgressWordCount>, 2> values;
};

// The start of the memory. SQLite's regions follow. Processes of other releases share it, so a new
// field goes last, and must tolerate that they leave it 0.
struct SharedTables {
  DeferredCommitTable deferred_commits;
  std::atomic<std::uint64_t> lock_epoch;
  std::array<ProgressRecord, 2> progress_records;  // For the write and the checkpoint lock.
  std::atomic<std::uint64_t> valid_start_epoch;
};

constexpr std::uint64_t kTableBytes = 64 << 10;  // A multiple of the kernel's page size.
static_assert(sizeof(SharedTables) <= kTableBytes);
constexpr std::uint64_t kAllRegionsBytes = 256 << 20;  // For 33 million frames.

// SQLite's "WAL-mode File Format" defines the words of the header. It starts with two copies of the
// same fields.
constexpr std::size_t kHeaderCopyWordCount = 12;
constexpr std::size_t kLastFrameWordIndex = 4;  // mxFrame.
// The kernel rounds this up to a page.
constexpr std::size_t kIndexHeaderBytes = 136;

SharedTables& get_tables(std::byte* memory) { return *reinterpret_cast<SharedTables*>(memory); }

// SQLite keeps its pointers into the index, so it cannot continue after a failed change of
// mappings.
void require_mapping(bool is_mapped, const char* operation) {
  if (is_mapped) return;
  std::fprintf(stderr, "pagepool: cannot %s the WAL index: errno=%d\n", operation, errno);
  std::abort();
}

}  // namespace

WalIndex::WalIndex(ConnectionLocks& locks, std::uint64_t lock_epoch)
    : connection_locks_(locks), memory_(locks.map_memory(kTableBytes + kAllRegionsBytes)) {
  // Each connection does this before it uses the index, so only a new one has 0.
  std::uint64_t expected_epoch = 0;
  get_tables(memory_).lock_epoch.compare_exchange_strong(expected_epoch, lock_epoch);
  // A rollback, which closing a connection includes, erases the transaction's frames from the index
  // without calling the VFS. In a child those are the frames that the parent commits.
  connection_locks_.set_child_handler([this] { isolate_regions(); });
}

WalIndex::~WalIndex() {
  connection_locks_.set_child_handler({});
  connection_locks_.unmap_memory();
}

std::span<std::byte> WalIndex::get_regions() const {
  return {memory_ + kTableBytes, kAllRegionsBytes};
}

std::span<std::atomic<std::uint32_t>> WalIndex::get_header_words() const {
  return {reinterpret_cast<std::atomic<std::uint32_t>*>(get_regions().data()),
          kIndexHeaderBytes / sizeof(std::uint32_t)};
}

DeferredCommitTable& WalIndex::get_deferred_commit_table() const {
  return get_tables(memory_).deferred_commits;
}

std::uint64_t WalIndex::get_lock_epoch() const { return get_tables(memory_).lock_epoch.load(); }

pagepool_progress WalIndex::load_progress(int lock_index) const {
  const ProgressRecord& record = get_tables(memory_).progress_records[lock_index];
  while (true) {
    const std::uint64_t count = record.store_count.load();
    pagepool_progress progress{};
    for (std::size_t index = 0; index < kProgressWordCount; ++index) {
      progress.opaque[index] = record.values[count % 2][index].load();
    }
    if (record.store_count.load() == count) return progress;
  }
}

void WalIndex::store_progress(int lock_index, const pagepool_progress& progress) {
  ProgressRecord& record = get_tables(memory_).progress_records[lock_index];
  const std::uint64_t count = record.store_count.load() + 1;
  for (std::size_t index = 0; index < kProgressWordCount; ++index) {
    record.values[count % 2][index].store(progress.opaque[index], std::memory_order_release);
  }
  record.store_count.store(count);
}

void WalIndex::set_lock_epoch(std::uint64_t lock_epoch) {
  get_tables(memory_).lock_epoch.store(lock_epoch);
}

std::uint64_t WalIndex::get_valid_start_epoch() const {
  return get_tables(memory_).valid_start_epoch.load();
}

void WalIndex::set_valid_start_epoch(std::uint64_t start_epoch) {
  get_tables(memory_).valid_start_epoch.store(start_epoch);
}

bool WalIndex::has_frames() const { return get_header_words()[kLastFrameWordIndex].load() != 0; }

std::uint32_t WalIndex::get_salt() const {
  constexpr std::size_t kSaltWordIndex = 8;
  return get_header_words()[kSaltWordIndex].load();
}

void WalIndex::invalidate_header() {
  for (auto& word : get_header_words().first(2 * kHeaderCopyWordCount)) word.store(0);
}

// nBackfill and five read marks follow the copies. A rebuild keeps the marks of open transactions,
// which could be beyond the last frame and so of no use to new readers. A mark of 0 is valid for
// every reader.
void WalIndex::reset_header() {
  invalidate_header();
  for (auto& word : get_header_words().subspan(2 * kHeaderCopyWordCount, 6)) word.store(0);
}

void* WalIndex::get_region(int region_index, int region_bytes) {
  const std::uint64_t offset_bytes = std::int64_t{region_index} * region_bytes;
  if (offset_bytes + region_bytes > kAllRegionsBytes) {
    throw SqliteError(SQLITE_IOERR_SHMSIZE,
                      "the WAL index is full at 33 million frames; end long read transactions and "
                      "run a checkpoint");
  }
  used_region_bytes_ = std::max(used_region_bytes_, offset_bytes + region_bytes);
  return &get_regions()[offset_bytes];
}

// With a shared cache, other threads can read the page meanwhile, so it is replaced in one step.
void WalIndex::copy_header_page() {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  std::byte* const header = get_regions().data();
  void* const copy =
      ::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  masked_page_ = ::mremap(header, /*old_len=*/0, page_bytes, MREMAP_MAYMOVE);
  require_mapping(copy != MAP_FAILED && masked_page_ != MAP_FAILED, "map");
  std::memcpy(copy, header, page_bytes);
  const void* address =
      ::mremap(copy, page_bytes, page_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, header);
  require_mapping(address == header, "mask");
}

void WalIndex::mask_header() {
  constexpr std::size_t kLastCopiedFrameWordIndex = 32;  // nBackfillAttempted.
  copy_header_page();
  const std::span words = get_header_words();
  words[kLastFrameWordIndex].store(words[kLastCopiedFrameWordIndex].load());
}

// SQLite writes the second copy, calls xShmBarrier, and writes the first one.
void WalIndex::withhold_header() {
  set_valid_start_epoch(kNoStartEpoch);
  const std::span words = get_header_words();
  for (std::size_t index = 0; index < kHeaderCopyWordCount; ++index)
    words[kHeaderCopyWordCount + index].store(words[index].load());
  copy_header_page();
}

void WalIndex::publish_header() {
  auto* const shared_words = static_cast<std::atomic<std::uint32_t>*>(masked_page_);
  for (const std::size_t first_index : {kHeaderCopyWordCount, std::size_t{0}}) {
    for (std::size_t index = 0; index < kHeaderCopyWordCount; ++index)
      shared_words[first_index + index].store(get_header_words()[index].load());
  }
  set_valid_start_epoch(kEveryStartEpoch);
  unmask_header();
}

void WalIndex::unmask_header() {
  if (masked_page_ == nullptr) return;
  const void* address =
      ::mremap(std::exchange(masked_page_, nullptr), kIndexHeaderBytes, kIndexHeaderBytes,
               MREMAP_MAYMOVE | MREMAP_FIXED, get_regions().data());
  require_mapping(address != MAP_FAILED, "restore");
}

void WalIndex::isolate_regions() {
  const std::span<std::byte> regions = get_regions().first(used_region_bytes_);
  if (regions.empty()) return;
  const void* address = ::mmap(regions.data(), regions.size(), PROT_READ | PROT_WRITE,
                               MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  require_mapping(address == regions.data(), "isolate");
}

}  // namespace pagepool::sqlite
