#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool {

// After this time, the budget of a grant that is still unused also goes to the next waiter.
inline constexpr Duration kGrantTimeout = std::chrono::milliseconds(20);

// Grants the budget of unpublished pages to the writes that wait for it, in arrival order. Its
// state is private: a successor finds the waiters in the channels.
class AdmissionQueue {
 public:
  explicit AdmissionQueue(const SharedState& shared) : shared_(shared) {}

  // Queues those of the notified channels that wait.
  void add_waiters(std::span<const ChannelIndex> channel_indexes);

  // Returns the channels whose owners must be woken. Valid until the next call.
  [[nodiscard]] std::span<const ChannelIndex> grant_admissions(TimePoint now);

  // Returns when grant_admissions() is due even if no write is submitted or completed.
  [[nodiscard]] TimePoint get_expiry_time() const;

 private:
  struct Entry {
    ChannelIndex channel_index;
    WriteAdmission admission;  // The entry is obsolete once the channel has another value.
    TimePoint expiry_time;     // Of a grant.
  };
  struct ClassQueue {
    std::deque<Entry> waiters;
    std::vector<Entry> grants;
  };
  // A write that has found too few frames after its grant.
  struct RetriedWrite {
    ChannelIndex channel_index;
    std::uint64_t position;
    std::uint32_t sequence;  // Of its last WriteAdmission.
    TimePoint first_retry_time;
    TimePoint last_retry_time;
  };

  void track_retried_write(TimePoint now);
  [[nodiscard]] bool is_write_starved() const;
  [[nodiscard]] bool try_grant_admission(ClassQueue& queue, const Entry& waiter, TimePoint now);
  void grant_class_admissions(WriteClass write_class, TimePoint now);
  void recount_unpublished_pages();

  const SharedState& shared_;
  std::array<ClassQueue, kWriteClassCount> queues_;
  std::vector<WriteAdmission> known_admissions_;  // By channel index.
  std::vector<ChannelIndex> granted_channels_;
  TimePoint recount_time_;
  std::optional<RetriedWrite> retried_write_;
};

}  // namespace pagepool
