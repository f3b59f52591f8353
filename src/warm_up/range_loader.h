#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "access/page_reader.h"
#include "pacing/delay_budget.h"
#include "warm_up/refill_pacer.h"
#include "warm_up/refill_plan.h"

namespace pagepool {

// Reads the ranges of a plan into free frames, until the plan or the free frames run out. It evicts
// nothing.
class RangeLoader {
 public:
  // Pages on probation leave first unless they are read, so they cost little if others are hot now.
  enum class Admission : std::uint8_t { kProtected, kProbation };

  RangeLoader(Participant& participant, PageReader& reader, RefillPlan plan, Admission admission);

  // Returns the time after which more reads can start, unless a completion comes first.
  [[nodiscard]] Duration advance_reads();

  [[nodiscard]] bool is_finished() const { return !has_more_ranges_ && ranges_.empty(); }
  [[nodiscard]] std::uint64_t get_passed_count() const { return passed_count_; }
  [[nodiscard]] std::uint64_t get_loaded_count() const { return loaded_count_; }

 private:
  struct PendingRange {
    explicit PendingRange(PageFetcher& fetcher) : client(fetcher) {}

    ReadClient client;
    std::vector<HotPage> pages;
    TimePoint start_time = get_time();
  };

  void start_range(std::span<const HotPage> pages);
  // Both return false while a read is pending.
  [[nodiscard]] bool try_load_range(PendingRange& range);
  [[nodiscard]] bool try_load_page(HotPage page);
  [[nodiscard]] ClientIoCounts count_client_io() const;

  const SharedState& shared_;
  PoolMapping& mapping_;
  PageReader& reader_;
  FrameHolder holder_;
  RefillPlan plan_;
  Admission admission_;
  DelayBudget budget_;
  RefillPacer pacer_{get_time(), count_client_io()};
  std::list<PendingRange> ranges_;
  std::vector<std::byte> buffer_;
  bool has_more_ranges_ = true;
  std::uint64_t passed_count_ = 0;
  std::uint64_t loaded_count_ = 0;
  TimePoint step_time_ = get_time();
};

}  // namespace pagepool
