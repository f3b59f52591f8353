#include "bench/distributions.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pagepool::bench {

ZipfDistribution::ZipfDistribution(std::uint32_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      first_area_(compute_integral(1.5) - 1),
      last_area_(compute_integral(count + 0.5)) {}

double ZipfDistribution::compute_integral(double position) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(position) : std::expm1(power * std::log(position)) / power;
}

double ZipfDistribution::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

std::uint32_t ZipfDistribution::draw_rank(RandomEngine& engine) const {
  while (true) {
    const double area = std::lerp(first_area_, last_area_, draw_fraction(engine));
    const double position = invert_integral(area);
    const double nearest = std::clamp(std::floor(position + 0.5), 1.0, count_);
    // Of the area that rounds to `nearest`, exactly nearest^-exponent is accepted. That includes
    // its upper half.
    if (position >= nearest ||
        area >= compute_integral(nearest + 0.5) - std::pow(nearest, -exponent_)) {
      return static_cast<std::uint32_t>(nearest) - 1;
    }
  }
}

Permutation::Permutation(std::uint32_t count, std::uint64_t seed)
    : count_(count), seed_(RandomEngine(seed)()), bit_count_(std::bit_width(count - 1)) {}

std::uint32_t Permutation::get_element(std::uint64_t index) const {
  const std::uint64_t mask = (std::uint64_t{1} << bit_count_) - 1;
  std::uint64_t value = index % count_;
  do {  // Each round is a bijection on bit_count_ bits, so repetition returns into the range.
    for (int round = 0; round < 3; ++round) {
      value = ((value + std::rotr(seed_, 21 * round)) * 0xd1342543de82ef95) & mask;
      value ^= value >> (bit_count_ / 2 + 1);
    }
  } while (value >= count_);
  return value;
}

}  // namespace pagepool::bench
