#include "storage/root_file.h"

#include <array>

#include "platform/aligned_buffer.h"
#include "storage/durable_file.h"
#include "storage/map/root_record.h"

namespace pagepool {
namespace {

constexpr int kRootReadAttemptCount = 3;

std::uint64_t get_root_copy_offset_bytes(std::uint32_t pair_index, std::uint32_t copy_index) {
  return get_root_pair_offset_bytes(pair_index) + copy_index * kBlockSizeBytes;
}

Result<StoreRoot> read_root_copy(const File& file, std::uint32_t pair_index,
                                 std::uint32_t copy_index, const InstanceId& instance_id) {
  const AlignedBuffer block(kBlockSizeBytes);
  Status status;
  for (int attempt = 0; attempt < kRootReadAttemptCount; ++attempt) {
    status = file.read_at(get_root_copy_offset_bytes(pair_index, copy_index), block.get_bytes());
    if (status) return decode_root(block.get_bytes(), instance_id);
  }
  return Failure(status.error());
}

bool is_unreadable_root(const Result<StoreRoot>& copy) {
  return !copy && copy.error().code != ErrorCode::kCorruption;
}

}  // namespace

Result<StoreRoot> read_root(const std::string& manifest_path, const InstanceId& instance_id) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(manifest_path, O_RDONLY | O_DIRECT));
  Result<StoreRoot> newest =
      make_error(ErrorCode::kCorruption, "'{}' has no intact root of the store", manifest_path);
  for (std::uint32_t pair_index = 0; pair_index < kRootPairCount; ++pair_index) {
    const std::array copies = {read_root_copy(file, pair_index, 0, instance_id),
                               read_root_copy(file, pair_index, 1, instance_id)};
    // A root takes effect only once both copies have it. Without either, it may be the newest.
    if (!copies[0] && !copies[1]) {
      for (const Result<StoreRoot>& copy : copies) {
        if (is_unreadable_root(copy)) return copy;
      }
    }
    for (const Result<StoreRoot>& copy : copies) {
      if (copy && (!newest || copy->sequence > newest->sequence)) newest = copy;
    }
  }
  return newest;
}

Status wait_for_root_writers(const std::string& manifest_path) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(manifest_path, O_RDWR | O_DIRECT));
  for (std::uint32_t pair_index = 0; pair_index < kRootPairCount; ++pair_index)
    PAGEPOOL_TRY(wait_for_lock(file, get_root_pair_lock_index(pair_index)));
  return {};
}

Result<std::optional<RootPair>> RootPair::try_lock(const std::string& manifest_path) {
  PAGEPOOL_ASSIGN(File file, File::open_path(manifest_path, O_RDWR | O_DIRECT));
  for (std::uint32_t pair_index = 0; pair_index < kRootPairCount; ++pair_index) {
    PAGEPOOL_ASSIGN(const bool has_lock, file.try_lock(File::LockMode::kExclusive,
                                                       get_root_pair_lock_index(pair_index)));
    if (has_lock) return RootPair{std::move(file), pair_index};
  }
  return std::nullopt;
}

Status create_root_blocks(const std::string& manifest_path, const StoreRoot& root) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(manifest_path, O_RDWR));
  PAGEPOOL_TRY(file.allocate_range(0, get_root_pair_offset_bytes(kRootPairCount)));
  return verify_root(manifest_path, root);
}

Status verify_root(const std::string& manifest_path, const StoreRoot& root) {
  PAGEPOOL_ASSIGN(const std::optional<RootPair> pair, RootPair::try_lock(manifest_path));
  if (!pair) {
    return make_error(ErrorCode::kBusy, "cannot write the root: all pairs of '{}' are locked",
                      manifest_path);
  }
  // An unreadable copy ranks between a damaged and a valid one.
  const auto read_rank = [&](std::uint32_t copy_index) -> std::uint64_t {
    const Result<StoreRoot> copy =
        read_root_copy(pair->file, pair->index, copy_index, root.instance_id);
    return copy ? copy->sequence + 2 : is_unreadable_root(copy);
  };
  // An interrupted writer can have left one copy unsynced, and then the other is the only durable
  // one. After a sync, both are as they read.
  PAGEPOOL_TRY(pair->file.sync_data());
  const std::uint32_t older_index = read_rank(0) <= read_rank(1) ? 0 : 1;
  const AlignedBuffer block(kBlockSizeBytes);
  encode_root(root, block.get_bytes());
  for (const std::uint32_t copy_index : {older_index, 1 - older_index}) {
    PAGEPOOL_TRY(write_and_verify(pair->file, get_root_copy_offset_bytes(pair->index, copy_index),
                                  block.get_bytes()));
  }
  return {};
}

}  // namespace pagepool
