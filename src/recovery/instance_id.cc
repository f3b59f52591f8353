#include "recovery/instance_id.h"

#include <random>

namespace pagepool {
namespace {

constexpr std::size_t kTimeByteCount = 6;

}  // namespace

std::chrono::milliseconds get_unix_milliseconds() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed);
}

InstanceId generate_instance_id() {
  const std::int64_t time_ms = get_unix_milliseconds().count();
  std::random_device random_device;
  InstanceId instance_id;
  for (std::size_t index = 0; index < instance_id.size(); ++index) {
    instance_id[index] =
        index < kTimeByteCount ? time_ms >> 8 * (kTimeByteCount - 1 - index) : random_device();
  }
  return instance_id;
}

std::chrono::milliseconds get_instance_creation_time(const InstanceId& instance_id) {
  std::int64_t time_ms = 0;
  for (std::size_t index = 0; index < kTimeByteCount; ++index) {
    time_ms = time_ms << 8 | instance_id[index];
  }
  return std::chrono::milliseconds(time_ms);
}

}  // namespace pagepool
