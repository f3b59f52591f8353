#include "base/failpoint.h"

#ifdef PAGEPOOL_ENABLE_FAILPOINTS

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/check.h"

namespace pagepool {
namespace {

enum class FailpointAction : std::uint32_t {
  kDisarmed,
  kKill,
  kStop,
  kSleep,
  kSegfault,
  kKillInstance,
  kReadFile,  // On a FUSE file whose read is delayed, not even SIGKILL ends the wait.
};

// The control file. tests/harness/failpoints.py defines the same layout: it fills a rule and then
// increments rule_count, and afterwards changes only the rule's action.
struct FailpointRule {
  std::array<char, 64> name;
  std::array<char, 16> process_name;  // Empty: any process.
  std::array<char, 256> file_path;
  std::atomic<FailpointAction> action;
  std::uint32_t sleep_duration_ms;
  std::uint32_t skip_count;  // Hits that pass before the first one fires.
  std::uint32_t max_fire_count;
  std::atomic<std::uint32_t> hit_count;  // Across all processes.
  std::atomic<std::uint32_t> fire_count;
  std::atomic<std::int32_t> last_fired_pid;
};

struct FailpointTable {
  std::atomic<std::uint32_t> rule_count;
  std::array<FailpointRule, 256> rules;
};

static_assert(sizeof(FailpointRule) == 364);

FailpointTable* map_table() noexcept {
  const char* path = std::getenv("PAGEPOOL_FAILPOINT_FILE");
  if (path == nullptr) return nullptr;
  const int descriptor = ::open(path, O_RDWR | O_CLOEXEC);
  PAGEPOOL_CHECK(descriptor >= 0, "open(PAGEPOOL_FAILPOINT_FILE={}): errno={}", path, errno);
  void* address =
      ::mmap(nullptr, sizeof(FailpointTable), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  PAGEPOOL_CHECK(address != MAP_FAILED, "mmap(PAGEPOOL_FAILPOINT_FILE={}): errno={}", path, errno);
  ::close(descriptor);
  return static_cast<FailpointTable*>(address);
}

// Initialized before main(), so every server process inherits both from the supervisor.
FailpointTable* const kTable = map_table();
const pid_t kSupervisorPid = kTable != nullptr ? ::getpid() : 0;

bool matches_process(const FailpointRule& rule) {
  if (rule.process_name[0] == '\0') return true;
  std::array<char, 16> process_name{};
  ::prctl(PR_GET_NAME, process_name.data());
  return process_name == rule.process_name;
}

void run_action(FailpointAction action, const FailpointRule& rule) {
  switch (action) {
    case FailpointAction::kDisarmed:
      break;
    case FailpointAction::kKillInstance:
      ::kill(kSupervisorPid, SIGKILL);
      [[fallthrough]];
    case FailpointAction::kKill:
      ::raise(SIGKILL);
      break;
    case FailpointAction::kStop:
      ::raise(SIGSTOP);
      break;
    case FailpointAction::kSleep:
      std::this_thread::sleep_for(std::chrono::milliseconds(rule.sleep_duration_ms));
      break;
    case FailpointAction::kReadFile:
      std::ifstream(rule.file_path.data()).get();
      break;
    case FailpointAction::kSegfault:
      // A real fault: unlike raise(), it recurs if a signal handler returns.
      *static_cast<volatile char*>(
          ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 0;
      break;
  }
}

}  // namespace

void evaluate_failpoint(const char* name) {
  if (kTable == nullptr) return;
  const int saved_errno = errno;
  const std::uint32_t rule_count = kTable->rule_count.load();
  for (std::uint32_t index = 0; index < rule_count; ++index) {
    FailpointRule& rule = kTable->rules.at(index);
    const FailpointAction action = rule.action.load();
    if (action == FailpointAction::kDisarmed || std::strcmp(rule.name.data(), name) != 0 ||
        !matches_process(rule)) {
      continue;
    }
    const std::uint32_t hit_index = rule.hit_count.fetch_add(1);
    if (hit_index < rule.skip_count || hit_index - rule.skip_count >= rule.max_fire_count) continue;
    rule.last_fired_pid.store(::getpid());
    rule.fire_count.fetch_add(1);
    run_action(action, rule);
  }
  errno = saved_errno;
}

}  // namespace pagepool

#endif
