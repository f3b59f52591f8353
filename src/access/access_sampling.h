#pragma once

#include "layout/shared_state.h"

namespace pagepool {

// Reports an access to the coordinator's miss ratio estimator, if the page is in its sample.
inline void sample_access(const SharedState& shared, PageKey key, bool is_write = false) {
  AccessSampling& sampling = shared.header->sampling;
  const std::uint64_t sample = (PageKeyHash()(key) & ~std::uint64_t{1}) | (is_write ? 1 : 0);
  if (sample < sampling.hash_threshold.load()) [[unlikely]] {
    const std::uint64_t position = sampling.sample_count.fetch_add(1);
    shared.access_samples[position % shared.access_samples.size()].store_release(sample);
  }
}

}  // namespace pagepool
