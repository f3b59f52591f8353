#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/page_key.h"
#include "base/result.h"
#include "base/volume_record.h"
#include "storage/manifest.h"

namespace pagepool {

// A superset of the pages that the log has written or truncated in a range of LSNs. A member keeps
// it while another one is out of sync. If it then loses a page's checksum record, this still shows
// whether the other member's version of that page is current.
class ChangedPages {
 public:
  // Its range is empty. Its size follows that of the log.
  ChangedPages(const InstanceId& instance_id, std::uint64_t log_block_count);

  // Takes the newer valid copy in the file `changed_pages`. Without one, nothing changes.
  void load_file(const std::string& data_directory);
  // Replaces the older copy.
  Status persist_file(const std::string& data_directory);

  // Forgets all changes, and makes the range empty at `lsn`.
  void reset_range(Lsn lsn);
  // Requires that the two lists have all changes from get_end_lsn() to `end_lsn`.
  void extend_range(Lsn end_lsn, std::span<const PageKey> written_keys,
                    std::span<const Truncation> truncations);

  [[nodiscard]] Lsn get_first_lsn() const { return header_.first_lsn; }
  [[nodiscard]] Lsn get_end_lsn() const { return header_.end_lsn; }
  [[nodiscard]] bool may_contain_page(PageKey key) const;

 private:
  struct Header {
    std::uint32_t checksum = 0;  // Of the rest of the copy.
    std::uint32_t format_version = 0;
    InstanceId instance_id{};
    std::uint64_t sequence = 0;
    Lsn first_lsn = 0;
    Lsn end_lsn = 0;
    // By volume index modulo its size: no truncation has left fewer pages.
    std::array<std::uint32_t, 1012> retained_page_counts{};
  };

  [[nodiscard]] std::uint64_t get_bit_index(PageKey key) const;

  Header header_;
  std::vector<std::byte> bitmap_;
};

[[nodiscard]] inline std::string get_changed_pages_path(const std::string& data_directory) {
  return data_directory + "/changed_pages";
}

}  // namespace pagepool
