#include "supervisor/resource_limits.h"

#include <sys/resource.h>

#include <algorithm>

#include "supervisor/server_options.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kDescriptorsPerWorker = 2;  // Its wake pipe and its control socket.
constexpr std::uint64_t kMinClientDescriptorCount = 64;

rlimit get_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit;
}

}  // namespace

Status raise_resource_limits(std::uint32_t worker_count) {
  for (const int resource : {RLIMIT_NOFILE, RLIMIT_NPROC, RLIMIT_MEMLOCK}) {
    rlimit limit = get_limit(resource);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(resource, &limit);
  }
  if (worker_count <= count_possible_workers(0)) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "--workers {} needs at least {} descriptors, but the limit is {}; raise the hard limit "
      "(ulimit -Hn, or LimitNOFILE in systemd) or use at most {} workers",
      worker_count,
      kReservedDescriptorCount + kMinClientDescriptorCount + worker_count * kDescriptorsPerWorker,
      get_limit(RLIMIT_NOFILE).rlim_cur, count_possible_workers(0));
}

std::uint32_t count_possible_workers(std::uint64_t client_descriptor_count) {
  const std::uint64_t other_count =
      kReservedDescriptorCount + std::max(client_descriptor_count, kMinClientDescriptorCount);
  const std::uint64_t limit =
      std::max<std::uint64_t>(get_limit(RLIMIT_NOFILE).rlim_cur, other_count);
  return std::min<std::uint64_t>((limit - other_count) / kDescriptorsPerWorker, kMaxWorkerCount);
}

}  // namespace pagepool
