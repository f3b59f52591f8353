// Usage: allocation_driver SOCKET_PATH
//
// Repeats each library call on a new handle with memory exhausted from the Nth allocation on, for
// every N. A call must take effect if and only if it reports success, and the handle must work
// afterwards.

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <functional>
#include <new>
#include <pagepool/pagepool.hpp>
#include <thread>

#include "base/check.h"
#include "base/log.h"

namespace pagepool {
namespace {

constexpr int kUnlimitedCount = -1;
thread_local int remaining_allocation_count = kUnlimitedCount;
int refused_allocation_count = 0;

void* allocate_memory(std::size_t size_bytes, std::size_t alignment_bytes) {
  if (remaining_allocation_count == 0) {
    ++refused_allocation_count;
    throw std::bad_alloc();
  }
  if (remaining_allocation_count > 0) --remaining_allocation_count;
  return std::aligned_alloc(alignment_bytes, (size_bytes / alignment_bytes + 1) * alignment_bytes);
}

class Attempt {
 public:
  Attempt(const char* socket_path, int allocation_count)
      : socket_path_(socket_path), handle_(socket_path), allocation_count_(allocation_count) {
    static std::uint64_t last_sequence = 0;
    written_words_.fill(++last_sequence);
  }

  void check_attach() {
    pagepool_handle* handle = nullptr;
    const int result = call_with_limit([&] { return pagepool_attach(socket_path_, &handle); });
    check_effect(result, handle != nullptr);
    pagepool_detach(handle);
  }

  void check_write() {
    check_write_effect(
        call_with_limit([&] { return pagepool_write_pages(handle_.get(), &write_, 1); }));
  }

  void check_asynchronous_write() {
    int descriptor = -1;
    throw_on_error(pagepool_get_poll_descriptor(handle_.get(), &descriptor));
    pagepool_completion completion{};
    const int result = call_with_limit([&] {
      const int submit_result = submit_write();
      return submit_result < 0 ? submit_result
                               : pagepool_poll_completions(handle_.get(), &completion, 1, -1);
    });
    check_write_effect(result < 0 ? result : completion.error_code);
  }

  void check_thread_exit() {
    std::thread([&] {
      throw_on_error(submit_write());
      remaining_allocation_count = allocation_count_;
    }).join();
    check_write_effect(PAGEPOOL_OK);
  }

  void check_miss() {
    const auto scan_page = [&] {
      return pagepool_scan_pages(handle_.get(), volume_id_, kUncachedPageNumber, 1,
                                 read_words_.data());
    };
    if (const int result = call_with_limit(scan_page); result != PAGEPOOL_OK) {
      check_effect(result, /*has_effect=*/false);
      throw_on_error(scan_page());
    }
    PAGEPOOL_CHECK(read_words_[0] >> 32 == kUncachedPageNumber, "word={}", read_words_[0]);
  }

  // The pending miss allocates while the volume operation waits.
  void check_volume_creation() {
    pagepool_page page{volume_id_, kUncachedPageNumber, read_words_.data()};
    throw_on_error(pagepool_submit_request(handle_.get(), PAGEPOOL_SCAN, &page, 1, 0));
    const std::string name = fmt::format("volume{}", allocation_count_);
    std::uint32_t id = 0;
    const int result = call_with_limit(
        [&] { return pagepool_create_volume(handle_.get(), name.c_str(), 1, &id); });
    throw_on_error(pagepool_wait_for_writes(handle_.get()));
    check_effect(result, handle_.find_volume(name).has_value());
  }

 private:
  static constexpr std::uint64_t kUncachedPageNumber = 1;

  int call_with_limit(const std::function<int()>& function) const {
    remaining_allocation_count = allocation_count_;
    const int result = function();
    remaining_allocation_count = kUnlimitedCount;
    return result;
  }

  int submit_write() {
    return pagepool_submit_request(handle_.get(), PAGEPOOL_WRITE, &write_, 1, 0);
  }

  void check_effect(int result, bool has_effect) const {
    PAGEPOOL_CHECK(result == (has_effect ? PAGEPOOL_OK : PAGEPOOL_RESOURCE_EXHAUSTED),
                   "allocation_count={} has_effect={} result={}: {}", allocation_count_, has_effect,
                   result, pagepool_get_last_error());
  }

  void check_write_effect(int result) {
    throw_on_error(pagepool_wait_for_writes(handle_.get()));
    handle_.read_page(volume_id_, write_.page_number, read_words_.data());
    check_effect(result, read_words_ == written_words_);
  }

  const char* socket_path_;
  Handle handle_;
  int allocation_count_;
  std::uint32_t volume_id_ = handle_.find_volume("main").value();
  std::array<std::uint64_t, 1024> written_words_{};
  std::array<std::uint64_t, 1024> read_words_{};
  pagepool_page write_{volume_id_, 0, written_words_.data()};
};

}  // namespace
}  // namespace pagepool

using namespace pagepool;

void* operator new(std::size_t size_bytes) {
  return allocate_memory(size_bytes, alignof(std::max_align_t));
}
void* operator new(std::size_t size_bytes, std::align_val_t alignment) {
  return allocate_memory(size_bytes, static_cast<std::size_t>(alignment));
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size_bytes*/,
                     std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}

int main(int argc, char** argv) {
  set_log_descriptor(STDERR_FILENO);
  PAGEPOOL_CHECK(argc == 2, "usage: allocation_driver SOCKET_PATH");
  for (const auto check_call :
       {&Attempt::check_attach, &Attempt::check_write, &Attempt::check_asynchronous_write,
        &Attempt::check_thread_exit, &Attempt::check_miss, &Attempt::check_volume_creation}) {
    for (int allocation_count = 0, previous_count = -1; previous_count != refused_allocation_count;
         ++allocation_count) {
      previous_count = refused_allocation_count;
      std::invoke(check_call, Attempt(argv[1], allocation_count));
    }
  }
  PAGEPOOL_CHECK(refused_allocation_count != 0, "the library does not use this operator new");
}
