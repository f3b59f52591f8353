#pragma once

#include <cstdint>
#include <random>

namespace pagepool::bench {

using RandomEngine = std::mt19937_64;

// Returns a value in [0, 1).
[[nodiscard]] inline double draw_fraction(RandomEngine& engine) {
  return static_cast<double>(engine() >> 11) * 0x1p-53;
}

// Draws ranks from 0 to count - 1 with probability proportional to (rank + 1)^-exponent. The
// method, rejection-inversion, is exact and needs no table.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint32_t count, double exponent);
  [[nodiscard]] std::uint32_t draw_rank(RandomEngine& engine) const;

 private:
  // An antiderivative of x^-exponent, and its inverse.
  [[nodiscard]] double compute_integral(double position) const;
  [[nodiscard]] double invert_integral(double area) const;

  double count_;
  double exponent_;
  double first_area_;
  double last_area_;
};

// A pseudorandom permutation of 0 to count - 1 that needs no table.
class Permutation {
 public:
  Permutation(std::uint32_t count, std::uint64_t seed);
  // `index` is taken modulo the count.
  [[nodiscard]] std::uint32_t get_element(std::uint64_t index) const;

 private:
  std::uint32_t count_;
  std::uint64_t seed_;
  unsigned bit_count_;
};

}  // namespace pagepool::bench
