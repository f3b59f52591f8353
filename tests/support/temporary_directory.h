#pragma once

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"

namespace pagepool {

// An empty directory that the destructor removes with its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    PAGEPOOL_CHECK(::mkdtemp(path_.data()) != nullptr, "mkdtemp({}): errno={}", path_, errno);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "pagepool-test-XXXXXX";
};

}  // namespace pagepool
