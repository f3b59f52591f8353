#include "recovery/start_token.h"

#include <random>

#include "storage/instance_files.h"

namespace pagepool {
namespace {

// Above the index of every other lock.
constexpr StartToken kMinStartToken = 1024;

}  // namespace

StartToken generate_start_token() {
  std::random_device random_device;
  return std::uniform_int_distribution<StartToken>(kMinStartToken)(random_device);
}

Result<std::vector<PinnedPath>> pin_instance_files(PinnedPath data_directory,
                                                   const DataPaths& paths) {
  std::vector<PinnedPath> pins = {std::move(data_directory)};
  for (const std::string& path : {paths.log_directory, paths.get_volume_directory()}) {
    PAGEPOOL_ASSIGN(pins.emplace_back(), PinnedPath::pin_directory(path));
  }
  for (const std::string& path : list_required_files(paths)) {
    PAGEPOOL_ASSIGN(pins.emplace_back(), PinnedPath::pin_file(path));
  }
  return pins;
}

// In reverse order, so that whoever finds the token on the data directory finds all other locks.
Result<std::vector<File>> lock_start_token(std::span<const PinnedPath> pins, StartToken token) {
  std::vector<File> files;
  for (auto pin = pins.rbegin(); pin != pins.rend(); ++pin) {
    PAGEPOOL_ASSIGN(files.emplace_back(), File::open_path(pin->get_path(), O_RDONLY));
    PAGEPOOL_TRY(files.back().try_lock(File::LockMode::kShared, token));
  }
  return files;
}

Result<std::optional<StartToken>> find_start_token(const PinnedPath& data_directory) {
  return data_directory.get_file().find_lock_of_others(kMinStartToken);
}

Status check_start_token(std::span<const PinnedPath> pins, StartToken token) {
  for (const PinnedPath& pin : pins) {
    PAGEPOOL_ASSIGN(const File file, File::open_path(pin.get_path(), O_RDONLY));
    PAGEPOOL_ASSIGN(const bool is_locked, file.is_locked_by_others(token));
    if (is_locked) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the running server does not use the '{}' that this process sees; run the "
                      "command on the server's host and in its mount namespace",
                      pin.get_path());
  }
  return {};
}

}  // namespace pagepool
