#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace pagepool::bench {

// Identifies one write of a run. 0 stands for the zeros of a page that was never written.
using WriteId = std::uint32_t;

struct PageLabel {
  bool operator==(const PageLabel&) const = default;

  std::uint32_t page_number = 0;
  WriteId write_id = 0;
};

enum class ContentKind : std::uint8_t { kRandom, kDatabase };
inline constexpr auto kContentKindNames = std::to_array<std::string_view>({"random", "database"});

[[nodiscard]] constexpr std::string_view get_content_kind_name(ContentKind kind) {
  return kContentKindNames[static_cast<std::size_t>(kind)];
}

// A page is a function of its label alone, so the order and the outcome of writes do not matter.
// Word i of a page is word i of a template XOR a key, which is an invertible hash.
//
// kRandom: the one template is incompressible, and the key hashes the whole label. Every word thus
// names the page and the write, and a mixture of two pages is no valid page.
//
// kDatabase: the page number selects a template of rows, and the key hashes only that number.
// An invertible hash of the write id is XORed into bytes 8 to 11, into the last 4 bytes of each
// 512-byte sector, and into one row, whose position depends on the write. Hence:
//   1. Two versions of a page differ in about 200 bytes, and in every sector.
//   2. A delta that is applied to the wrong version leaves that version's row in the page.
class PageContents {
 public:
  // `page_size_bytes` is a multiple of 512.
  PageContents(ContentKind kind, std::uint64_t seed, std::size_t page_size_bytes);

  [[nodiscard]] ContentKind get_kind() const { return kind_; }

  // `label.write_id` is not 0.
  void fill_page(PageLabel label, char* page) const;

  // Returns the label of an intact page, the zero label for a page of zeros, and otherwise nothing.
  [[nodiscard]] std::optional<PageLabel> decode_page(std::string_view page) const;

 private:
  [[nodiscard]] std::span<const char> select_template(std::uint64_t key) const;
  [[nodiscard]] std::optional<PageLabel> decode_label(const char* page) const;

  ContentKind kind_;
  std::size_t page_size_bytes_;
  std::vector<std::uint64_t> templates_;  // They all begin with the same word.
};

}  // namespace pagepool::bench
