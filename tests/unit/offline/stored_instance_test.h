#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "offline/offline_reader.h"
#include "support/stored_instance.h"

namespace pagepool {

class StoredInstanceTest : public testing::Test, public StoredInstance {
 protected:
  using StoredInstance::StoredInstance;

  static constexpr int kDamaged = -1;

  // Returns the pages of a volume that are not zeros, from a data directory or a backup.
  static Pages read_pages(const std::string& directory, std::string_view volume_name = "main") {
    OfflineReader reader = require_value(OfflineReader::open({directory}));
    const CatalogEntry* volume = reader.get_catalog().find_volume(volume_name);
    PAGEPOOL_CHECK(volume != nullptr, "no volume '{}'", volume_name);
    Pages pages;
    require_value(reader.read_volume(*volume, [&](const PageChunk& chunk) {
      for (std::size_t index = 0; index < chunk.bytes.size() / kPageSizeBytes; ++index) {
        const int value = static_cast<int>(chunk.bytes[index * kPageSizeBytes]);
        if (value != 0) pages[chunk.first_page_number + index] = value;
      }
      for (const std::uint32_t page_number : chunk.damaged_page_numbers)
        pages[page_number] = kDamaged;
      return Status();
    }));
    return pages;
  }

  Pages restart_and_read() {
    require_value(restart());
    return read_pages(paths.data_directory);
  }

  template <typename T>
  static std::string get_error_message(const Result<T>& result) {
    return result ? "no error" : result.error().message;
  }

  void zero_log_block(Lsn lsn) const {
    overwrite_file(paths.get_log_path(), get_log_offset(lsn), make_page(0));
  }

  static void copy_directory(const std::string& source, const std::string& destination) {
    std::filesystem::remove_all(destination);
    std::filesystem::copy(source, destination, std::filesystem::copy_options::recursive);
  }
};

}  // namespace pagepool
