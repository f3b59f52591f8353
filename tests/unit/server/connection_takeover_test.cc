// Runs the connection in child processes that signals end at arbitrary instructions.

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <random>

#include "server/worker/fault_attribution.h"
#include "unit/server/connection_fixture.h"

namespace pagepool {
namespace {

// Either value gives about 1,600 kills. Under ASan, few workers send a reply within 1 ms.
#ifdef __SANITIZE_ADDRESS__
constexpr int kMaxLifetimeMicroseconds = 3000;
#else
constexpr int kMaxLifetimeMicroseconds = 1000;
#endif

class ConnectionTakeoverTest : public ConnectionFixture {
 protected:
  // A timer sends SIGKILL, so that it interrupts the running worker even on a single CPU.
  void start_worker(Duration lifetime, bool has_pool_access = true) {
    slot_index_ = reserve_worker_slot();
    worker_pid_ = ::fork();
    ASSERT_GE(worker_pid_, 0);
    if (worker_pid_ > 0) return;
    ::prctl(PR_SET_DUMPABLE, 0);
    install_fault_handlers();
    worker = std::make_unique<WorkerState>(*this, slot_index_);
    std::ignore = set_memory_access(pool_memory.range, has_pool_access);
    sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
    timer_t timer{};
    ::timer_create(CLOCK_MONOTONIC, &event, &timer);
    const std::chrono::seconds second(1);
    const itimerspec expiry{.it_value = {lifetime / second, (lifetime % second).count()}};
    ::timer_settime(timer, 0, &expiry, nullptr);
    while (true) {
      run_connection();
      ::sched_yield();
    }
  }

  // Returns the wait status.
  int reap_worker() {
    int wait_status = 0;
    EXPECT_EQ(::waitpid(worker_pid_, &wait_status, 0), worker_pid_);
    reclaim_slot_frames(shared, slot_index_);
    free_slot(shared.slots[slot_index_]);
    return wait_status;
  }

  // fork() copies the page table entries of private memory, but not those of shared memory.
  std::string_view move_to_shared_memory(std::string text) {
    char* const address = reinterpret_cast<char*>(mappings_.emplace_back(text.size()).range.data());
    return {address, std::ranges::copy(text, address).out};
  }

  void exchange_through_kills(std::string requests, std::string expected_replies,
                              std::mt19937& random) {
    const std::size_t reply_size_bytes = expected_replies.size();
    std::string_view unsent_requests = move_to_shared_memory(std::move(requests));
    std::string_view remaining_replies = move_to_shared_memory(std::move(expected_replies));
    int kill_count = 0;
    while (!remaining_replies.empty()) {
      ASSERT_LT(++kill_count, 50'000) << "the connection makes no progress";
      ASSERT_NO_FATAL_FAILURE(
          start_worker(std::chrono::microseconds(1 + random() % kMaxLifetimeMicroseconds)));
      bool is_exact = true;
      while (is_exact && !has_owner_ended(shared.slots[0])) {
        ::sched_yield();
        send_available(unsent_requests);
        complete_writes();
        const std::string replies = receive_available();
        is_exact = remaining_replies.starts_with(replies);
        if (is_exact) remaining_replies.remove_prefix(replies.size());
      }
      ASSERT_EQ(WTERMSIG(reap_worker()), SIGKILL);
      ASSERT_TRUE(is_exact) << "after byte " << reply_size_bytes - remaining_replies.size();
    }
    RecordProperty("kill_count", kill_count);
  }

 private:
  std::list<Mapping> mappings_;
  pid_t worker_pid_ = 0;
  SlotIndex slot_index_ = 0;
};

TEST_F(ConnectionTakeoverTest, RepliesAreExactAndWritesHappenOnceThroughRandomKills) {
  std::mt19937 random(1);
  std::vector<std::string> pages(8, std::string(kPageSizeBytes, '\0'));
  std::string requests;
  std::string expected_replies;
  std::vector<std::uint64_t> expected_tags;
  for (std::uint64_t sequence = 0; sequence < 10'000; ++sequence) {
    const std::size_t page_number = random() % pages.size();
    const std::string key = fmt::format("main:{}", page_number);
    if (const std::uint64_t choice = random() % 10; choice < 5) {
      pages[page_number] = make_page(sequence);
      append_request(requests, {"SET", key, pages[page_number]});
      expected_replies += kOkReply;
      expected_tags.push_back(sequence);
    } else if (choice < 9) {
      append_request(requests, {"GET", key});
      append_bulk_string(expected_replies, pages[page_number]);
    } else {
      append_request(requests, {"PAGE.SCAN", "main", "0", std::to_string(pages.size())});
      append_array_header(expected_replies, pages.size());
      for (const std::string& page : pages) append_bulk_string(expected_replies, page);
    }
  }

  ASSERT_NO_FATAL_FAILURE(
      exchange_through_kills(std::move(requests), std::move(expected_replies), random));
  EXPECT_EQ(write_tags, expected_tags);
}

TEST_F(ConnectionTakeoverTest, TransactionsAreExactAndWriteOnceThroughRandomKills) {
  std::mt19937 random(1);
  std::vector<std::string> pages(80, std::string(kPageSizeBytes, '\0'));
  std::string requests;
  std::string expected_replies;
  constexpr std::size_t kTransactionCount = 300;
  for (std::size_t index = 0; index < kTransactionCount; ++index) {
    const std::size_t page_count = 1 + random() % pages.size();
    const std::string key = fmt::format("main:{}", page_count - 1);
    requests += fmt::format("WATCH {0}\r\nMULTI\r\nPAGE.SCAN main 0 {1}\r\n{2}GET {0}\r\nEXEC\r\n",
                            key, page_count, make_request({"SET", key, make_page(index)}));
    expected_replies +=
        fmt::format("+OK\r\n+OK\r\n+QUEUED\r\n+QUEUED\r\n+QUEUED\r\n*3\r\n*{}\r\n", page_count);
    for (const std::string& page : std::span(pages).first(page_count)) {
      append_bulk_string(expected_replies, page);
    }
    pages[page_count - 1] = make_page(index);
    expected_replies += "+OK\r\n" + make_bulk_string(make_page(index));
  }
  ASSERT_NO_FATAL_FAILURE(
      exchange_through_kills(std::move(requests), std::move(expected_replies), random));
  EXPECT_EQ(write_tags.size(), kTransactionCount);
}

TEST_F(ConnectionTakeoverTest, RequestThatCrashesTwoWorkersGetsAnError) {
  const std::string requests =
      make_request({"SET", "main:1", make_page(1)}) + make_request({"PING"});
  std::string_view unsent_requests = requests;
  send_available(unsent_requests);
  for (int crash_count = 1; crash_count <= 2; ++crash_count) {
    ASSERT_NO_FATAL_FAILURE(start_worker(std::chrono::seconds(60), /*has_pool_access=*/false));
    reap_worker();
    EXPECT_EQ(get_fault_count(record, /*request_sequence=*/0), crash_count);
  }
  EXPECT_THAT(exchange_bytes(),
              testing::MatchesRegex("-ERR this request crashed 2 workers.*\r\n\\+PONG\r\n"));
  EXPECT_EQ(channel.submitted_count.load(), 0);
}

}  // namespace
}  // namespace pagepool
