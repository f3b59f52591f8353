// Prints the pages per second that a group of processes reads or writes with one method. Every read
// method does the same work: it obtains a random page and checks its first and last word.

#include <lmdb.h>
#include <pagepool/pagepool.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <functional>
#include <memory>

#include "base/check.h"
#include "base/log.h"
#include "bench/distributions.h"
#include "bench/options.h"
#include "bench/shared_array.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/shared_memory.h"
#include "supervisor/fork_process.h"

namespace pagepool::bench {
namespace {

constexpr std::size_t kPageSizeBytes = 8 * kKiB;
constexpr std::uint64_t kBatchPageCount = 128;

struct alignas(4096) Page {
  std::array<std::uint64_t, kPageSizeBytes / sizeof(std::uint64_t)> words;
};

struct Progress {
  std::atomic<std::uint64_t> ready_count;
  std::atomic<std::uint64_t> page_count;
  alignas(64) std::atomic<bool> is_measuring;
  std::atomic<bool> is_finished;
};

struct Experiment {
  std::string path;
  std::uint64_t process_count = 0;
  std::uint64_t page_count = 0;
  Duration duration{};
  double zipf_exponent = 0;
  Progress* progress = nullptr;
};

void check_page(const void* page, std::uint64_t page_number) {
  for (const std::size_t offset : {std::size_t{0}, kPageSizeBytes - sizeof(page_number)}) {
    PAGEPOOL_CHECK(std::memcmp(static_cast<const char*>(page) + offset, &page_number,
                               sizeof(page_number)) == 0,
                   "page {} has wrong contents at offset {}", page_number, offset);
  }
}

// Passes all pages to `store_batch`, with the number of each batch's first page.
void generate_pages(const Experiment& experiment,
                    const std::function<void(std::uint64_t, std::span<Page>)>& store_batch) {
  RandomEngine engine(std::random_device{}());
  std::vector<Page> pages(kBatchPageCount);
  for (Page& page : pages) std::ranges::generate(page.words, std::ref(engine));
  for (std::uint64_t number = 0; number < experiment.page_count;) {
    for (Page& page : pages) page.words.front() = page.words.back() = number++;
    store_batch(number - kBatchPageCount, pages);
  }
}

// The loop of one process. Before the measurement, it maps all pages if `prefaults` is set.
template <typename Access>
void access_pages(const Experiment& experiment, bool prefaults, const Access& access_page) {
  constexpr std::uint64_t kPagesPerFault = 64 * kKiB / kPageSizeBytes;
  for (std::uint64_t number = 0; prefaults && number < experiment.page_count;
       number += kPagesPerFault) {
    access_page(number);
  }
  RandomEngine engine(std::random_device{}());
  const ZipfDistribution zipf(experiment.page_count, experiment.zipf_exponent);
  const Permutation page_order(experiment.page_count, ::getppid());
  Progress& progress = *experiment.progress;
  ++progress.ready_count;
  while (!progress.is_measuring) sleep_for(std::chrono::milliseconds(10));
  std::uint64_t page_count = 0;
  for (; !progress.is_finished.load(std::memory_order_relaxed); ++page_count) {
    access_page(experiment.zipf_exponent == 0 ? engine() % experiment.page_count
                                              : page_order.get_element(zipf.draw_rank(engine)));
  }
  progress.page_count += page_count;
}

// Runs `run_process`, which calls access_pages(), in each process and prints the rate.
Status measure_processes(const Experiment& experiment, const std::function<Status()>& run_process) {
  for (std::uint64_t index = 0; index < experiment.process_count; ++index) {
    PAGEPOOL_TRY(fork_process({"access_speed", {}, run_process}, STDERR_FILENO));
  }
  Progress& progress = *experiment.progress;
  while (progress.ready_count < experiment.process_count) {
    PAGEPOOL_CHECK(::waitpid(-1, nullptr, WNOHANG) == 0, "a process failed during its set-up");
    sleep_for(std::chrono::milliseconds(10));
  }
  const TimePoint start_time = get_time();
  progress.is_measuring = true;
  sleep_for(experiment.duration);
  progress.is_finished = true;
  const Duration duration = get_time() - start_time;
  for (int wait_status = 0; ::wait(&wait_status) > 0;) {
    PAGEPOOL_CHECK(wait_status == 0, "a process ended with wait_status={}", wait_status);
  }
  fmt::print("{:.0f}\n", progress.page_count / to_seconds(duration));
  return {};
}

Status measure_memcpy(const Experiment& experiment) {
  constexpr PageBacking kBacking = PageBacking::kTransparentHugePages;
  PAGEPOOL_ASSIGN(const SharedSegment segment,
                  SharedSegment::create(experiment.page_count * kPageSizeBytes, kBacking));
  PAGEPOOL_TRY(populate_memory(segment.get_range(), kBacking));
  generate_pages(experiment, [&](std::uint64_t number, std::span<Page> pages) {
    std::memcpy(&segment.get_range()[number * kPageSizeBytes], pages.data(), pages.size_bytes());
  });
  return measure_processes(experiment, [&]() -> Status {
    PAGEPOOL_ASSIGN(const SharedSegment attachment, SharedSegment::attach(segment.get_id()));
    // Prevents the compiler from replacing the C library's copy with a partial or a slower one.
    const volatile std::size_t size_bytes = kPageSizeBytes;
    Page page;
    access_pages(experiment, /*prefaults=*/true, [&](std::uint64_t number) {
      std::memcpy(&page, &attachment.get_range()[number * kPageSizeBytes], size_bytes);
      check_page(&page, number);
    });
    return {};
  });
}

// `flags` select reads from the kernel's page cache, or durable writes.
Status measure_file(const Experiment& experiment, int flags) {
  PAGEPOOL_ASSIGN(const File output, File::open_path(experiment.path, O_WRONLY | O_CREAT | O_EXCL));
  generate_pages(experiment, [&](std::uint64_t number, std::span<Page> pages) {
    const Status status = output.write_at(number * kPageSizeBytes, std::as_bytes(pages));
    PAGEPOOL_CHECK(status, "{}", status.error().message);
  });
  PAGEPOOL_TRY(output.sync_data());
  return measure_processes(experiment, [&]() -> Status {
    PAGEPOOL_ASSIGN(const File file, File::open_path(experiment.path, flags));
    Page page;
    std::ranges::generate(page.words, RandomEngine(::getpid()));
    const auto bytes = std::as_writable_bytes(std::span(page.words));
    access_pages(experiment, /*prefaults=*/false, [&](std::uint64_t number) {
      const Status status = flags == O_RDONLY ? file.read_at(number * kPageSizeBytes, bytes)
                                              : file.write_at(number * kPageSizeBytes, bytes);
      PAGEPOOL_CHECK(status, "{}", status.error().message);
      if (flags == O_RDONLY) check_page(&page, number);
    });
    return {};
  });
}

void check_lmdb(int return_code) {
  PAGEPOOL_CHECK(return_code == 0, "LMDB: {}", mdb_strerror(return_code));
}

struct LmdbSession {
  LmdbSession(const Experiment& experiment, unsigned flags) {
    check_lmdb(mdb_env_create(&environment));
    check_lmdb(mdb_env_set_mapsize(environment, 2 * experiment.page_count * kPageSizeBytes));
    check_lmdb(mdb_env_set_maxreaders(environment, experiment.process_count + 1));
    check_lmdb(mdb_env_open(environment, experiment.path.c_str(), MDB_NOSUBDIR | flags, 0600));
    check_lmdb(mdb_txn_begin(environment, nullptr, flags & MDB_RDONLY, &transaction));
    check_lmdb(mdb_dbi_open(transaction, nullptr, MDB_INTEGERKEY, &database));
  }
  LmdbSession(const LmdbSession&) = delete;
  ~LmdbSession() { mdb_env_close(environment); }

  MDB_env* environment = nullptr;
  MDB_txn* transaction = nullptr;
  MDB_dbi database = 0;
};

// Each read takes a new snapshot, so that it sees the newest write as a pagepool read does.
Status measure_lmdb(const Experiment& experiment, bool copies) {
  PAGEPOOL_TRY(File::open_path(experiment.path, O_WRONLY | O_CREAT | O_EXCL));
  {
    const LmdbSession session(experiment, MDB_WRITEMAP);
    generate_pages(experiment, [&](std::uint64_t number, std::span<Page> pages) {
      for (Page& page : pages) {
        MDB_val key{sizeof(number), &number};
        MDB_val value{kPageSizeBytes, &page};
        check_lmdb(mdb_put(session.transaction, session.database, &key, &value, MDB_APPEND));
        ++number;
      }
    });
    check_lmdb(mdb_txn_commit(session.transaction));
  }
  return measure_processes(experiment, [&]() -> Status {
    const LmdbSession session(experiment, MDB_RDONLY);
    const auto page = std::make_unique<Page>();
    access_pages(experiment, /*prefaults=*/true, [&](std::uint64_t number) {
      mdb_txn_reset(session.transaction);
      check_lmdb(mdb_txn_renew(session.transaction));
      MDB_val key{sizeof(number), &number};
      MDB_val value{};
      check_lmdb(mdb_get(session.transaction, session.database, &key, &value));
      check_page(copies ? std::memcpy(page.get(), value.mv_data, value.mv_size) : value.mv_data,
                 number);
    });
    return {};
  });
}

void check_library(int error_code) {
  PAGEPOOL_CHECK(error_code == 0, "{}", pagepool_get_last_error());
}

// The server's pool must hold all pages.
Status measure_library(const Experiment& experiment, bool copies) {
  pagepool_handle* handle = nullptr;
  check_library(pagepool_attach(experiment.path.c_str(), &handle));
  pagepool_info info{};
  check_library(pagepool_get_info(handle, &info));
  PAGEPOOL_CHECK(info.page_size_bytes == kPageSizeBytes, "page_size_bytes={}",
                 info.page_size_bytes);
  std::uint32_t volume_id = 0;
  check_library(pagepool_create_volume(handle, "access_speed", experiment.page_count, &volume_id));
  generate_pages(experiment, [&](std::uint64_t number, std::span<Page> pages) {
    std::vector<pagepool_page> batch;
    for (Page& page : pages) batch.push_back({volume_id, number++, &page});
    check_library(pagepool_write_pages(handle, batch.data(), batch.size()));
  });
  PAGEPOOL_ASSIGN(Client client, Client::connect({.address = {.path = experiment.path}}));
  PAGEPOOL_TRY(client.run_command({"POOL.CHECKPOINT"}, std::chrono::minutes(10)));
  pagepool_detach(handle);
  return measure_processes(experiment, [&]() -> Status {
    check_library(pagepool_attach(experiment.path.c_str(), &handle));
    Page buffer;
    access_pages(experiment, /*prefaults=*/true, [&](std::uint64_t number) {
      const void* page = &buffer;
      check_library(copies ? pagepool_read_page(handle, volume_id, number, &buffer)
                           : pagepool_pin_page(handle, volume_id, number, &page));
      check_page(page, number);
      if (!copies) check_library(pagepool_unpin_page(handle, page));
    });
    return {};
  });
}

Status run_experiment(std::span<char*> arguments) {
  if (arguments.size() != 7) {
    return make_error(ErrorCode::kInvalidArgument,
                      "usage: page_access_speed memcpy|pread|dsync|lmdb-copy|lmdb|library|"
                      "library-pin NEW_FILE_OR_SOCKET PROCESS_COUNT SIZE DURATION ZIPF_EXPONENT");
  }
  PAGEPOOL_ASSIGN(const SharedArray<Progress> progress, SharedArray<Progress>::create(1));
  Experiment experiment{.path = arguments[2], .progress = &progress[0]};
  PAGEPOOL_ASSIGN(experiment.process_count, parse_number("PROCESS_COUNT", arguments[3], 1, 10'000));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, parse_size(arguments[4]));
  experiment.page_count = round_up(std::max(size_bytes, kMiB), kHugePageSizeBytes) / kPageSizeBytes;
  PAGEPOOL_ASSIGN(experiment.duration, parse_duration(arguments[5]));
  PAGEPOOL_ASSIGN(experiment.zipf_exponent, parse_number("ZIPF_EXPONENT", arguments[6], 0, 4));
  const std::string_view method = arguments[1];
  if (method == "memcpy") return measure_memcpy(experiment);
  if (method == "pread") return measure_file(experiment, O_RDONLY);
  if (method == "dsync") return measure_file(experiment, O_WRONLY | O_DIRECT | O_DSYNC);
  if (method == "lmdb-copy") return measure_lmdb(experiment, /*copies=*/true);
  if (method == "lmdb") return measure_lmdb(experiment, /*copies=*/false);
  if (method == "library") return measure_library(experiment, /*copies=*/true);
  if (method == "library-pin") return measure_library(experiment, /*copies=*/false);
  return make_error(ErrorCode::kInvalidArgument, "unknown method '{}'", method);
}

}  // namespace
}  // namespace pagepool::bench

int main(int argument_count, char** arguments) {
  pagepool::set_log_descriptor(STDERR_FILENO);
  const auto status = pagepool::bench::run_experiment({arguments, arguments + argument_count});
  if (!status) pagepool::log_error("{}", status.error().message);
  return status ? 0 : 1;
}
