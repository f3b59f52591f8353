#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "pool/free_frames.h"

namespace pagepool {

// A page survives at most this many turns of the clock hand without a hit.
inline constexpr std::uint8_t kMaxClockTurnCount = 3;

// Counts a hit for the eviction policy. Returns false for the first read of a prefetched page.
inline bool record_frame_use(FrameDescriptor& descriptor) {
  const std::uint8_t usage_count = descriptor.usage_count.load();
  // kPrefetchedUsageCount wraps to 0.
  if (usage_count != kMaxUsageCount) descriptor.usage_count.store_release(usage_count + 1);
  return usage_count != kPrefetchedUsageCount;
}

// S3-FIFO without locks or lists, in which only reads count as uses. All of its state is hints.
//
// A page enters on probation, in a ring. While that holds over a tenth of the frames, its oldest
// page is protected if it was read twice, and otherwise evicted. The protected frames form a CLOCK.
// A page that was read once gets an eviction stamp, and skips probation if a read soon misses it.
// The pool and the MiniatureCache both run this class. See journal/decisions/eviction.md.
class EvictionPolicy {
 public:
  // It accesses the first `frame_count` frames of `groups`, and those that the caller names.
  EvictionPolicy(AllocatorState& state, std::span<FrameGroup> groups, FrameIndex frame_count)
      : state_(state),
        descriptors_(groups, frame_count),
        ring_(groups, frame_count),
        frame_count_(frame_count),
        ring_size_(std::min(state.probation_ring_size.load(), frame_count)) {}

  // Makes a frame that the caller has claimed a protected one.
  static void reset_hints(FrameDescriptor& descriptor, std::uint8_t usage_count);

  // These follow reset_hints(). A read has missed the page whose entry is `stored_entry`, or a
  // written version has replaced `old_entry`, whose frame is not free yet.
  void admit_read_page(FrameIndex index, PageEntry stored_entry) const;
  void admit_written_page(FrameIndex index, PageEntry old_entry) const;
  // All that a rewrite changes in the hints. admit_written_page() includes it.
  static void record_rewrite(FrameDescriptor& descriptor);

  [[nodiscard]] bool was_evicted_recently(PageEntry entry) const;

  // Offers candidates to `claimer` until it takes one, and fails after a bounded search.
  //   claim_frame(index, eviction_stamp) evicts the frame's page, if it can.
  //   claim_frame_if_free(index) evicts nothing.
  //   can_try_frame() returns false to end the search.
  template <typename Claimer>
  [[nodiscard]] std::optional<FrameReference> evict_page(Claimer& claimer) const {
    const std::optional<FrameReference> frame = evict_from_probation(claimer);
    return frame ? frame : evict_protected(claimer);
  }

 private:
  // After this many candidates the search takes any frame, which bounds the latency of a miss.
  static constexpr std::uint32_t kMaxSelectiveCandidateCount = 512;
  static constexpr std::uint32_t kMaxCandidateCount = 4096;

  // The cursors of the probation ring. A change of its size empties it, which protects its pages.
  struct ProbationRange {
    std::uint64_t tail;
    std::uint64_t head;
  };
  struct Candidate {
    FrameIndex index;
    std::uint32_t eviction_stamp;
  };

  template <typename Claimer>
  [[nodiscard]] std::optional<FrameReference> evict_from_probation(Claimer& claimer) const {
    for (std::uint32_t attempt = 0; attempt < kMaxCandidateCount && claimer.can_try_frame();
         ++attempt) {
      const auto [tail, head] = load_probation_range();
      if (head - tail <= frame_count_ / 10) break;
      // The clock hand does not move meanwhile, so the tail finds free frames that have no hint.
      if (const auto frame = claimer.claim_frame_if_free(tail % frame_count_)) return frame;
      if (!state_.probation_tail.compare_and_swap(tail, tail + 1)) continue;
      const std::optional<Candidate> candidate = end_probation(tail);
      if (!candidate) continue;
      if (const auto frame = claimer.claim_frame(candidate->index, candidate->eviction_stamp))
        return frame;
    }
    return std::nullopt;
  }

  template <typename Claimer>
  [[nodiscard]] std::optional<FrameReference> evict_protected(Claimer& claimer) const {
    const std::uint64_t selective_count = std::min<std::uint64_t>(
        kMaxSelectiveCandidateCount, std::uint64_t{frame_count_} * (kMaxClockTurnCount + 1));
    const std::uint64_t candidate_count =
        selective_count + std::min(kMaxCandidateCount, frame_count_);
    for (std::uint32_t attempt = 0; attempt < candidate_count && claimer.can_try_frame();
         ++attempt) {
      const FrameIndex index =
          get_interleaved_index(state_.clock_hand.fetch_add(1) % frame_count_, frame_count_);
      if (attempt < selective_count && try_keep_frame(index)) continue;
      if (const auto frame = claimer.claim_frame(index, /*eviction_stamp=*/0)) return frame;
    }
    return std::nullopt;
  }

  [[nodiscard]] ProbationRange load_probation_range() const;
  // Returns the frame that the ring has at `cursor`, unless that element is obsolete.
  [[nodiscard]] std::optional<FrameIndex> find_ring_frame(std::uint64_t cursor) const;
  [[nodiscard]] bool is_on_probation(FrameIndex index) const;
  [[nodiscard]] std::uint32_t get_eviction_stamp(std::uint64_t stamp_clock) const;
  void put_on_probation(FrameIndex index, ProbationHistory history) const;
  // Protects the page at `cursor`, or returns it for eviction.
  [[nodiscard]] std::optional<Candidate> end_probation(std::uint64_t cursor) const;
  // For the clock hand. Returns false if the frame should be claimed.
  [[nodiscard]] bool try_keep_frame(FrameIndex index) const;

  AllocatorState& state_;
  FrameArray<&FrameGroup::descriptors> descriptors_;
  FrameArray<&FrameGroup::probation_ring> ring_;
  FrameIndex frame_count_;
  FrameIndex ring_size_;
};

}  // namespace pagepool
