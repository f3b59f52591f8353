#pragma once

#include <cstdint>
#include <optional>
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

// Word i of a page is random_words[i] XOR an invertible hash of the page's label. Every word thus
// names the page and the write, and a mixture of two pages is no valid page.
class PageContents {
 public:
  // `page_size_bytes` is a multiple of 64.
  PageContents(std::uint64_t seed, std::size_t page_size_bytes);

  [[nodiscard]] std::size_t get_page_size() const { return words_.size() * sizeof(words_[0]); }

  void fill_page(PageLabel label, char* page) const;

  // Returns the label of an intact page, the zero label for a page of zeros, and otherwise nothing.
  [[nodiscard]] std::optional<PageLabel> decode_page(std::string_view page) const;

 private:
  std::vector<std::uint64_t> words_;
};

}  // namespace pagepool::bench
