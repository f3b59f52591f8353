#include "library/handle.h"
#include "simulation/library_handle.h"
#include "simulation/workload.h"

namespace pagepool::simulation {
namespace {

// Reads and writes the main volume with deferred commits, and sometimes with a call timeout.
class DeferredClient {
 public:
  explicit DeferredClient(Workload& workload) : workload_(workload) {}

  void run_requests() {
    require_success(pagepool_set_commit_mode(handle_, PAGEPOOL_COMMIT_DEFERRED));
    require_success(pagepool_set_call_timeout(handle_, timeout_ms_));
    const double flush_probability = scheduler_.draw_element({0.02, 0.3});
    for (auto count = scheduler_.draw_integer(100); count != 0 && !workload_.is_stopping; --count) {
      std::vector<PageOperation> pages = workload_.draw_pages(3);
      std::erase_if(pages,
                    [](const PageOperation& page) { return page.page_index >= kMainPageCount; });
      if (pages.empty()) continue;
      const std::optional<Lsn> version = read_page(pages.front());
      if (version && scheduler_.draw_boolean(0.3)) {
        pages.front().expected_version = *version;
        write_pages({pages.front()});
      } else if (scheduler_.draw_boolean(0.6)) {
        write_pages(pages);
      }
      if (scheduler_.draw_boolean(flush_probability)) flush_writes();
      if (scheduler_.draw_boolean(0.3)) sleep_for(workload_.draw_think_time());
    }
    library::Handle::release_thread_sessions();
  }

 private:
  [[nodiscard]] bool has_timed_out(TimePoint start_time) const {
    return timeout_ms_ != 0 && get_time() - start_time >= std::chrono::milliseconds(timeout_ms_);
  }

  void require_possible_loss() const {
    SIMULATION_REQUIRE(history_.may_have_lost_writes(flush_outage_count_),
                       "a loss was reported without a fault: {}", pagepool_get_last_error());
  }

  std::optional<Lsn> read_page(const PageOperation& read) {
    const PageKey key = workload_.get_key(read.page_index);
    Page buffer;
    pagepool_page page{key.volume_id, key.page_number, buffer.data()};
    const void* address = nullptr;
    const TimePoint start_time = get_time();
    const bool copies_page = scheduler_.draw_boolean(0.7);
    if (!copies_page) ++scheduler_.counters["pin calls"];
    const int result = copies_page
                           ? pagepool_read_pages(handle_, &page, 1)
                           : pagepool_pin_page_with_version(handle_, key.volume_id, key.page_number,
                                                            &address, &page.version);
    if (result != PAGEPOOL_OK) {
      if (result != PAGEPOOL_TIMEOUT || !has_timed_out(start_time))
        history_.check_error({&read, 1}, convert_result(result).error());
      return std::nullopt;
    }
    if (address != nullptr) {
      copy_shared_bytes(buffer.data(), address, kPageSizeBytes);
      require_success(pagepool_unpin_page(handle_, address));
    }
    if (const auto write_id = history_.finish_deferred_read(read, buffer, page.version))
      dependencies_.push_back(*write_id);
    return page.version;
  }

  void write_pages(const std::vector<PageOperation>& operations) {
    const WriteId write_id = history_.start_write(operations, dependencies_);
    std::vector<Page> buffers(operations.size());
    std::vector<pagepool_page> pages;
    for (const PageOperation& operation : operations) {
      const PageKey key = workload_.get_key(operation.page_index);
      Page& buffer = buffers[pages.size()] = HistoryChecker::make_page(write_id, pages.size());
      pages.push_back({key.volume_id, key.page_number, &buffer, operation.expected_version});
    }
    const auto function = pages.front().version == kAnyVersion ? pagepool_write_pages
                                                               : pagepool_write_pages_if_unchanged;
    const TimePoint start_time = get_time();
    const int result = function(handle_, pages.data(), pages.size());
    if (result == PAGEPOOL_OK) {
      ++scheduler_.counters["deferred writes"];
      history_.order_write(write_id, pages.front().version);
      own_writes_.push_back(write_id);
      dependencies_.push_back(write_id);
    } else if (result == PAGEPOOL_UNAVAILABLE) {
      require_possible_loss();
      history_.reject_write(write_id);
      flush_writes();
    } else if (result == PAGEPOOL_TIMEOUT && has_timed_out(start_time)) {
      history_.reject_write(write_id);
    } else if (result != PAGEPOOL_OUTCOME_UNKNOWN || !has_timed_out(start_time)) {
      history_.fail_write(write_id, convert_result(result).error());
    }
  }

  void flush_writes() {
    const std::uint64_t outage_count = history_.get_outage_count();
    const TimePoint start_time = get_time();
    const int result = pagepool_flush_writes(handle_);
    if (result == PAGEPOOL_TIMEOUT && has_timed_out(start_time)) return;
    if (result == PAGEPOOL_OUTCOME_UNKNOWN) {
      ++scheduler_.counters["failed flushes"];
      require_possible_loss();
    } else {
      require_success(result);
      for (const WriteId write_id : dependencies_) history_.acknowledge_write(write_id);
      // A lost write is usually overwritten before any read could miss it.
      for (const WriteId write_id : own_writes_) {
        SIMULATION_REQUIRE(
            !history_.allows_failover ||
                history_.get_write(write_id).host_indexes.size() >= history_.min_copy_count,
            "P1: write {} was flushed, but fewer than {} members have logged it", write_id,
            history_.min_copy_count);
      }
    }
    own_writes_.clear();
    dependencies_.clear();
    flush_outage_count_ = outage_count;
  }

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  HistoryChecker& history_ = workload_.history;
  std::uint64_t flush_outage_count_ = history_.get_outage_count();
  pagepool_handle* handle_ = attach_handle(kClientSocketPath);
  std::uint32_t timeout_ms_ = scheduler_.draw_element({0U, 0U, 1U, 30U});
  std::vector<WriteId> dependencies_;  // Written or read since the last flush.
  std::vector<WriteId> own_writes_;    // Of those.
};

}  // namespace

void run_deferred_client(Workload& workload) { DeferredClient(workload).run_requests(); }

}  // namespace pagepool::simulation
