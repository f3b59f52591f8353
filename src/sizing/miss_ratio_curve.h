#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "layout/resize_state.h"
#include "sizing/miniature_cache.h"

namespace pagepool {

// Estimates the miss ratio of reads at sizes around the current one. Each size has a miniature
// cache that sees the pages whose hash is below that size's threshold.
class MissRatioCurve {
 public:
  explicit MissRatioCurve(const InstanceConfig& config) : config_(config) {}

  // Simulates 1, 2, 3, 4, 6, 8, 12, ... extents from an eighth to eight times `extent_count`.
  // Simulations that are in that range already keep their state.
  void select_sizes(std::uint32_t extent_count);

  // Returns the hash below which an access must be passed to add_sample().
  [[nodiscard]] std::uint64_t get_hash_threshold() const;

  // A write makes its page resident, but is neither a hit nor a miss.
  void add_sample(std::uint64_t page_hash, bool is_write);

  // Adds the number of all reads, sampled or not, in the period of the added samples. Dividing by
  // this, and not by the sampled reads, removes the error that a few very hot pages would cause.
  void add_reads(double read_count);

  // Reduces the weight of everything so far. Call it once a second.
  void decay_counts();

  // Returns the sizes that have enough recent samples, in ascending order.
  [[nodiscard]] std::vector<MissRatioPoint> get_points() const;

 private:
  struct Simulation {
    double sampling_rate;
    std::uint64_t hash_threshold;
    MiniatureCache cache;
    double miss_count = 0;
    double expected_read_count = 0;
  };

  const InstanceConfig& config_;
  std::map<std::uint32_t, Simulation> simulations_;  // By extent count.
};

}  // namespace pagepool
