// Usage: library_driver SOCKET_PATH SCENARIO
//
// The process life cycle cases that Python cannot produce. The driver prints "ready" when it has
// reached the scenario's state, and continues at the end of its standard input. Every 64-bit word
// of a page of the volume "main" is page_number << 32 | sequence.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <functional>
#include <map>
#include <pagepool/pagepool.hpp>
#include <random>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/log.h"

namespace pagepool {
namespace {

using Page = std::array<std::uint64_t, 1024>;

constexpr std::uint32_t kOrphanedPageCount = 64;
constexpr std::uint32_t kOrphanedSequence = 7;

void print_line(std::string_view text) {
  fmt::print("{}\n", text);
  std::fflush(stdout);
}

void wait_for_test() {
  print_line("ready");
  for (char byte = 0; ::read(STDIN_FILENO, &byte, 1) > 0;) continue;
}

Page make_page(std::uint64_t page_number, std::uint32_t sequence) {
  Page page;
  page.fill(page_number << 32 | sequence);
  return page;
}

// Returns the page's sequence.
std::uint32_t verify_page(std::uint64_t page_number, const void* bytes) {
  Page page;
  std::memcpy(page.data(), bytes, sizeof(page));
  const auto sequence = static_cast<std::uint32_t>(page[0]);
  PAGEPOOL_CHECK(page == make_page(page_number, sequence), "page_number={} is torn or misplaced",
                 page_number);
  return sequence;
}

void run_in_child(const std::function<void()>& function) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    ::alarm(60);  // Ends a child that has deadlocked.
    function();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(pid, &status, 0);
  PAGEPOOL_CHECK(status == 0, "the child ended with status={}", status);
}

class Driver {
 public:
  explicit Driver(std::string socket_path)
      : socket_path_(std::move(socket_path)),
        handle_(socket_path_),
        volume_id_(handle_.find_volume("main").value()) {
    throw_on_error(pagepool_get_volume_size(handle_.get(), volume_id_, &page_count_));
  }

  void run_hits_and_write() const {
    read_sequence(handle_, 0);
    print_line("hits");
    for (int count = 0; count < 100'000; ++count) {
      read_sequence(handle_, count % 1000);
      verify_page(count % 1000, handle_.pin_page(volume_id_, count % 1000).get());
    }
    print_line("write");
    handle_.write_page(volume_id_, 0, make_page(0, 2).data());
    print_line("end");
  }

  void verify_volume() const {
    for (std::uint64_t number = 0; number < page_count_; ++number) read_sequence(handle_, number);
  }

  void wait_between_reads() const {
    verify_volume();
    wait_for_test();
    verify_volume();
    increment_page(handle_, 0);
  }

  // The copy to an inaccessible buffer faults inside the call, and the handler waits there.
  void stall_in_call() const {
    static void* buffer =
        ::mmap(nullptr, sizeof(Page), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    read_sequence(handle_, 0);
    std::signal(SIGSEGV, [](int) {
      // NOLINTBEGIN(bugprone-signal-handler): the signal is synchronous.
      wait_for_test();
      ::mprotect(buffer, sizeof(Page), PROT_READ | PROT_WRITE);
      // NOLINTEND(bugprone-signal-handler)
    });
    handle_.read_page(volume_id_, 0, buffer);
    print_line(fmt::format("sequence={}", verify_page(0, buffer)));
  }

  void hold_pins() const {
    const auto pins = pin_spread_pages();
    wait_for_test();
    verify_volume();
    for (const auto& [page_number, page] : pins) verify_page(page_number, page.get());
  }

  // Calls `end` with pins held and one write submitted. The pins are never released.
  void end_with_work(const std::function<void()>& end) const {
    for (auto& pin : pin_spread_pages()) std::ignore = pin.second.release();
    static std::array<Page, kOrphanedPageCount> buffers;
    static std::array<pagepool_page, kOrphanedPageCount> pages;
    for (std::uint32_t number = 0; number < pages.size(); ++number) {
      buffers[number] = make_page(number, kOrphanedSequence);
      pages[number] = {volume_id_, number, buffers[number].data()};
    }
    throw_on_error(
        pagepool_submit_request(handle_.get(), PAGEPOOL_WRITE, pages.data(), pages.size(), 0));
    end();
  }

  // Each thread owns the pages with its index modulo the thread count, so it knows their sequences.
  void run_threads() const {
    constexpr std::uint32_t kThreadCount = 16;
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([this, index](const std::stop_token& stop) {
        const Handle handle(socket_path_);
        std::mt19937 random(index);
        std::map<std::uint64_t, std::uint32_t> written_sequences;
        while (!stop.stop_requested()) {
          const std::uint64_t other_number = random() % page_count_;
          verify_page(other_number, handle.pin_page(volume_id_, other_number).get());
          const std::uint64_t number = random() % 256 * kThreadCount + index;
          const std::uint32_t sequence = increment_page(handle, number);
          const std::uint32_t previous = std::exchange(written_sequences[number], sequence);
          PAGEPOOL_CHECK(previous == 0 || sequence == previous + 1, "page_number={} is stale",
                         number);
        }
      });
    }
    wait_for_test();
  }

  // Forks while other threads attach, detach and read, so that some children inherit held mutexes
  // and handles that are in the middle of a call.
  void fork_during_calls() const {
    const Handle busy_handle(socket_path_);
    const std::jthread reader([&](const std::stop_token& stop) {
      for (std::mt19937 random(1); !stop.stop_requested();) {
        read_sequence(busy_handle, random() % page_count_);
      }
    });
    const std::jthread attacher([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) read_sequence(Handle(socket_path_), 1);
    });
    const std::jthread forker([&](const std::stop_token& stop) {
      for (std::uint32_t sequence = read_sequence(handle_, 0); !stop.stop_requested();) {
        run_in_child([&] {
          increment_page(handle_, 0);
          increment_page(busy_handle, 0);
          increment_page(Handle(socket_path_), 0);
        });
        sequence += 3;
        PAGEPOOL_CHECK(read_sequence(handle_, 0) == sequence, "a child's write was lost");
      }
    });
    wait_for_test();
  }

  // Each generation uses the handle and forks the next one.
  void fork_generations(int generation_count, int expected_descriptor = -1) const {
    increment_page(handle_, 0);
    const int free_descriptor = ::dup(STDIN_FILENO);
    ::close(free_descriptor);
    PAGEPOOL_CHECK(expected_descriptor < 0 || free_descriptor <= expected_descriptor,
                   "descriptors accumulate: free_descriptor={}", free_descriptor);
    if (generation_count == 1) return;
    run_in_child([&] { fork_generations(generation_count - 1, free_descriptor); });
  }

 private:
  std::uint32_t read_sequence(const Handle& handle, std::uint64_t page_number) const {
    Page page;
    handle.read_page(volume_id_, page_number, page.data());
    return verify_page(page_number, page.data());
  }

  std::uint32_t increment_page(const Handle& handle, std::uint64_t page_number) const {
    const std::uint32_t sequence = read_sequence(handle, page_number) + 1;
    handle.write_page(volume_id_, page_number, make_page(page_number, sequence).data());
    return sequence;
  }

  [[nodiscard]] std::map<std::uint64_t, PinnedPage> pin_spread_pages() const {
    std::map<std::uint64_t, PinnedPage> pins;
    for (std::uint64_t index = 0; index < PAGEPOOL_MAX_PIN_COUNT; ++index) {
      const std::uint64_t page_number = index * page_count_ / PAGEPOOL_MAX_PIN_COUNT;
      pins.emplace(page_number, handle_.pin_page(volume_id_, page_number));
    }
    return pins;
  }

  std::string socket_path_;
  Handle handle_;
  std::uint32_t volume_id_;
  std::uint64_t page_count_ = 0;
};

void run_scenario(const Driver& driver, const std::string& name) {
  const auto replace_program = [] { ::execlp("sh", "sh", "-c", "echo ready; exec cat", nullptr); };
  const auto end_thread = [&] {
    std::thread([&] { driver.end_with_work([] {}); }).join();
    wait_for_test();
  };
  const auto end_process = [] {
    print_line("ready");
    ::_exit(0);
  };
  const std::map<std::string, std::function<void()>> scenarios = {
      {"hits_and_write", [&] { driver.run_hits_and_write(); }},
      {"idle", [&] { driver.wait_between_reads(); }},
      {"stall_in_call", [&] { driver.stall_in_call(); }},
      {"hold_pins", [&] { driver.hold_pins(); }},
      {"threads", [&] { driver.run_threads(); }},
      {"fork_during_calls", [&] { driver.fork_during_calls(); }},
      {"fork_generations", [&] { driver.fork_generations(50); }},
      {"end_by_exit", [&] { driver.end_with_work(end_process); }},
      {"end_by_exec", [&] { driver.end_with_work(replace_program); }},
      {"end_by_kill", [&] { driver.end_with_work(wait_for_test); }},
      {"end_by_thread_exit", end_thread},
  };
  scenarios.at(name)();
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) {
  pagepool::set_log_descriptor(STDERR_FILENO);
  PAGEPOOL_CHECK(argc == 3, "usage: library_driver SOCKET_PATH SCENARIO");
  pagepool::run_scenario(pagepool::Driver(argv[1]), argv[2]);
}
