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
class RootPair {
 public:
  // Takes the first pair that is not locked, or returns nothing. Does not block. Call it before a
  // background task starts: one that locked later could replace a newer root.
  static Result<std::optional<RootPair>> try_lock(const std::string& manifest_path);

  // Verifies one copy and then the other, the older or damaged one first. Blocks. After an error
  // the root may or may not be stored. `is_synced` saves a sync, and means that both copies of
  // the previous root were verified and that no root was written since.
  Status verify_root(const StoreRoot& root, bool is_synced) const;

 private:
  RootPair(File file, std::uint32_t index) : file_(std::move(file)), index_(index) {}

  File file_;
  std::uint32_t index_;
};

// Allocates all pairs in a new manifest, and verifies `root`. Blocks.
Status create_root_blocks(const std::string& manifest_path, const StoreRoot& root);

// For step 5 of a start. Blocks.
Status verify_root(const std::string& manifest_path, const StoreRoot& root);

}  // namespace pagepool
