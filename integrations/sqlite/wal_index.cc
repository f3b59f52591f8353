#include "sqlite/wal_index.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::size_t kProgressWordCount = sizeof(pagepool_progress) / sizeof(std::uint64_t);

// The server's progress when the holder of one lock last released it. That connection fills the
// other element and then increments the count, so a kill leaves nothing to repair.
struct ProgressRecord {
  Atomic<std::uint64_t> store_count;
  std::array<std::array<Atomic<std::uint64_t>, kProgressWordCount>, 2> values;
};

// The start of the segment. SQLite's regions follow. Processes of other releases share it, so a new
// field goes last, and must tolerate that they leave it 0.
struct SharedTables {
  DeferredCommitTable deferred_commits;
  WalLockTable locks;
  Atomic<std::uint64_t> lock_epoch;
  std::array<ProgressRecord, 2> progress_records;  // For the write and the checkpoint lock.
  Atomic<std::uint64_t> valid_start_epoch;
};

static_assert(offsetof(SharedTables, locks) == 128 &&
                  offsetof(SharedTables, lock_epoch) == 256 + 4 * kMiB,
              "release 0.4.0 expects its tables at these offsets");

constexpr std::uint64_t kTableBytes = round_up(sizeof(SharedTables), kHugePageSizeBytes);
static_assert(kTableBytes == 6 * kMiB, "release 0.4.0 expects SQLite's regions at this offset");
constexpr std::uint64_t kAllRegionsBytes = 256 * kMiB;  // For 33 million frames.

// SQLite's "WAL-mode File Format" defines the words of the header. It starts with two copies of the
// same fields.
constexpr std::size_t kHeaderCopyWordCount = 12;
constexpr std::size_t kLastFrameWordIndex = 4;  // mxFrame.
// The kernel rounds this up to a page.
constexpr std::size_t kIndexHeaderBytes = 136;

constexpr off_t kSegmentIdCount = off_t{1} << 31;

SharedTables& get_tables(const SharedSegment& segment) {
  return *reinterpret_cast<SharedTables*>(segment.get_range().data());
}

std::optional<int> find_segment_id(LockDescriptor& descriptor) {
  const auto offset = descriptor.find_other_lock(kFirstSegmentIdOffset, kSegmentIdCount);
  if (!offset) return std::nullopt;
  return static_cast<int>(*offset - kFirstSegmentIdOffset);
}

SharedSegment require_segment(Result<SharedSegment> segment) {
  if (segment) return std::move(*segment);
  throw SqliteError(SQLITE_IOERR_SHMOPEN, "cannot open the WAL index: " + segment.error().message);
}

SharedSegment attach_segment(int segment_id) {
  Result<SharedSegment> segment = SharedSegment::attach(segment_id);
  if (!segment &&
      (segment.error().system_errno == EINVAL || segment.error().system_errno == EIDRM)) {
    throw SqliteError(SQLITE_BUSY, "the last user of the WAL index is closing it");
  }
  return require_segment(std::move(segment));
}

// If the application has closed the descriptor, the locks remain until the connection closes.
void release_index_locks(LockDescriptor* descriptor) {
  convert_exceptions(SQLITE_IOERR_UNLOCK, [=] {
    if (descriptor->is_open()) descriptor->unlock_bytes(kWalIndexOpeningOffset, /*byte_count=*/0);
    return SQLITE_OK;
  });
}

void require_success(int return_code, const char* operation) {
  if (return_code != 0) throw std::system_error(errno, std::generic_category(), operation);
}

}  // namespace

WalIndex::WalIndex(LockDescriptor& descriptor, std::uint64_t lock_epoch)
    : descriptor_(descriptor),
      lock_owner_(&descriptor, release_index_locks),
      segment_(open_segment(lock_epoch)),
      locks_(get_tables(segment_).locks, descriptor_) {
  // A rollback, which closing a connection includes, erases the transaction's frames from the index
  // without calling the VFS. In a child those are the frames that the parent commits.
  descriptor_.set_child_handler([this] { isolate_regions(); });
}

WalIndex::~WalIndex() { descriptor_.set_child_handler({}); }

SharedSegment WalIndex::open_segment(std::uint64_t lock_epoch) {
  if (!descriptor_.try_lock_byte(kWalIndexOpeningOffset, kWalIndexOpeningOffset)) {
    throw SqliteError(SQLITE_BUSY, "another connection is opening the WAL index");
  }
  const std::optional<int> segment_id = find_segment_id(descriptor_);
  SharedSegment segment = segment_id ? attach_segment(*segment_id) : create_segment();
  if (!segment_id) get_tables(segment).lock_epoch.store(lock_epoch);
  // The kernel can reuse the id of a segment whose last user has left.
  if (segment_id && !find_segment_id(descriptor_)) {
    throw SqliteError(SQLITE_BUSY, "the last user of the WAL index has closed it");
  }
  // SQLite reads the index before it calls a method that could refuse an inherited connection.
  require_success(::madvise(segment.get_range().data(), segment.get_range().size(), MADV_DOFORK),
                  "cannot keep the WAL index across fork");
  descriptor_.lock_bytes(kFirstSegmentIdOffset + segment.get_id());
  descriptor_.unlock_bytes(kWalIndexOpeningOffset);
  return segment;
}

// Gives access to the users who can read the volume directory: the server's, and its
// --socket-group.
SharedSegment WalIndex::create_segment() {
  SharedSegment segment = require_segment(
      SharedSegment::create(kTableBytes + kAllRegionsBytes, PageBacking::kSmallPages));
  const struct stat& directory = descriptor_.get_directory_status();
  shmid_ds attributes{};
  attributes.shm_perm.uid = directory.st_uid;
  attributes.shm_perm.gid = directory.st_gid;
  attributes.shm_perm.mode = (directory.st_mode & S_IRGRP) != 0 ? 0660 : 0600;
  require_success(::shmctl(segment.get_id(), IPC_SET, &attributes), "cannot share the WAL index");
  return segment;
}

std::span<std::byte> WalIndex::get_regions() const {
  return segment_.get_range().subspan(kTableBytes);
}

std::span<Atomic<std::uint32_t>> WalIndex::get_header_words() const {
  return {reinterpret_cast<Atomic<std::uint32_t>*>(get_regions().data()),
          kIndexHeaderBytes / sizeof(std::uint32_t)};
}

DeferredCommitTable& WalIndex::get_deferred_commit_table() const {
  return get_tables(segment_).deferred_commits;
}

std::uint64_t WalIndex::get_lock_epoch() const {
  return std::max<std::uint64_t>(get_tables(segment_).lock_epoch.load(),
                                 PAGEPOOL_STANDALONE_LOCK_EPOCH);
}

pagepool_progress WalIndex::load_progress(int lock_index) const {
  const ProgressRecord& record = get_tables(segment_).progress_records[lock_index];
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
  ProgressRecord& record = get_tables(segment_).progress_records[lock_index];
  const std::uint64_t count = record.store_count.load() + 1;
  for (std::size_t index = 0; index < kProgressWordCount; ++index) {
    record.values[count % 2][index].store_release(progress.opaque[index]);
  }
  record.store_count.store(count);
}

void WalIndex::set_lock_epoch(std::uint64_t lock_epoch) {
  get_tables(segment_).lock_epoch.store(lock_epoch);
}

std::uint64_t WalIndex::get_valid_start_epoch() const {
  return get_tables(segment_).valid_start_epoch.load();
}

void WalIndex::set_valid_start_epoch(std::uint64_t start_epoch) {
  get_tables(segment_).valid_start_epoch.store(start_epoch);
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
  PAGEPOOL_CHECK(copy != MAP_FAILED && masked_page_ != MAP_FAILED,
                 "cannot map the WAL index again: errno={}", errno);
  std::memcpy(copy, header, page_bytes);
  const void* address =
      ::mremap(copy, page_bytes, page_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, header);
  PAGEPOOL_CHECK(address == header, "cannot mask the WAL index: errno={}", errno);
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
  auto* const shared_words = static_cast<Atomic<std::uint32_t>*>(masked_page_);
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
  PAGEPOOL_CHECK(address != MAP_FAILED, "cannot restore the WAL index: errno={}", errno);
}

void WalIndex::isolate_regions() {
  const std::span<std::byte> regions = get_regions().first(used_region_bytes_);
  if (regions.empty()) return;
  const void* address = ::mmap(regions.data(), regions.size(), PROT_READ | PROT_WRITE,
                               MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PAGEPOOL_CHECK(address == regions.data(), "cannot isolate the WAL index: errno={}", errno);
}

}  // namespace pagepool::sqlite
