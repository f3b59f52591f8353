#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <list>
#include <utility>
#include <vector>

#include "eviction/workloads.h"

namespace pagepool::eviction {

// A single-threaded cache with a saturating hit count per page. A write counts as a read.
class ReferenceCache {
 public:
  ReferenceCache(std::uint32_t frame_count, std::uint32_t page_count, int max_usage_count)
      : frame_count_(frame_count),
        usage_counts_(page_count, kNotCached),
        max_usage_count_(max_usage_count) {}
  virtual ~ReferenceCache() = default;

  bool access_page(Access access) {
    int& usage_count = usage_counts_[access.page_number];
    if (usage_count != kNotCached) {
      usage_count = std::min(usage_count + 1, max_usage_count_);
      return true;
    }
    if (++miss_count_ > frame_count_) usage_counts_[evict_page()] = kNotCached;
    usage_count = 0;
    insert_page(access.page_number);
    return false;
  }

 protected:
  using Queue = std::deque<std::uint32_t>;

  static std::uint32_t pop_oldest(Queue& queue) {
    const std::uint32_t page_number = queue.front();
    queue.pop_front();
    return page_number;
  }

  std::uint32_t evict_by_clock(Queue& queue) {
    while (usage_counts_[queue.front()] > 0) {
      --usage_counts_[queue.front()];
      queue.push_back(pop_oldest(queue));
    }
    return pop_oldest(queue);
  }

  virtual std::uint32_t evict_page() = 0;
  virtual void insert_page(std::uint32_t page_number) = 0;

  std::uint32_t frame_count_;
  std::vector<int> usage_counts_;

 private:
  static constexpr int kNotCached = -1;

  int max_usage_count_;
  std::uint64_t miss_count_ = 0;
};

// CLOCK with PostgreSQL's parameters: the usage count starts at 1 and saturates at 5.
class ClockCache final : public ReferenceCache {
 public:
  ClockCache(std::uint32_t frame_count, std::uint32_t page_count)
      : ReferenceCache(frame_count, page_count, /*max_usage_count=*/5) {}

 private:
  std::uint32_t evict_page() override { return evict_by_clock(queue_); }
  void insert_page(std::uint32_t page_number) override {
    usage_counts_[page_number] = 1;
    queue_.push_back(page_number);
  }

  Queue queue_;
};

// SIEVE: a hand moves from old to new pages, and those that it passes keep their positions.
class SieveCache final : public ReferenceCache {
 public:
  SieveCache(std::uint32_t frame_count, std::uint32_t page_count)
      : ReferenceCache(frame_count, page_count, /*max_usage_count=*/1) {}

 private:
  std::uint32_t evict_page() override {
    while (true) {
      const std::uint32_t page_number = pop_oldest(pending_pages_);
      const bool was_used = std::exchange(usage_counts_[page_number], 0) != 0;
      if (was_used) passed_pages_.push_back(page_number);
      if (pending_pages_.empty()) pending_pages_.swap(passed_pages_);
      if (!was_used) return page_number;
    }
  }
  void insert_page(std::uint32_t page_number) override { pending_pages_.push_back(page_number); }

  Queue passed_pages_;
  Queue pending_pages_;
};

// S3-FIFO: a small queue of 10%, a main queue, and a ghost queue as long as the main one. A page
// moves from the small to the main queue if it has had `promotion_hit_count` hits.
class S3FifoCache final : public ReferenceCache {
 public:
  S3FifoCache(std::uint32_t frame_count, std::uint32_t page_count, int promotion_hit_count)
      : ReferenceCache(frame_count, page_count, /*max_usage_count=*/3),
        promotion_hit_count_(promotion_hit_count),
        ghost_positions_(page_count, ghost_queue_.end()) {}

 private:
  std::uint32_t evict_page() override {
    const std::uint32_t small_count = frame_count_ / 10;
    while (small_queue_.size() >= small_count) {
      const std::uint32_t page_number = pop_oldest(small_queue_);
      if (std::exchange(usage_counts_[page_number], 0) >= promotion_hit_count_) {
        main_queue_.push_back(page_number);
        continue;
      }
      ghost_positions_[page_number] = ghost_queue_.insert(ghost_queue_.end(), page_number);
      if (ghost_queue_.size() > frame_count_ - small_count) remove_ghost(ghost_queue_.front());
      return page_number;
    }
    return evict_by_clock(main_queue_);
  }

  void insert_page(std::uint32_t page_number) override {
    if (ghost_positions_[page_number] == ghost_queue_.end()) {
      return small_queue_.push_back(page_number);
    }
    remove_ghost(page_number);
    main_queue_.push_back(page_number);
  }

  void remove_ghost(std::uint32_t page_number) {
    ghost_queue_.erase(std::exchange(ghost_positions_[page_number], ghost_queue_.end()));
  }

  int promotion_hit_count_;
  Queue small_queue_;
  Queue main_queue_;
  std::list<std::uint32_t> ghost_queue_;
  std::vector<std::list<std::uint32_t>::iterator> ghost_positions_;  // By page number.
};

}  // namespace pagepool::eviction
