// The latency that allocating and freeing shared memory costs any program on this host. It uses no
// pagepool code. Processes wake at random times and copy one page each, while a thread allocates
// and then frees a segment that none of them maps. See docs/benchmarking.md.

#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <functional>
#include <future>
#include <numeric>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr double kGiB = 1 << 30;
constexpr std::size_t kPageBytes = 8192;
constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kPunchBytes = 64 << 20;
constexpr double kBucketsPerDoubling = 16;
constexpr Seconds kWindowTail(3);  // As in target T1.

// Bucket n counts the latencies below 2^(n / kBucketsPerDoubling) ns.
using Histogram = std::array<std::atomic<std::uint32_t>, 640>;

void require_success(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  std::perror(operation);
  ::_exit(1);
}

std::span<char> create_segment(double size_gib) {
  const std::size_t size_bytes =
      std::lround(std::ceil(size_gib * kGiB / kPunchBytes)) * kPunchBytes;
  std::size_t reserved_bytes = size_bytes + kHugePageBytes;
  void* address = ::mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require_success(address != MAP_FAILED, "mmap");
  std::align(kHugePageBytes, size_bytes, address, reserved_bytes);
  const int id = ::shmget(IPC_PRIVATE, size_bytes, 0600 | SHM_NORESERVE);
  require_success(id >= 0, "shmget");
  const bool is_attached = ::shmat(id, address, SHM_REMAP) == address;
  ::shmctl(id, IPC_RMID, nullptr);
  require_success(is_attached, "shmat");
  return {static_cast<char*>(address), size_bytes};
}

// Under shmem_enabled=never, only a collapse gives a huge page, and it needs one small page.
void allocate_huge_page(char* address) {
  require_success(::madvise(address, 1, MADV_POPULATE_WRITE) == 0, "MADV_POPULATE_WRITE");
  while (::madvise(address, kHugePageBytes, MADV_COLLAPSE) != 0)
    require_success(errno == EAGAIN, "MADV_COLLAPSE");
}

void punch_hole(char* address) {
  require_success(::madvise(address, kPunchBytes, MADV_REMOVE) == 0, "MADV_REMOVE");
}

void visit_at_rate(std::span<char> range, std::size_t step_bytes, double gib_per_second,
                   void (*visit_address)(char*)) {
  const auto start_time = Clock::now();
  for (std::size_t offset = 0; offset < range.size(); offset += step_bytes) {
    std::this_thread::sleep_until(start_time + Seconds(offset / kGiB / gib_per_second));
    visit_address(&range[offset]);
  }
}

[[noreturn]] void run_client(std::span<const char> pool, double request_rate,
                             Histogram& histogram) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_TIMERSLACK, 1);
  std::mt19937_64 random(::getpid());
  std::exponential_distribution<double> interval_seconds(request_rate);
  std::array<char, kPageBytes> page{};
  for (auto due_time = Clock::now() + Seconds(0);; due_time += Seconds(interval_seconds(random))) {
    std::this_thread::sleep_until(due_time);
    std::memcpy(page.data(), &pool[random() % (pool.size() / kPageBytes) * kPageBytes], kPageBytes);
    asm volatile("" : : "r"(page.data()) : "memory");  // Keeps the copy.
    const double latency_ns = std::max(Seconds(Clock::now() - due_time).count() * 1e9, 1.0);
    ++histogram.at(static_cast<std::size_t>(std::log2(latency_ns) * kBucketsPerDoubling) + 1);
  }
}

double take_p999_ms(Histogram& histogram) {
  std::vector<double> totals;
  for (auto& count : histogram) totals.push_back(count.exchange(0));
  std::partial_sum(totals.begin(), totals.end(), totals.begin());
  const auto bucket = std::ranges::lower_bound(totals, 0.999 * totals.back()) - totals.begin();
  return std::exp2(bucket / kBucketsPerDoubling) / 1e6;
}

// Prints the p99.9 of the median and the worst second. Returns the duration of `run_work`.
Seconds measure_window(const char* name, Histogram& histogram,
                       const std::function<void()>& run_work) {
  take_p999_ms(histogram);
  auto work = std::async(std::launch::async, [&] {
    const auto start_time = Clock::now();
    run_work();
    const Seconds duration = Clock::now() - start_time;
    std::this_thread::sleep_for(kWindowTail);
    return duration;
  });
  std::vector<double> p999_ms;
  while (work.wait_for(Seconds(1)) != std::future_status::ready)
    p999_ms.push_back(take_p999_ms(histogram));
  std::ranges::sort(p999_ms);
  const Seconds duration = work.get();
  std::printf("  %s %.1f s: %.2f, %.2f", name, duration.count(), p999_ms[p999_ms.size() / 2],
              p999_ms.back());
  return duration;
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::vector<double> values;
  for (const char* text : std::span(arguments, argument_count).subspan(1))
    values.push_back(std::strtod(text, nullptr));
  if (values.size() < 5 ||
      !std::ranges::all_of(values, [](double value) { return value > 0 && value < 1e9; })) {
    std::fputs(
        "usage: resize_floor PROCESS_COUNT REQUESTS_PER_SECOND POOL_GIB ADDED_GIB "
        "GIB_PER_SECOND...\n",
        stderr);
    return 2;
  }
  void* address =
      ::mmap(nullptr, sizeof(Histogram), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require_success(address != MAP_FAILED, "mmap");
  Histogram& histogram = *new (address) Histogram{};
  const std::span<char> pool = create_segment(values[2]);
  visit_at_rate(pool, kHugePageBytes, INFINITY, allocate_huge_page);
  for (int index = 0; index < values[0]; ++index) {
    const pid_t pid = ::fork();
    require_success(pid >= 0, "fork");
    if (pid == 0) run_client(pool, values[1] / values[0], histogram);
  }
  std::this_thread::sleep_for(kWindowTail);

  std::puts("p99.9 of the median and the worst second, in ms");
  const std::span<char> added = create_segment(values[3]);
  for (const double rate : std::span(values).subspan(4)) {
    std::printf("%g GiB/s:", rate);
    const Seconds duration = measure_window(
        "grow", histogram, [&] { visit_at_rate(added, kHugePageBytes, rate, allocate_huge_page); });
    measure_window("shrink", histogram,
                   [&] { visit_at_rate(added, kPunchBytes, rate, punch_hole); });
    measure_window("control", histogram, [&] { std::this_thread::sleep_for(duration); });
    std::puts("");
  }
}
