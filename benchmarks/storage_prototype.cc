// Issues the background I/O of one storage design, from real bookkeeping of every page, while
// another program issues the misses and the log writes. See journal/decisions/sorted-runs.md.
//
// Usage: storage_prototype DATA_FILE SPARE_FILE cleaner|sweep|sweep-unpaced SECONDS

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <numeric>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::int64_t kPageBytes = 8192;
constexpr std::int64_t kPagesPerGib = 131072;
constexpr std::int64_t kDataPageCount = 44 * kPagesPerGib;
constexpr std::int64_t kSparePageCount = 20 * kPagesPerGib;
constexpr std::int64_t kSegmentPageCount = 128;
constexpr double kWriteRate = 40000;

struct Operation {
  bool is_write;
  std::int64_t first_page;  // The spare file follows the data file.
  std::int64_t page_count;
  double due_seconds;
};

std::vector<Operation> operations;
double now_seconds = 0;
std::mt19937_64 generator(std::random_device{}());

void add_operation(bool is_write, std::int64_t first_page, std::int64_t page_count) {
  if (now_seconds >= 0) operations.push_back({is_write, first_page, page_count, now_seconds});
}

// Design A: client writes fill segments, and a cleaner copies the live pages of old ones.
class Cleaner {
 public:
  Cleaner() {
    for (std::int64_t segment = kSegmentCount; segment-- != 0;) free_segments_.push_back(segment);
    for (std::int64_t page = 0; page < kDataPageCount; ++page) append_page(page, cold_slot_);
  }

  void write_page(std::int64_t page) {
    remove_page(page);
    append_page(page, client_slot_);  // The other program issues this write.
    while (free_segments_.size() < 8) clean_segment();
  }

 private:
  static constexpr std::int64_t kSlotCount = kDataPageCount + kSparePageCount;
  static constexpr std::int64_t kSegmentCount = kSlotCount / kSegmentPageCount;

  void remove_page(std::int64_t page) {
    owners_[slots_[page]] = -1;
    --live_counts_[slots_[page] / kSegmentPageCount];
  }

  void append_page(std::int64_t page, std::int64_t& slot) {
    if (slot % kSegmentPageCount == 0) {
      slot = free_segments_.back() * kSegmentPageCount;
      free_segments_.pop_back();
    }
    owners_[slot] = page;
    slots_[page] = slot;
    ++live_counts_[slot / kSegmentPageCount];
    if (++slot % kSegmentPageCount != 0) return;
    fill_seconds_[slot / kSegmentPageCount - 1] = now_seconds;
    if (&slot == &cold_slot_) add_operation(true, slot - kSegmentPageCount, kSegmentPageCount);
  }

  void clean_segment() {
    std::int64_t victim = 0;
    double best_score = -1;
    for (int sample = 0; sample < 512; ++sample) {
      const auto segment = static_cast<std::int64_t>(generator() % kSegmentCount);
      const double ratio = (kSegmentPageCount + 1.0) / (live_counts_[segment] + 1.0) - 1;
      const double score = ratio * ratio * (now_seconds - fill_seconds_[segment]);
      if (score > best_score) std::tie(best_score, victim) = std::pair(score, segment);
    }
    add_operation(false, victim * kSegmentPageCount, kSegmentPageCount);
    for (std::int64_t index = 0; index < kSegmentPageCount; ++index) {
      const std::int64_t page = owners_[victim * kSegmentPageCount + index];
      if (page < 0) continue;
      remove_page(page);
      append_page(page, cold_slot_);
    }
    fill_seconds_[victim] = NAN;
    free_segments_.push_back(victim);
  }

  std::vector<std::int64_t> owners_ = std::vector<std::int64_t>(kSlotCount, -1);
  std::vector<std::int64_t> slots_ = std::vector<std::int64_t>(kDataPageCount);
  std::vector<int> live_counts_ = std::vector<int>(kSegmentCount);
  std::vector<double> fill_seconds_ = std::vector<double>(kSegmentCount, NAN);
  std::vector<std::int64_t> free_segments_;
  std::int64_t client_slot_ = 0;
  std::int64_t cold_slot_ = 0;
};

// Design B: pages that survive a part of the log go to sorted runs, which a sweep merges.
class Sweep {
 public:
  void write_page(std::int64_t page) {
    log_.push_back(page);
    ++log_counts_[page];
    if (log_.size() < kLogDistance) return;
    if (++write_count_ % kSegmentPageCount == 0) add_spare_operation(false, kSegmentPageCount);
    if (--log_counts_[log_.front()] == 0) survivors_.push_back(log_.front());
    log_.pop_front();
    if (survivors_.size() == kRunPageCount) write_run();
  }

 private:
  static constexpr std::size_t kLogDistance = 4 * kPagesPerGib * 3 / 10;
  static constexpr std::int64_t kRunPageCount = 160 * kSegmentPageCount;
  static constexpr std::int64_t kBatchPageCount = 128 * kSegmentPageCount;

  static void add_spare_operation(bool is_write, std::int64_t page_count) {
    const auto segment = static_cast<std::int64_t>(generator() % (kSparePageCount / 128));
    add_operation(is_write, kDataPageCount + segment * kSegmentPageCount, page_count);
  }

  void write_run() {
    // A run holds the positions at which the sweep reaches its pages.
    for (std::int64_t& page : survivors_) {
      page = position_ + (page - position_ % kDataPageCount + kDataPageCount) % kDataPageCount;
    }
    std::sort(survivors_.rbegin(), survivors_.rend());
    runs_.push_back(std::move(survivors_));
    survivors_.clear();
    for (int index = 0; index < kRunPageCount / kSegmentPageCount; ++index) {
      add_spare_operation(true, kSegmentPageCount);
    }
    for (used_count_ += kRunPageCount; used_count_ > kSparePageCount;) merge_batch();
  }

  void merge_batch() {
    const std::int64_t end_position = position_ + kBatchPageCount;
    for (std::vector<std::int64_t>& run : runs_) {
      std::int64_t page_count = 0;
      for (; !run.empty() && run.back() < end_position; run.pop_back()) ++page_count;
      for (used_count_ -= page_count; page_count > 0; page_count -= kSegmentPageCount) {
        add_spare_operation(false, std::min(page_count, kSegmentPageCount));
      }
    }
    while (runs_.front().empty()) runs_.pop_front();
    for (; position_ < end_position; position_ += kSegmentPageCount) {
      add_operation(false, position_ % kDataPageCount, kSegmentPageCount);
      add_operation(true, position_ % kDataPageCount, kSegmentPageCount);
    }
  }

  std::deque<std::int64_t> log_;
  std::vector<int> log_counts_ = std::vector<int>(kDataPageCount);
  std::vector<std::int64_t> survivors_;
  std::deque<std::vector<std::int64_t>> runs_;
  std::int64_t write_count_ = 0;
  std::int64_t used_count_ = 0;
  std::int64_t position_ = 0;
};

// The half hour before second 0 brings the design to its steady state, without I/O.
template <typename Design>
void plan_operations(double seconds) {
  now_seconds = -1800;
  Design design;
  std::vector<std::int64_t> pages(kDataPageCount);
  std::iota(pages.begin(), pages.end(), 0);
  std::shuffle(pages.begin(), pages.end(), generator);
  std::uniform_real_distribution<> uniform(std::pow(0.5, 0.01),
                                           std::pow(kDataPageCount + 0.4, 0.01));
  while ((now_seconds += 1 / kWriteRate) < seconds) {
    design.write_page(pages[static_cast<std::size_t>(std::pow(uniform(generator), 100) - 0.5)]);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const int data_file = ::open(arguments[1], O_RDWR | O_DIRECT);
  const int spare_file = ::open(arguments[2], O_RDWR | O_DIRECT);
  const std::string design = arguments[3];
  const double seconds = std::stod(arguments[4]);
  design == "cleaner" ? plan_operations<Cleaner>(seconds) : plan_operations<Sweep>(seconds);
  std::puts("planned");
  std::fflush(stdout);

  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::int64_t> written_count = 0;
  std::atomic<std::int64_t> read_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  const auto run_operations = [&] {
    constexpr std::size_t kBufferBytes = 2 << 20;
    auto* buffer = static_cast<std::uint64_t*>(std::aligned_alloc(kBufferBytes, kBufferBytes));
    ::madvise(buffer, kBufferBytes, MADV_HUGEPAGE);
    std::generate_n(buffer, kBufferBytes / 8, std::mt19937_64(1));
    for (std::size_t index = 0; (index = next_index++) < operations.size();) {
      auto [is_write, page, page_count, due_seconds] = operations[index];
      if (design != "sweep-unpaced") due_seconds = seconds * index / operations.size();
      std::this_thread::sleep_until(start_time + std::chrono::duration<double>(due_seconds));
      const int file = page < kDataPageCount ? data_file : spare_file;
      const std::int64_t offset = page % kDataPageCount * kPageBytes;
      if ((is_write ? ::pwrite(file, buffer, page_count * kPageBytes, offset)
                    : ::pread(file, buffer, page_count * kPageBytes, offset)) <= 0) {
        std::abort();
      }
      (is_write ? written_count : read_count) += page_count;
    }
  };
  std::thread second_thread(run_operations);
  run_operations();
  second_thread.join();
  const double elapsed =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  std::printf("%s: %.0f s, %.0f operations/s, %.0f MB/s written, %.0f MB/s read\n", design.c_str(),
              elapsed, operations.size() / elapsed, written_count * kPageBytes / 1e6 / elapsed,
              read_count * kPageBytes / 1e6 / elapsed);
}
