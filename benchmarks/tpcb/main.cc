// A forking TPC-B engine with page latches. It replaces backends that end, and finally checks the
// balances and that every commit is present.

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <iostream>
#include <map>
#include <random>

#include "engine.h"

namespace tpcb {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kTellersPerBranch = 10;

struct Options {
  std::string storage;
  std::string path;
  std::string counts_path;
  std::uint64_t backend_count = 64;
  std::uint64_t branch_count = 64;
  std::uint64_t accounts_per_branch = 100'000;
  std::uint32_t duration_seconds = 10;
};

struct alignas(64) BackendCounts {
  std::atomic<std::uint64_t> attempt_count;
  std::atomic<std::uint64_t> commit_count;
  std::atomic<std::uint64_t> committed_history_count;  // In its page, after the last commit.
  std::atomic<bool> has_lost_commit;
};

std::span<BackendCounts> map_counts(const Options& options) {
  if (options.counts_path.empty()) return map_shared_array<BackendCounts>(options.backend_count);
  const int descriptor = ::open(options.counts_path.c_str(), O_RDWR | O_CREAT, 0600);
  const auto size_bytes = static_cast<off_t>(options.backend_count * sizeof(BackendCounts));
  if (descriptor < 0 || ::ftruncate(descriptor, size_bytes) != 0)
    throw std::system_error(errno, std::generic_category(), options.counts_path);
  const auto all_counts = map_shared_array<BackendCounts>(options.backend_count, descriptor);
  ::close(descriptor);
  for (BackendCounts& counts : all_counts) counts.commit_count = 0;
  return all_counts;
}

Row sum_rows(const Page& page) {
  Row sum{};
  for (const Row& row : page.rows) {
    sum.balance += row.balance;
    sum.update_count += row.update_count;
  }
  return sum;
}

class Engine {
 public:
  explicit Engine(const Options& options) : options_(options) {
    const std::array<std::uint64_t, kTableCount> row_counts = {
        options.backend_count * kRowsPerPage, options.branch_count * options.accounts_per_branch,
        options.branch_count * kTellersPerBranch, options.branch_count};
    for (int table = 0; table < kTableCount; ++table)
      first_pages_[table + 1] = first_pages_[table] + (row_counts[table] - 1) / kRowsPerPage + 1;
    latches_ = map_shared_array<Latch>(first_pages_.back());
    for (Latch& latch : latches_) latch.initialize();
    storage_ =
        options.storage == "memory"
            ? create_memory_storage(options.path, first_pages_.back())
            : create_pool_storage(options.path, first_pages_.back(), options.storage == "deferred");
  }

  // Returns the commits per second.
  double run_backends() {
    const Clock::time_point start_time = Clock::now();
    deadline_ = start_time + std::chrono::seconds(options_.duration_seconds);
    std::map<pid_t, std::uint64_t> indexes;
    for (std::uint64_t index = 0; index < counts_.size(); ++index)
      indexes[fork_backend(index)] = index;
    for (pid_t pid = 0; (pid = ::wait(nullptr)) > 0; indexes.erase(pid)) {
      if (Clock::now() < deadline_) indexes[fork_backend(indexes[pid])] = indexes[pid];
    }
    double commit_count = 0;
    for (const BackendCounts& counts : counts_)
      commit_count += static_cast<double>(counts.commit_count);
    return commit_count / std::chrono::duration<double>(Clock::now() - start_time).count();
  }

  void check_tables() {
    std::array<Row, kTableCount> sums{};
    Page page{};
    for (int table = 0; table < kTableCount; ++table) {
      for (auto number = first_pages_[table]; number < first_pages_[table + 1]; ++number) {
        storage_->read_page(number, page);
        const Row sum = sum_rows(page);
        sums[table].balance += sum.balance;
        sums[table].update_count += sum.update_count;
        if (table != kHistory) continue;
        if (counts_[number].has_lost_commit ||
            sum.update_count < counts_[number].committed_history_count) {
          throw std::runtime_error("a commit of backend " + std::to_string(number) + " is lost");
        }
      }
      if (sums[table].balance != sums[0].balance ||
          sums[table].update_count != sums[0].update_count)
        throw std::runtime_error("table " + std::to_string(table) + " differs from the history");
    }
  }

 private:
  pid_t fork_backend(std::uint64_t index) {
    const pid_t pid = ::fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (pid > 0) return pid;
    try {
      std::mt19937_64 random(std::random_device{}());
      while (Clock::now() < deadline_) run_transaction(index, random);
    } catch (const std::exception& error) {
      std::cerr << "backend " << index << ": " << error.what() << '\n';
    }
    ::_exit(0);
  }

  void run_transaction(std::uint64_t index, std::mt19937_64& random) {
    BackendCounts& counts = counts_[index];
    const std::uint64_t branch = random() % options_.branch_count;
    Transaction transaction{
        {index * kRowsPerPage + counts.attempt_count++ % kRowsPerPage,
         branch * options_.accounts_per_branch + random() % options_.accounts_per_branch,
         branch * kTellersPerBranch + random() % kTellersPerBranch, branch},
        static_cast<std::int64_t>(random() % 10'001) - 5'000};
    std::uint64_t history_count = 0;
    for (int table = 0; table < kTableCount; ++table) {
      transaction.row_numbers[table] += first_pages_[table] * kRowsPerPage;
      latches_[transaction.get_page_number(table)].lock([&] { storage_->wait_for_dead_backend(); });
      if (table == kHistory) {
        storage_->read_page(index, history_page_);
        history_count = sum_rows(history_page_).update_count;
      }
      storage_->prepare_page(transaction, table);
    }
    if (history_count < counts.committed_history_count) counts.has_lost_commit = true;
    const bool is_updated = storage_->update_pages(transaction);
    for (int table = kTableCount - 1; table >= 0; --table)
      latches_[transaction.get_page_number(table)].unlock();
    if (!storage_->commit_transaction() || !is_updated) return;
    counts.committed_history_count = history_count + 1;
    ++counts.commit_count;
  }

  const Options& options_;
  std::array<std::uint64_t, kTableCount + 1> first_pages_{};
  std::span<Latch> latches_;  // By page number.
  std::span<BackendCounts> counts_ = map_counts(options_);
  std::unique_ptr<Storage> storage_;
  Clock::time_point deadline_;
  Page history_page_{};
};

}  // namespace
}  // namespace tpcb

int main(int argument_count, char** arguments) try {
  tpcb::Options options;
  CLI::App app("Runs TPC-B transactions, prints the commits per second, and checks the tables");
  app.option_defaults()->always_capture_default();
  app.add_option("storage", options.storage)
      ->required()
      ->check(CLI::IsMember({"deferred", "durable", "memory"}));
  app.add_option("path", options.path, "The pool's socket, or the redo log of 'memory'")
      ->required();
  app.add_option("--backends", options.backend_count)->check(CLI::Range(1, 16'000));
  app.add_option("--branches", options.branch_count)->check(CLI::PositiveNumber);
  app.add_option("--accounts-per-branch", options.accounts_per_branch)->check(CLI::PositiveNumber);
  app.add_option(
      "--counts-file", options.counts_path,
      "Keeps the number of commits, so that a later run also checks those of a killed one");
  app.add_option("--seconds", options.duration_seconds);
  CLI11_PARSE(app, argument_count, arguments);
  tpcb::Engine engine(options);
  const double commit_rate = engine.run_backends();
  engine.check_tables();
  std::cout << commit_rate << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
