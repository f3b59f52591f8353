#include "supervisor/orphaned_processes.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <vector>

#include "base/log.h"
#include "base/text.h"
#include "platform/text_file.h"
#include "supervisor/thread_sample.h"

namespace pagepool {
namespace {

// Errors end the list, because a process can exit at any time or belong to another user.
std::vector<int> list_numeric_entries(const std::string& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (const auto number = parse_unsigned(entry->path().filename().string())) {
      numbers.push_back(static_cast<int>(*number));
    }
  }
  return numbers;
}

// Compares paths, because stat() on another program's file could block. fdinfo lists the locks of
// an open file description, and an attached process has only read locks.
bool has_write_lock(int pid, const std::filesystem::path& lock_path) {
  return std::ranges::any_of(
      list_numeric_entries(fmt::format("/proc/{}/fd", pid)), [&](int descriptor) {
        std::error_code error;
        if (std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, descriptor), error) !=
            lock_path) {
          return false;
        }
        const auto text = read_text_file(fmt::format("/proc/{}/fdinfo/{}", pid, descriptor));
        return text && text->find(" WRITE ") != std::string::npos;
      });
}

}  // namespace

void kill_orphaned_processes(const DataPaths& paths) {
  std::error_code error;
  const std::filesystem::path lock_path = std::filesystem::canonical(paths.get_lock_path(), error);
  if (error) return;
  for (const int pid : list_numeric_entries("/proc")) {
    const std::optional<int> parent_pid = find_parent_of_stopped_fork(pid);
    if (!parent_pid || !has_write_lock(pid, lock_path) || has_write_lock(*parent_pid, lock_path)) {
      continue;
    }
    log_warning("killing stopped process {} of the previous start", pid);
    ::kill(pid, SIGKILL);
  }
}

}  // namespace pagepool
