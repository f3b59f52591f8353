#pragma once

#include <cstddef>
#include <random>
#include <span>

namespace pagepool::bench {

// Turns the random bytes of `page` into rows whose columns partly repeat those of earlier rows.
// `quantile`, from 0 to 1, selects the size under LZ4: from 25 to 80% of the page, half on average.
// Repetitions are a multiple of 8 bytes apart, so they survive an XOR of all words with one key.
void repeat_columns(std::span<std::byte> page, double quantile, std::mt19937_64& engine);

}  // namespace pagepool::bench
