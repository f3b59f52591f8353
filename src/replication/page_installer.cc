#include "replication/page_installer.h"

#include <map>

#include "checkpoint/checksum_snapshot.h"
#include "pool/page_versions.h"
#include "pool/volume_table.h"
#include "storage/file_version.h"
#include "storage/volume_files.h"

namespace pagepool {

// Pages of one volume that share a sync.
struct PageInstaller::Chunk {
  static constexpr std::size_t kMaxSizeBytes = 16 * kMiB;
  static constexpr std::size_t kMaxWriteBytes = 256 * kKiB;

  struct Page {
    PageKey key;
    PageVersion version;
    std::span<const std::byte> image;  // In `images`.
  };

  // The images are durable before any checksum record names them.
  Status write_files(const InstanceConfig& config) {
    PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create(config.io_backend));
    PAGEPOOL_TRY(write_images(pipeline, config.page_size_bytes));
    PAGEPOOL_TRY(files->pages.sync_data());
    const AlignedBuffer block(kBlockSizeBytes);
    for (const auto& [index, versions] : checksum_blocks) {
      if (index < kVersionedBlockCount) continue;
      encode_checksum_block(volume_id, index, versions, block.get_bytes());
      pipeline.enqueue_write(SharedFile(files, &files->checksums), index * kBlockSizeBytes,
                             block.get_bytes());
      PAGEPOOL_TRY(pipeline.wait_for_capacity());
    }
    PAGEPOOL_TRY(pipeline.wait_until_idle());
    // The version on disk may still need the guard in the second block.
    const std::uint32_t first_block_count = checksum_blocks.contains(1) ? kVersionedBlockCount : 1;
    const AlignedBuffer first_blocks(first_block_count * kBlockSizeBytes);
    for (std::uint32_t index = 0; index < first_block_count; ++index) {
      encode_checksum_block(volume_id, index, checksum_blocks.at(index),
                            first_blocks.get_bytes().subspan(index * kBlockSizeBytes));
    }
    PAGEPOOL_ASSIGN(file_version, raise_file_version(files->checksums, volume_id, file_version,
                                                     first_blocks.get_bytes()));
    return files->checksums.sync_data();
  }

  Status write_images(IoPipeline& pipeline, std::uint64_t page_size_bytes) const {
    for (auto page = pages.begin(); page != pages.end();) {
      const std::uint64_t offset_bytes = page->key.page_number * page_size_bytes;
      std::span<const std::byte> bytes = page++->image;
      if (bytes.empty()) continue;
      for (; page != pages.end() && bytes.size() < kMaxWriteBytes && !page->image.empty() &&
             page->image.data() == bytes.data() + bytes.size() &&
             page->key.page_number * page_size_bytes == offset_bytes + bytes.size();
           ++page) {
        bytes = {bytes.data(), bytes.size() + page_size_bytes};
      }
      pipeline.enqueue_write(SharedFile(files, &files->pages), offset_bytes, bytes);
      PAGEPOOL_TRY(pipeline.wait_for_capacity());
    }
    return pipeline.wait_until_idle();
  }

  VolumeId volume_id = 0;
  std::vector<Page> pages;
  std::vector<std::byte> images;  // It never exceeds its first capacity.
  std::shared_ptr<LockedVolumeFiles> files;
  std::map<std::uint32_t, ChecksumBlockVersions> checksum_blocks;
  std::uint64_t file_version = 0;
};

PageInstaller::PageInstaller(StreamContext& context, Lsn end_lsn)
    : context_(context),
      stream_(context.shared.header->stream),
      page_table_(context.shared),
      end_lsn_(end_lsn),
      budget_(context.shared.header->pacing, WorkKind::kCatchUp, /*max_concurrency=*/1) {}

PageInstaller::~PageInstaller() { stream_.excluded_volume_id.store(0); }

bool PageInstaller::add_page(const StreamedPage& page) {
  if (!filling_chunk_) {
    filling_chunk_ = std::make_shared<Chunk>();
    filling_chunk_->volume_id = page.key.volume_id;
    filling_chunk_->images.reserve(Chunk::kMaxSizeBytes);
  }
  Chunk& chunk = *filling_chunk_;
  if (chunk.volume_id != page.key.volume_id ||
      chunk.pages.size() == Chunk::kMaxSizeBytes / context_.shared.get_config().page_size_bytes) {
    return false;
  }
  chunk.images.insert(chunk.images.end(), page.image.begin(), page.image.end());
  chunk.pages.push_back({page.key, page.version, std::span(chunk.images).last(page.image.size())});
  return true;
}

Status PageInstaller::run_step() {
  if (std::optional<Status> result = task_.take_result()) {
    PAGEPOOL_TRY(std::move(*result));
    budget_.charge_time(context_.now - start_time_);
    has_written_chunk_ = true;
  }
  if (task_.is_pending() || is_idle()) return {};
  context_.limit_sleep(kStreamPollInterval);
  submitted_keys_ = list_submitted_keys();
  // A batch that has left the channel unpublished can change any entry. It is committed, though.
  if (context_.shared.header->log.has_uncommitted_tail()) return {};
  if (std::exchange(has_written_chunk_, false)) publish_pages();
  if (is_idle()) return {};
  if (!writing_chunk_) {
    // Checkpoints keep the files while the stream waits for log space.
    const LogState& log = context_.shared.header->log;
    if (log.requested_tail_lsn.load() > log.tail_lsn.load() ||
        budget_.acquire_slice() > Duration::zero()) {
      return {};
    }
    writing_chunk_ = std::exchange(filling_chunk_, nullptr);
  }
  std::erase_if(writing_chunk_->pages,
                [this](const auto& page) { return is_superseded(page.key); });
  if (writing_chunk_->pages.empty()) {
    if (stream_.leaf_key_count.load() == 0) publish_pages();
    return {};
  }
  PAGEPOOL_ASSIGN(const bool has_leaves, request_leaves());
  return has_leaves ? start_write() : Status();
}

bool PageInstaller::is_superseded(PageKey key) const {
  return check_page_key(context_.shared, key) != ErrorCode::kOk ||
         page_table_.load_lsn(key) >= end_lsn_;
}

std::set<PageKey> PageInstaller::list_submitted_keys() const {
  Channel& channel = context_.shared.channels[kStreamChannelIndex];
  std::set<PageKey> keys;
  for (std::uint64_t position = channel.completed_count.load();
       position < channel.submitted_count.load(); ++position) {
    const WriteRequest& write = channel.get_write(position);
    for (std::uint32_t index = 0; index < write.page_count; ++index)
      keys.insert(channel.get_page(write, index).key);
  }
  return keys;
}

// Returns true once every page has its page table leaf.
Result<bool> PageInstaller::request_leaves() {
  if (stream_.leaf_key_count.load() != 0) return false;
  if (has_requested_leaves_ &&
      page_table_.find_record(stream_.leaf_keys[0].load()).entry == nullptr)
    return make_error(ErrorCode::kResourceExhausted, "the page table cannot grow");
  std::uint32_t key_count = 0;
  std::optional<std::uint32_t> leaf_number;
  for (const Chunk::Page& page : writing_chunk_->pages) {
    if (key_count == stream_.leaf_keys.size()) break;
    if (leaf_number == page.key.page_number / kPagesPerLeaf) continue;
    leaf_number = page.key.page_number / kPagesPerLeaf;
    if (page_table_.find_record(page.key).entry == nullptr)
      stream_.leaf_keys[key_count++].store(page.key);
  }
  has_requested_leaves_ = key_count != 0;
  if (key_count == 0) return true;
  stream_.leaf_key_count.store(key_count);
  context_.waker.wake_service(ServiceId::kWalWriter);
  return false;
}

// The files stay locked from before the page table is read until it has the new versions, so the
// checksum blocks of a checkpoint and these never undo each other.
Status PageInstaller::start_write() {
  const SharedState& shared = context_.shared;
  if (shared.header->log.files.stops_writes()) return Failure(shared.header->log.files.get_error());
  Chunk& chunk = *writing_chunk_;
  if (stream_.excluded_volume_id.exchange(chunk.volume_id) != chunk.volume_id)
    context_.waker.wake_service(ServiceId::kCheckpointer);
  PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::try_open(context_.paths, chunk.volume_id));
  if (!files) return {};
  chunk.files = std::make_shared<LockedVolumeFiles>(std::move(*files));
  chunk.file_version = shared.volumes[get_volume_index(chunk.volume_id)].file_version.load();
  chunk.checksum_blocks[0] = load_checksum_block(page_table_, chunk.volume_id, 0);
  for (const Chunk::Page& page : chunk.pages) {
    const auto [block, is_new] =
        chunk.checksum_blocks.try_emplace(page.key.page_number / kChecksumsPerBlock);
    if (is_new) block->second = load_checksum_block(page_table_, chunk.volume_id, block->first);
    block->second[page.key.page_number % kChecksumsPerBlock] = page.version;
    context_.participant.report_progress();
  }
  invalidate_pages();
  start_time_ = context_.now;
  task_.start([chunk = writing_chunk_,
               &config = shared.get_config()] { return chunk->write_files(config); },
              context_.make_wake_function());
  return {};
}

// The files can change although publish_pages() never runs. The next comparison reads only the page
// table, and copies each page again that is damaged there.
void PageInstaller::invalidate_pages() {
  for (const Chunk::Page& page : writing_chunk_->pages) {
    if (submitted_keys_.contains(page.key) || is_superseded(page.key)) continue;
    clear_page_entry(context_.shared, *page_table_.find_record(page.key).entry,
                     PageEntry::make_stored(kDamagedLsn));
  }
}

void PageInstaller::publish_pages() {
  const std::shared_ptr<Chunk> chunk = std::exchange(writing_chunk_, nullptr);
  // The wal_writer can change these entries at any time. Waiting for it would deadlock with a full
  // log, whose checkpoint needs the files.
  if (!submitted_keys_.empty()) {
    const std::uint64_t position =
        context_.shared.channels[kStreamChannelIndex].submitted_count.load() - 1;
    required_lsn_ = stream_.next_lsns[position % kChannelWriteCapacity];
  }
  for (const auto& [key, version, image] : chunk->pages) {
    if (submitted_keys_.contains(key) || is_superseded(key)) continue;
    const PageRecord record = page_table_.find_record(key);
    clear_page_entry(context_.shared, *record.entry, PageEntry::make_stored(kDamagedLsn));
    record.checksum->store_release(version.checksum);
    record.entry->store_release(PageEntry::make_stored(version.lsn));
  }
  if (chunk->files) {
    context_.shared.volumes[get_volume_index(chunk->volume_id)].publish_file_version(
        chunk->volume_id, chunk->file_version);
  }
  chunk->files.reset();
  has_requested_leaves_ = false;
  stream_.excluded_volume_id.store(0);
  context_.waker.wake_service(ServiceId::kCheckpointer);
  context_.limit_sleep(Duration::zero());
}

}  // namespace pagepool
