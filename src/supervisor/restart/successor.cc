#include "supervisor/restart/successor.h"

#include <poll.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <fstream>

#include "base/failpoint.h"
#include "base/log.h"
#include "platform/memory_file.h"
#include "registry/pool_chunks.h"
#include "server/socket_pair.h"
#include "supervisor/fork_process.h"

namespace pagepool {
namespace {

constexpr const char* kHandoverVariable = "PAGEPOOL_HANDOVER_DESCRIPTOR";
constexpr Duration kMemoryHolderTimeout = std::chrono::milliseconds(500);

// Unlike /proc/self/exe, it follows a symbolic link that an upgrade has changed.
const char* get_installed_path() { return reinterpret_cast<const char*>(::getauxval(AT_EXECFN)); }

void set_close_on_exec(const std::vector<int>& descriptors, bool is_enabled) {
  for (const int descriptor : descriptors)
    ::fcntl(descriptor, F_SETFD, is_enabled ? FD_CLOEXEC : 0);
}

// The file stays open across execve(2).
Result<File> write_handover(const Handover& handover) {
  PAGEPOOL_ASSIGN(FileDescriptor descriptor, create_memory_file("handover"));
  set_close_on_exec({descriptor.get()}, false);
  File file(std::move(descriptor), "the hand-over record");
  const std::vector<std::uint8_t> bytes = encode_handover(handover);
  PAGEPOOL_TRY(file.write_at(0, std::as_bytes(std::span(bytes))));
  return file;
}

Status execute_with_own_arguments(const char* path,
                                  const std::vector<std::string>& added_arguments) {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  command_line.close();  // Its descriptor would survive execve(2).
  arguments.insert(arguments.end(), added_arguments.begin(), added_arguments.end());
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  ::execv(path, pointers.data());
  return make_system_error(errno, "cannot execute '{}'", path);
}

Status hold_segments(const std::vector<SegmentInfo>& segments, int ready_socket) {
  std::vector<SharedSegment> attachments;
  for (const SegmentInfo& segment : segments) {
    PAGEPOOL_ASSIGN(SharedSegment attachment, SharedSegment::attach(segment));
    attachments.push_back(std::move(attachment));
  }
  ::close(ready_socket);
  while (true) ::pause();
}

// A segment disappears with its last attachment, and execve(2) detaches the supervisor's.
Result<int> start_memory_holder(const SharedState& shared, int log_descriptor) {
  PAGEPOOL_ASSIGN(const SegmentInfo control, query_segment(shared.get_config().control_segment.id));
  std::vector<SegmentInfo> segments = {control};
  for (std::uint32_t index = 0; index < shared.header->chunks.held_count.load(); ++index)
    segments.push_back(get_chunk_segment(shared, index));
  PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_STREAM));
  const int ready_socket = sockets.remote_end.get();
  PAGEPOOL_ASSIGN(
      const int pid,
      fork_process(
          {"memory_holder", {ready_socket}, [&] { return hold_segments(segments, ready_socket); }},
          log_descriptor));
  sockets.remote_end.reset();
  std::ignore = wait_for_descriptor(sockets.local_end.get(), POLLIN,
                                    std::chrono::steady_clock::now() + kMemoryHolderTimeout);
  return pid;
}

}  // namespace

Result<int> start_preflight(const Handover& handover, int output) {
  const auto run_check = [&]() -> Status {
    ::dup2(output, STDOUT_FILENO);
    ::dup2(output, STDERR_FILENO);
    set_log_descriptor(STDERR_FILENO);
    PAGEPOOL_ASSIGN(const File file, write_handover(handover));
    return execute_with_own_arguments(get_installed_path(),
                                      {kPreflightOption, std::to_string(file.get_descriptor())});
  };
  return fork_process({"preflight", {}, run_check}, output);
}

Status execute_successor(Handover handover, const SharedState& shared) {
  const Result<int> holder_pid = start_memory_holder(shared, handover.log_descriptor);
  if (!holder_pid) log_warning("the restart may lose the cache: {}", holder_pid.error().message);
  handover.memory_holder_pid = holder_pid.value_or(0);
  PAGEPOOL_ASSIGN(const File file, write_handover(handover));
  ::setenv(kHandoverVariable, std::to_string(file.get_descriptor()).c_str(), /*replace=*/1);
  set_close_on_exec(handover.list_descriptors(), false);
  PAGEPOOL_FAILPOINT("restart.before_exec");
  const Status status = execute_with_own_arguments(get_installed_path(), {});
  log_error("{}; restarting the running binary instead", status.error().message);
  return execute_with_own_arguments("/proc/self/exe", {});
}

Result<Handover> read_handover(int descriptor) {
  const File file(FileDescriptor(descriptor), "the hand-over record");
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  std::vector<std::uint8_t> bytes(size_bytes);
  PAGEPOOL_TRY(file.read_at(0, std::as_writable_bytes(std::span(bytes))));
  return decode_handover(bytes);
}

Result<std::optional<Handover>> receive_handover() {
  const char* text = std::getenv(kHandoverVariable);
  if (text == nullptr) return std::nullopt;
  PAGEPOOL_ASSIGN(const std::uint64_t descriptor, parse_unsigned(text));
  ::unsetenv(kHandoverVariable);
  PAGEPOOL_ASSIGN(Handover handover, read_handover(static_cast<int>(descriptor)));
  set_close_on_exec(handover.list_descriptors(), true);
  PAGEPOOL_FAILPOINT("restart.after_exec");
  return handover;
}

}  // namespace pagepool
