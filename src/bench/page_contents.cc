#include "bench/page_contents.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "bench/row_template.h"

namespace pagepool::bench {
namespace {

constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kInverseMultiplier = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverseMultiplier == 1);

// The unit in which a write changes a database page.
using Field = std::uint32_t;
constexpr std::size_t kSectorSizeBytes = 512;
constexpr std::size_t kHeaderFieldOffset = sizeof(std::uint64_t);
constexpr std::size_t kMeanChangedBytes = 200;
constexpr std::size_t kMinMeanRowBytes = 16;
constexpr std::size_t kRowTemplateCount = 64;

using WordVector [[gnu::vector_size(32)]] = std::uint64_t;
using FieldVector [[gnu::vector_size(32)]] = std::int32_t;

// The same call with the multiplier's inverse undoes it. Only 0 gives 0.
template <typename Unsigned>
Unsigned mix_bits(Unsigned value, std::uint64_t multiplier) {
  constexpr int kShift = 4 * sizeof(Unsigned);
  value = (value ^ (value >> kShift)) * static_cast<Unsigned>(multiplier);
  return value ^ (value >> kShift);
}

template <typename Unsigned>
Unsigned load_unaligned(const char* address) {
  Unsigned value = 0;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

std::uint64_t compute_page_key(ContentKind kind, PageLabel label) {
  const WriteId write_id = kind == ContentKind::kRandom ? label.write_id : 0;
  return mix_bits(std::uint64_t{label.page_number} << 32 | write_id, kMultiplier);
}

[[gnu::target_clones("avx2", "default")]] void store_words(std::span<const char> page_template,
                                                           std::uint64_t key, char* page) {
  for (std::size_t offset = 0; offset < page_template.size(); offset += sizeof(WordVector)) {
    WordVector vector;
    std::memcpy(&vector, &page_template[offset], sizeof(vector));
    vector ^= key;
    std::memcpy(page + offset, &vector, sizeof(vector));
  }
}

// Returns the number of fields in which `page` differs from the result of store_words().
[[gnu::target_clones("avx2", "default")]] std::size_t count_changed_fields(
    std::span<const char> page_template, std::uint64_t key, const char* page) {
  FieldVector equal_counts{};
  for (std::size_t offset = 0; offset < page_template.size(); offset += sizeof(WordVector)) {
    WordVector expected;
    FieldVector actual;
    std::memcpy(&expected, &page_template[offset], sizeof(expected));
    std::memcpy(&actual, page + offset, sizeof(actual));
    equal_counts -= reinterpret_cast<FieldVector>(expected ^ key) == actual;  // True is -1.
  }
  std::size_t changed_count = page_template.size() / sizeof(Field);
  for (std::size_t lane = 0; lane < sizeof(FieldVector) / sizeof(Field); ++lane)
    changed_count -= equal_counts[lane];
  return changed_count;
}

// Calls `visit` once with the offset of each field that `write_id` changes in a database page.
void visit_written_fields(WriteId write_id, std::size_t page_size_bytes, const auto& visit) {
  const std::size_t sector_count = page_size_bytes / kSectorSizeBytes;
  visit(kHeaderFieldOffset);
  for (std::size_t index = 1; index <= sector_count; ++index)
    visit(index * kSectorSizeBytes - sizeof(Field));

  // A rewrite changes two rows: its own, and that of the previous version.
  const std::size_t fixed_bytes =
      std::min((sector_count + 1) * sizeof(Field), kMeanChangedBytes - 2 * kMinMeanRowBytes);
  const std::size_t mean_field_count = (kMeanChangedBytes - fixed_bytes) / 2 / sizeof(Field);
  std::uint64_t bits = mix_bits(std::uint64_t{write_id} << 32, kMultiplier);
  const auto draw_below = [&bits](std::size_t limit) {
    bits = mix_bits(bits, kMultiplier);
    return (bits >> 32) * limit >> 32;
  };
  const std::size_t field_count = 1 + draw_below(2 * mean_field_count - 1);
  // The row overlaps neither the header nor the last field of its sector.
  constexpr std::size_t kFirstIndex = kHeaderFieldOffset / sizeof(Field) + 1;
  constexpr std::size_t kEndIndex = kSectorSizeBytes / sizeof(Field) - 1;
  const std::size_t first_index = kFirstIndex + draw_below(kEndIndex - kFirstIndex - field_count);
  const std::size_t sector_offset = draw_below(sector_count) * kSectorSizeBytes;
  for (std::size_t index = first_index; index < first_index + field_count; ++index)
    visit(sector_offset + index * sizeof(Field));
}

}  // namespace

PageContents::PageContents(ContentKind kind, std::uint64_t seed, std::size_t page_size_bytes)
    : kind_(kind), page_size_bytes_(page_size_bytes) {
  std::mt19937_64 engine(seed);
  const std::size_t word_count = page_size_bytes / sizeof(std::uint64_t);
  templates_.resize(word_count * (kind == ContentKind::kRandom ? 1 : kRowTemplateCount));
  std::ranges::generate(templates_, std::ref(engine));
  if (kind == ContentKind::kRandom) return;
  for (std::size_t index = 0; index < kRowTemplateCount; ++index) {
    const std::span words = std::span(templates_).subspan(index * word_count, word_count);
    words.front() = templates_.front();
    repeat_columns(std::as_writable_bytes(words), (index + 0.5) / kRowTemplateCount, engine);
  }
}

std::span<const char> PageContents::select_template(std::uint64_t key) const {
  const std::size_t index =
      kind_ == ContentKind::kRandom ? 0 : (key >> 32) * kRowTemplateCount >> 32;
  return {reinterpret_cast<const char*>(templates_.data()) + index * page_size_bytes_,
          page_size_bytes_};
}

void PageContents::fill_page(PageLabel label, char* page) const {
  const std::uint64_t key = compute_page_key(kind_, label);
  store_words(select_template(key), key, page);
  if (kind_ == ContentKind::kRandom) return;
  const Field mask = mix_bits(label.write_id, kMultiplier);
  visit_written_fields(label.write_id, page_size_bytes_, [&](std::size_t offset) {
    const Field field = load_unaligned<Field>(page + offset) ^ mask;
    std::memcpy(page + offset, &field, sizeof(field));
  });
}

std::optional<PageLabel> PageContents::decode_label(const char* page) const {
  const std::uint64_t key = load_unaligned<std::uint64_t>(page) ^ templates_.front();
  const std::uint64_t label_bits = mix_bits(key, kInverseMultiplier);
  PageLabel label{static_cast<std::uint32_t>(label_bits >> 32), static_cast<WriteId>(label_bits)};
  if (key != compute_page_key(kind_, label)) return std::nullopt;
  const std::span<const char> page_template = select_template(key);
  const std::size_t changed_count = count_changed_fields(page_template, key, page);
  if (kind_ == ContentKind::kRandom)
    return changed_count == 0 ? std::optional(label) : std::nullopt;

  const auto load_mask = [&](std::size_t offset) {
    return load_unaligned<Field>(page + offset) ^ load_unaligned<Field>(&page_template[offset]) ^
           load_unaligned<Field>(reinterpret_cast<const char*>(&key) + offset % sizeof(key));
  };
  const Field mask = load_mask(kHeaderFieldOffset);
  label.write_id = mix_bits(mask, kInverseMultiplier);
  Field difference = 0;
  std::size_t written_count = 0;
  visit_written_fields(label.write_id, page_size_bytes_, [&](std::size_t offset) {
    difference |= load_mask(offset) ^ mask;
    ++written_count;
  });
  // A mask other than 0 changes each written field, so equal counts leave no other changed field.
  if (mask == 0 || difference != 0 || changed_count != written_count) return std::nullopt;
  return label;
}

std::optional<PageLabel> PageContents::decode_page(std::string_view page) const {
  if (page.size() != page_size_bytes_) return std::nullopt;
  if (const std::optional<PageLabel> label = decode_label(page.data())) return label;
  if (page.front() == '\0' && page.starts_with(page.substr(1))) return PageLabel{};
  return std::nullopt;
}

}  // namespace pagepool::bench
