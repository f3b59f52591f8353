// The comparison: pages change in place in shared memory, and a redo log with group commit makes
// that durable. It has no checkpoints and no recovery, which only makes it faster.

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>

#include "engine.h"

namespace tpcb {
namespace {

struct alignas(128) RedoRecord : Transaction {};

constexpr std::uint64_t kRecordsPerBlock = 4096 / sizeof(RedoRecord);
// Each backend has at most one record that is not durable.
constexpr std::uint64_t kRecordCapacity = 1 << 19;

struct RedoLog {
  Latch append_latch;
  alignas(64) std::atomic<std::uint64_t> appended_count;
  alignas(64) std::atomic<std::uint64_t> durable_count;
  std::atomic<std::uint32_t> flush_sequence;  // Odd while a backend writes the log.
};

class MemoryStorage final : public Storage {
 public:
  MemoryStorage(const std::string& log_path, std::uint64_t page_count)
      : pages_(map_shared_array<Page>(page_count)),
        descriptor_(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_DIRECT | O_DSYNC, 0600)) {
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), log_path);
    log_.append_latch.initialize();
    write_records(0, kRecordCapacity);  // Later writes then change no file system metadata.
  }

  void read_page(std::uint64_t page_number, Page& page) override { page = pages_[page_number]; }

  void prepare_page(const Transaction& transaction, int table) override {
    transaction.apply_change(table, pages_[transaction.get_page_number(table)]);
  }

  bool update_pages(const Transaction& transaction) override {
    log_.append_latch.lock([] {});
    own_count_ = log_.appended_count.load() + 1;
    records_[(own_count_ - 1) % kRecordCapacity] = {transaction};
    log_.appended_count.store(own_count_);
    log_.append_latch.unlock();
    return true;
  }

  bool commit_transaction() override {
    for (std::uint32_t sequence = log_.flush_sequence; log_.durable_count < own_count_;
         sequence = log_.flush_sequence) {
      if (sequence % 2 == 1) {
        ::syscall(SYS_futex, &log_.flush_sequence, FUTEX_WAIT, sequence, nullptr);
      } else if (log_.flush_sequence.compare_exchange_strong(sequence, sequence + 1)) {
        const std::uint64_t first = log_.durable_count;
        const std::uint64_t end =
            std::min(log_.appended_count.load(), first - first % kRecordCapacity + kRecordCapacity);
        write_records(first % kRecordCapacity, first % kRecordCapacity + (end - first));
        log_.durable_count = end;
        ++log_.flush_sequence;
        ::syscall(SYS_futex, &log_.flush_sequence, FUTEX_WAKE, INT_MAX);
      }
    }
    return true;
  }

  void wait_for_dead_backend() override { throw std::runtime_error("a backend has died"); }

 private:
  void write_records(std::uint64_t first, std::uint64_t end) {
    first -= first % kRecordsPerBlock;
    end += -end % kRecordsPerBlock;
    const std::span bytes = std::as_bytes(records_.subspan(first, end - first));
    if (::pwrite(descriptor_, bytes.data(), bytes.size(),
                 static_cast<off_t>(first * sizeof(RedoRecord))) != std::ssize(bytes)) {
      throw std::system_error(errno, std::generic_category(), "cannot write the redo log");
    }
  }

  std::span<Page> pages_;
  std::span<RedoRecord> records_ = map_shared_array<RedoRecord>(kRecordCapacity);
  RedoLog& log_ = map_shared_array<RedoLog>(1).front();
  int descriptor_;
  std::uint64_t own_count_ = 0;  // The records up to this backend's last one.
};

}  // namespace

std::unique_ptr<Storage> create_memory_storage(const std::string& log_path,
                                               std::uint64_t page_count) {
  return std::make_unique<MemoryStorage>(log_path, page_count);
}

}  // namespace tpcb
