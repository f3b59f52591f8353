#include "recovery/instance_id.h"

#include <random>

namespace pagepool {
namespace {

constexpr std::size_t kTimeByteCount = 6;

std::int64_t get_unix_time_ms() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count();
}

}  // namespace

InstanceId generate_instance_id() {
  const std::int64_t time_ms = get_unix_time_ms();
  std::random_device random_device;
  InstanceId instance_id;
  for (std::size_t index = 0; index < instance_id.size(); ++index) {
    instance_id[index] =
        index < kTimeByteCount ? time_ms >> 8 * (kTimeByteCount - 1 - index) : random_device();
  }
  return instance_id;
}

std::chrono::milliseconds get_instance_age(const InstanceId& instance_id) {
  std::int64_t time_ms = 0;
  for (std::size_t index = 0; index < kTimeByteCount; ++index) {
    time_ms = time_ms << 8 | instance_id[index];
  }
  return std::chrono::milliseconds(get_unix_time_ms() - time_ms);
}

}  // namespace pagepool
