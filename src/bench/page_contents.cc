#include "bench/page_contents.h"

#include <algorithm>
#include <cstring>
#include <random>
#include <span>

namespace pagepool::bench {
namespace {

constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kInverseMultiplier = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverseMultiplier == 1);

using WordVector [[gnu::vector_size(32)]] = std::uint64_t;
constexpr std::size_t kWordsPerVector = 4;

// The same call with the multiplier's inverse undoes it.
std::uint64_t mix_bits(std::uint64_t value, std::uint64_t multiplier) {
  value = (value ^ (value >> 32)) * multiplier;
  return value ^ (value >> 32);
}

[[gnu::target_clones("avx2", "default")]] void store_words(std::span<const std::uint64_t> words,
                                                           std::uint64_t key, char* page) {
  for (std::size_t index = 0; index < words.size(); index += kWordsPerVector) {
    WordVector vector;
    std::memcpy(&vector, &words[index], sizeof(vector));
    vector ^= key;
    std::memcpy(page + index * sizeof(key), &vector, sizeof(vector));
  }
}

[[gnu::target_clones("avx2", "default")]] bool matches_words(std::span<const std::uint64_t> words,
                                                             std::uint64_t key, const char* page) {
  WordVector difference{};
  for (std::size_t index = 0; index < words.size(); index += kWordsPerVector) {
    WordVector expected;
    WordVector actual;
    std::memcpy(&expected, &words[index], sizeof(expected));
    std::memcpy(&actual, page + index * sizeof(key), sizeof(actual));
    difference |= expected ^ actual ^ key;
  }
  return (difference[0] | difference[1] | difference[2] | difference[3]) == 0;
}

}  // namespace

PageContents::PageContents(std::uint64_t seed, std::size_t page_size_bytes)
    : words_(page_size_bytes / sizeof(std::uint64_t)) {
  std::ranges::generate(words_, std::mt19937_64(seed));
}

void PageContents::fill_page(PageLabel label, char* page) const {
  const std::uint64_t label_bits = std::uint64_t{label.page_number} << 32 | label.write_id;
  store_words(words_, mix_bits(label_bits, kMultiplier), page);
}

std::optional<PageLabel> PageContents::decode_page(std::string_view page) const {
  if (page.size() != get_page_size()) return std::nullopt;
  std::uint64_t key = 0;
  std::memcpy(&key, page.data(), sizeof(key));
  key ^= words_[0];
  if (matches_words(words_, key, page.data())) {
    const std::uint64_t label_bits = mix_bits(key, kInverseMultiplier);
    return PageLabel{static_cast<std::uint32_t>(label_bits >> 32),
                     static_cast<WriteId>(label_bits)};
  }
  if (page.front() == '\0' && page.starts_with(page.substr(1))) return PageLabel{};
  return std::nullopt;
}

}  // namespace pagepool::bench
