#include "platform/commit_limit.h"

#include "base/units.h"
#include "platform/kernel_files.h"

namespace pagepool {
namespace {

// For the stacks and heaps of server processes, and the growth of the page table and buffers.
constexpr std::uint64_t kServerCommitReserveBytes = 128 * kMiB;

}  // namespace

std::optional<CommitLimit> read_commit_limit(const std::string& root_directory) {
  const auto read_setting = [&](const char* name) {
    return read_number(root_directory + "/proc/sys/vm/" + name).value_or(0);
  };
  if (read_setting("overcommit_memory") != 2) return std::nullopt;
  const std::string meminfo = read_optional_file(root_directory + "/proc/meminfo");
  const auto get_bytes = [&](const char* key) {
    return find_number(meminfo, key).value_or(0) * kKiB;
  };
  const std::uint64_t reserve_bytes =
      (read_setting("admin_reserve_kbytes") + read_setting("user_reserve_kbytes")) * kKiB +
      kServerCommitReserveBytes;
  return CommitLimit{get_bytes("MemTotal:"),
                     static_cast<std::int64_t>(get_bytes("CommitLimit:") -
                                               get_bytes("Committed_AS:") - reserve_bytes)};
}

Status check_commit_headroom(std::uint64_t size_bytes, const std::string& root_directory) {
  const std::optional<CommitLimit> limit = read_commit_limit(root_directory);
  const std::int64_t excess_bytes =
      limit ? static_cast<std::int64_t>(size_bytes) - limit->headroom_bytes : 0;
  if (excess_bytes <= 0) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "vm.overcommit_memory is 2, and the pool with a reserve exceeds CommitLimit by "
                    "{}; raise vm.overcommit_ratio or request a smaller size",
                    format_size(excess_bytes));
}

}  // namespace pagepool
