#include "recovery/start_token.h"

#include <algorithm>
#include <random>

#include "storage/instance_files.h"

namespace pagepool {
namespace {

// Above the index of every other lock.
constexpr StartToken kMinStartToken = 1024;

struct TokenLocation {
  std::string path;
  std::uint32_t lock_index;
};

TokenLocation locate_start_token(const DataPaths& paths, const PinnedPath& pin, StartToken token) {
  if (pin.get_path() != paths.get_volume_directory()) return {pin.get_path(), token};
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const FileAttributes& directory = pin.get_attributes();
  const std::uint64_t hash =
      (directory.device_number * kMultiplier + directory.identity.inode_number) * kMultiplier;
  return {paths.get_manifest_path(),
          (token ^ static_cast<std::uint32_t>(hash >> 32)) | kMinStartToken};
}

Result<bool> has_start_token(const TokenLocation& location) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(location.path, O_RDONLY));
  return file.is_locked_by_others(location.lock_index);
}

}  // namespace

StartToken generate_start_token() {
  std::random_device random_device;
  return std::uniform_int_distribution<StartToken>(kMinStartToken)(random_device);
}

Result<std::vector<PinnedPath>> pin_instance_files(PinnedPath data_directory,
                                                   const DataPaths& paths,
                                                   const InstanceRecord& instance) {
  std::vector<PinnedPath> pins = {std::move(data_directory)};
  for (const std::string& path : {paths.log_directory, paths.get_volume_directory()}) {
    PAGEPOOL_ASSIGN(pins.emplace_back(), PinnedPath::pin_directory(path));
  }
  for (const std::string& path :
       list_required_files(paths, instance.has_feature(TestFeature::kSegments))) {
    PAGEPOOL_ASSIGN(pins.emplace_back(), PinnedPath::pin_file(path));
  }
  return pins;
}

// In reverse order, so that whoever finds the token on the data directory finds all other locks.
Result<std::vector<File>> lock_start_token(const DataPaths& paths, std::span<const PinnedPath> pins,
                                           StartToken token) {
  std::vector<File> files;
  for (auto pin = pins.rbegin(); pin != pins.rend(); ++pin) {
    const TokenLocation location = locate_start_token(paths, *pin, token);
    PAGEPOOL_ASSIGN(files.emplace_back(), File::open_path(location.path, O_RDONLY));
    PAGEPOOL_TRY(files.back().try_lock(File::LockMode::kShared, location.lock_index));
  }
  return files;
}

Result<std::optional<StartToken>> find_start_token(const PinnedPath& data_directory) {
  return data_directory.get_file().find_lock_of_others(kMinStartToken);
}

Status check_start_token(const DataPaths& paths, std::span<const PinnedPath> pins,
                         StartToken token) {
  // Otherwise the error about another manifest would name the volume directory.
  std::vector<PinnedPath> ordered_pins(pins.begin(), pins.end());
  std::stable_partition(ordered_pins.begin(), ordered_pins.end(), [&](const PinnedPath& pin) {
    return pin.get_path() != paths.get_volume_directory();
  });
  for (const PinnedPath& pin : ordered_pins) {
    // Release 0.5.0, whose restart this release checks, locks the volume directory itself.
    PAGEPOOL_ASSIGN(bool is_locked, has_start_token({pin.get_path(), token}));
    if (!is_locked) {
      PAGEPOOL_ASSIGN(is_locked, has_start_token(locate_start_token(paths, pin, token)));
    }
    if (is_locked) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the running server does not use the '{}' that this process sees; run the "
                      "command on the server's host and in its mount namespace",
                      pin.get_path());
  }
  return {};
}

}  // namespace pagepool
