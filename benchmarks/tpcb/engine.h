// The tables of TPC-B, with rows of 100 bytes, and the two ways to store them.
#pragma once

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <system_error>

namespace tpcb {

inline constexpr std::uint32_t kRowsPerPage = 80;

struct Row {
  std::int64_t balance;
  std::uint64_t update_count;
};

struct Page {
  std::array<Row, kRowsPerPage> rows;
  std::array<std::byte, 8192 - kRowsPerPage * sizeof(Row)> filler;
};

// A transaction changes one row of each table. A backend appends its history to a page of its own,
// whose rows it reuses.
enum Table : std::uint8_t { kHistory, kAccounts, kTellers, kBranches, kTableCount };

struct Transaction {
  [[nodiscard]] std::uint64_t get_page_number(int table) const {
    return row_numbers[table] / kRowsPerPage;
  }
  void apply_change(int table, Page& page) const {
    Row& row = page.rows[row_numbers[table] % kRowsPerPage];
    row.balance += amount;
    ++row.update_count;
  }

  std::array<std::uint64_t, kTableCount> row_numbers;
  std::int64_t amount;
};

// Returns memory that the children of fork() share: zeros, or the file of `descriptor`.
template <typename T>
std::span<T> map_shared_array(std::size_t count, int descriptor = -1) {
  void* memory =
      ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
             MAP_SHARED | MAP_POPULATE | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return {static_cast<T*>(memory), count};
}

// A robust mutex in shared memory that spins briefly before it sleeps.
class alignas(64) Latch {
 public:
  void initialize() {
    pthread_mutexattr_t attributes;
    ::pthread_mutexattr_init(&attributes);
    ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    ::pthread_mutex_init(&mutex_, &attributes);
    ::pthread_mutexattr_destroy(&attributes);
  }

  // Calls `recover()` if the previous holder has died.
  template <typename Function>
  void lock(Function recover) {
    int result = ::pthread_mutex_trylock(&mutex_);
    for (int attempt = 0; attempt < 100 && result == EBUSY; ++attempt) {
      __builtin_ia32_pause();
      result = ::pthread_mutex_trylock(&mutex_);
    }
    if (result == EBUSY) result = ::pthread_mutex_lock(&mutex_);
    if (result != EOWNERDEAD) return;
    recover();
    ::pthread_mutex_consistent(&mutex_);
  }
  void unlock() { ::pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_;
};

// The parent creates it, and the backends inherit it.
class Storage {
 public:
  virtual ~Storage() = default;
  virtual void read_page(std::uint64_t page_number, Page& page) = 0;
  // Each of the transaction's pages is prepared once it is latched, and then all are updated.
  virtual void prepare_page(const Transaction& transaction, int table) = 0;
  // These return false if a crash has aborted the transaction or left its outcome unknown.
  virtual bool update_pages(const Transaction& transaction) = 0;
  virtual bool commit_transaction() = 0;  // Without the latches.
  virtual void wait_for_dead_backend() = 0;
};

std::unique_ptr<Storage> create_pool_storage(const std::string& socket_path,
                                             std::uint64_t page_count, bool defers_commits);
std::unique_ptr<Storage> create_memory_storage(const std::string& log_path,
                                               std::uint64_t page_count);

}  // namespace tpcb
