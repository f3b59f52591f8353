// A FUSE pass-through file system that injects I/O faults.
//
// Usage: fault_file_system BACKING_DIRECTORY MOUNT_DIRECTORY (both absolute)
//
// It reads one command per line from stdin, answers each with a number or "invalid" on stdout, and
// unmounts at the end of the input:
//   add RULE        adds a rule (see parse_fault_rule) and prints its index
//   count INDEX     prints how often that rule has fired
//   remove INDEX
//   cut_power SEED
//   restore_power
//   share_flushes   makes each sync flush, or discard, the data of every file

#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "fault_file_system/operations.h"

namespace pagepool {
namespace {

std::optional<std::uint64_t> execute_command(FileSystemState& state, const std::string& line) {
  std::istringstream input(line);
  std::string command;
  input >> command;
  std::uint64_t number = 0;
  if (command == "add") {
    const std::optional<FaultRule> rule = parse_fault_rule(input);
    return rule ? std::optional(state.rules.add_rule(*rule)) : std::nullopt;
  }
  if (command == "count" && input >> number) return state.rules.get_fire_count(number);
  if (command == "remove" && input >> number) {
    state.rules.remove_rule(number);
  } else if (command == "cut_power" && input >> number) {
    state.disk.cut_power(number);
  } else if (command == "restore_power") {
    state.disk.restore_power();
  } else if (command == "share_flushes") {
    state.disk.share_flushes();
  } else {
    return std::nullopt;
  }
  return 0;
}

[[noreturn]] void run_file_system(char** arguments) {
  PAGEPOOL_CHECK(::chdir(arguments[1]) == 0, "chdir({}): errno={}", arguments[1], errno);
  FileSystemState state;
  const fuse_operations operations = make_fuse_operations();
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse* file_system = fuse_new(&fuse_arguments, &operations, sizeof(operations), &state);
  PAGEPOOL_CHECK(file_system != nullptr && fuse_mount(file_system, arguments[2]) == 0,
                 "cannot mount {}; the fault tests need access to /dev/fuse", arguments[2]);
  fuse_loop_config* loop_config = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(loop_config, kMaxConcurrentRequestCount);
  std::thread([=] { fuse_loop_mt(file_system, loop_config); }).detach();

  for (std::string line; std::getline(std::cin, line);) {
    const std::optional<std::uint64_t> reply = execute_command(state, line);
    std::cout << (reply ? std::to_string(*reply) : "invalid") << std::endl;
  }
  fuse_unmount(file_system);
  std::_Exit(0);  // The kernel aborts the requests that are still delayed.
}

}  // namespace
}  // namespace pagepool

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "Usage: fault_file_system BACKING_DIRECTORY MOUNT_DIRECTORY\n";
    return 2;
  }
  pagepool::run_file_system(arguments);
}
