#pragma once

#include "platform/file.h"
#include "storage/page_locator.h"

namespace pagepool {

// What a process needs to read pages from disk. The supervisor opens them, holds no lock on them,
// and passes them to every process.
struct PageFiles {
  // For a location that is not in a volume file.
  [[nodiscard]] const File& get_shared_file(ImageSource source) const {
    return source == ImageSource::kLog ? log : spare;
  }

  File log;               // O_RDONLY | O_DIRECT
  File volume_directory;  // O_RDONLY | O_DIRECTORY
  File spare;             // O_RDONLY | O_DIRECT. With segments, it is `store.0`.
};

}  // namespace pagepool
