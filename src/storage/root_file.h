#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/store_root.h"
#include "platform/file.h"
#include "storage/data_paths.h"

// Reads and writes the store's root in the manifest at `manifest_path`, which may be a staged one.
namespace pagepool {

// Returns the valid copy with the highest sequence number. Blocks, and takes no lock.
Result<StoreRoot> read_root(const std::string& manifest_path, const InstanceId& instance_id);

// Returns once no write of a root is in flight. A start calls it before read_root().
Status wait_for_root_writers(const std::string& manifest_path);

// The exclusive right to write one pair of root blocks.
struct RootPair {
  // Takes the first pair that is not locked, or returns nothing. Does not block.
  static Result<std::optional<RootPair>> try_lock(const std::string& manifest_path);

  File file;  // It holds the lock.
  std::uint32_t index;
};

// Allocates all pairs in a new manifest, and verifies `root`. Blocks.
Status create_root_blocks(const std::string& manifest_path, const StoreRoot& root);

// For step 5 of a start: verifies one copy and then the other, the older or damaged one first.
// Blocks. After an error the root may or may not be stored.
Status verify_root(const std::string& manifest_path, const StoreRoot& root);

}  // namespace pagepool
