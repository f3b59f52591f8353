#pragma once

#include <unistd.h>

#include "base/check.h"
#include "eviction/workloads.h"
#include "pool/frame_allocator.h"
#include "pool/free_frames.h"
#include "pool/page_versions.h"
#include "registry/pool_chunks.h"
#include "registry/slots.h"

namespace pagepool::eviction {

// The server's FrameAllocator and page table, without page contents.
class ProductionCache {
 public:
  // `frame_count` is a whole number of extents.
  explicit ProductionCache(std::uint32_t frame_count)
      : config_{.log_block_count = 4096,
                .max_extent_count = frame_count / InstanceConfig().get_frame_count(1)} {
    const Status status =
        hold_chunks(shared_, pool_.get_range(), config_.get_chunk_count(config_.max_extent_count));
    PAGEPOOL_CHECK(status, "{}", status.error().message);
    initialize_frames(shared_, 0, frame_count, /*seed=*/0);
    set_allocation_limit(shared_, frame_count);
  }
  ~ProductionCache() { participant_.leave(); }

  bool access_page(Access access) {
    const PageKey key{1U << kVolumeIndexBitCount, access.page_number};
    const PageRecord record = PageTable(shared_).create_record(key);
    const PageEntry observed = record.entry->load();
    FrameAllocator allocator(shared_, holder_);
    if (access.is_write) {
      const FrameReference frame = allocator.allocate_protected_frame(/*usage_count=*/0).value();
      shared_.descriptors[frame.index].key.store(key);
      holder_.submit_held_frames(/*channel_index=*/0, /*submitted_count=*/1);
      link_written_frame(shared_, record, frame, kFirstLsn);
      finish_written_frame(shared_, record, frame, /*checksum=*/0);
    } else if (observed.is_resident()) {
      record_frame_use(shared_.descriptors[observed.get_frame().index]);
    } else {
      const FrameReference frame = allocator.allocate_frame(observed).value();
      record.entry->store(PageEntry::make_stored(kFirstLsn));
      holder_.install_frame(frame, key, kFirstLsn);
    }
    return observed.is_resident();
  }

 private:
  InstanceConfig config_;
  SharedSegment control_segment_ =
      SharedSegment::create(SharedState::compute_size(config_), PageBacking::kSmallPages).value();
  AddressRange pool_ =
      AddressRange::reserve(config_.get_pool_range_bytes(config_.max_extent_count)).value();
  SharedState shared_ = SharedState::initialize(control_segment_.get_range(), config_);
  PoolMapping mapping_{shared_, pool_.get_range()};
  Participant participant_{shared_, mapping_,
                           *reserve_slot(shared_, Role::kAttached, ::getpid(), -1)};
  FrameHolder holder_{participant_};
};

}  // namespace pagepool::eviction
