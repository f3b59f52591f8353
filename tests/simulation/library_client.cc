#include "library/handle.h"
#include "platform/socket.h"
#include "simulation/descriptors.h"
#include "simulation/library_handle.h"
#include "simulation/log_failure_observer.h"
#include "simulation/workload.h"

namespace pagepool::simulation {
namespace {

// Calls every page function of the C API on one handle.
class LibraryClient {
 public:
  explicit LibraryClient(Workload& workload) : workload_(workload) {}

  void run_requests() {
    if (scheduler_.draw_boolean(0.3)) {
      require_success(pagepool_get_poll_descriptor(handle_, &poll_descriptor_));
    }
    for (auto count = scheduler_.draw_integer(60); count != 0 && !workload_.is_stopping; --count) {
      start_request();
      check_long_pins();
      collect_completions(scheduler_.draw_integer(kMaxPipelineDepth));
      if (const Duration think_time = workload_.draw_think_time(); think_time != 0s) {
        sleep_for(think_time);
      }
    }
    if (scheduler_.draw_boolean(0.8) || unexplained_refusal_tag_)
      collect_completions(/*max_pending_count=*/0);
    sleep_for(scheduler_.draw_duration(1us, 300ms));  // Idle outside the library.
    check_long_pins();
    if (scheduler_.draw_boolean(0.5)) pagepool_detach(handle_);
    if (scheduler_.draw_boolean(0.2)) scheduler_.kill_process(scheduler_.get_current_process());
    library::Handle::release_thread_sessions();  // The destructor of the library's pthread key.
  }

 private:
  struct Batch {
    [[nodiscard]] bool is_write() const {
      return operation == PAGEPOOL_WRITE || operation == PAGEPOOL_WRITE_IF_UNCHANGED;
    }

    pagepool_operation operation;
    std::vector<PageOperation> operations;
    WriteId write_id = 0;
    std::vector<Page> buffers;
    std::vector<pagepool_page> pages;
    bool follows_lost_write = false;
  };

  struct PinnedCopy {
    const void* address;
    Page bytes;
  };

  Batch start_batch(pagepool_operation operation, std::vector<PageOperation> operations) {
    Batch batch{operation, std::move(operations)};
    batch.buffers.resize(batch.operations.size());
    for (PageOperation& page : batch.operations) {
      if (operation == PAGEPOOL_WRITE_IF_UNCHANGED) page.expected_version = page.minimum_version;
      const PageKey key = workload_.get_key(page.page_index);
      batch.pages.push_back({key.volume_id, key.page_number, &batch.buffers[batch.pages.size()],
                             page.expected_version});
    }
    if (!batch.is_write()) return batch;
    // An outage that may have lost a pending write also fails the writes after it.
    for (const auto& [tag, earlier] : pending_batches_) {
      std::uint64_t& outage_count = batch.operations.front().outage_count;
      if (earlier.is_write())
        outage_count = std::min(outage_count, earlier.operations.front().outage_count);
    }
    batch.write_id = history_.start_write(batch.operations);
    for (std::size_t position = 0; position < batch.buffers.size(); ++position) {
      batch.buffers[position] = HistoryChecker::make_page(batch.write_id, position);
    }
    return batch;
  }

  void finish_batch(const Batch& batch, int result, bool has_versions) {
    if (const Status status = convert_result(result); !status) {
      SIMULATION_REQUIRE(result != PAGEPOOL_OUTCOME_UNKNOWN || history_.allows_io_errors ||
                             history_.allows_failover,
                         "a write has not learned its outcome: {}", status.error().message);
      if (status.error().message == library::kLostWriteText) return check_refused_write(batch);
      return batch.is_write() ? history_.fail_write(batch.write_id, status.error())
                              : history_.check_error(batch.operations, status.error());
    }
    std::vector<Lsn> versions;
    for (std::size_t index = 0; index < batch.pages.size(); ++index) {
      std::optional<Lsn> version;
      if (has_versions) version = versions.emplace_back(batch.pages[index].version);
      if (!batch.is_write())
        history_.finish_read(batch.operations[index], batch.buffers[index], version);
    }
    if (batch.is_write()) history_.acknowledge_write(batch.write_id, versions);
  }

  void start_request() {
    const double fraction = scheduler_.draw_fraction();
    if (fraction < 0.25) return pin_page();
    if (fraction < 0.5) return call_without_versions();
    if (fraction < 0.55) return prefetch_pages();
    if (fraction < 0.57) return wait_for_writes();
    const pagepool_operation operation =
        scheduler_.draw_element({PAGEPOOL_READ, PAGEPOOL_SCAN, PAGEPOOL_WRITE, PAGEPOOL_WRITE,
                                 PAGEPOOL_WRITE, PAGEPOOL_WRITE_IF_UNCHANGED});
    Batch batch = start_batch(operation, workload_.draw_pages(3));
    if (operation == PAGEPOOL_SCAN || scheduler_.draw_boolean(0.6)) {
      const int result = pagepool_submit_request(handle_, operation, batch.pages.data(),
                                                 batch.pages.size(), next_tag_);
      if (result == PAGEPOOL_BUSY && batch.is_write()) return check_refused_write(batch);
      require_success(result);
      pending_batches_.emplace(next_tag_++, std::move(batch));
      return;
    }
    constexpr std::array kFunctions = {pagepool_read_pages, pagepool_write_pages,
                                       pagepool_write_pages_if_unchanged};
    finish_batch(batch, kFunctions.at(operation)(handle_, batch.pages.data(), batch.pages.size()),
                 /*has_versions=*/true);
  }

  void call_without_versions() {
    const pagepool_operation operation =
        scheduler_.draw_element({PAGEPOOL_READ, PAGEPOOL_READ, PAGEPOOL_WRITE, PAGEPOOL_SCAN});
    const Batch batch = start_batch(
        operation, workload_.draw_consecutive_pages(operation == PAGEPOOL_SCAN ? 4 : 1));
    const auto [volume_id, page_number, buffer, version] = batch.pages.front();
    int result = 0;
    if (operation == PAGEPOOL_READ) {
      result = pagepool_read_page(handle_, volume_id, page_number, buffer);
    } else if (operation == PAGEPOOL_WRITE) {
      result = pagepool_write_page(handle_, volume_id, page_number, buffer);
    } else {
      result = pagepool_scan_pages(handle_, volume_id, page_number, batch.pages.size(), buffer);
    }
    finish_batch(batch, result, /*has_versions=*/false);
  }

  void prefetch_pages() {
    const std::vector<PageOperation> pages = workload_.draw_consecutive_pages(3);
    const PageKey key = workload_.get_key(pages.front().page_index);
    const Status status = convert_result(
        pagepool_prefetch_pages(handle_, key.volume_id, key.page_number, pages.size()));
    if (!status) history_.check_error(pages, status.error());
  }

  // A write of this handle that is not logged when the fence returns must never take effect.
  void wait_for_writes() {
    const LogFailureObserver observer(workload_);
    const int result = pagepool_wait_for_writes(handle_);
    if (result == PAGEPOOL_IO_ERROR && history_.allows_io_errors && observer.has_log_failed())
      return;
    require_success(result);
    for (const auto& [tag, batch] : pending_batches_) {
      if (batch.is_write()) history_.fence_write(batch.write_id);
    }
  }

  void pin_page() {
    const PageOperation read = workload_.draw_pages(1).front();
    const PageKey key = workload_.get_key(read.page_index);
    const void* address = nullptr;
    ++scheduler_.counters["pin calls"];
    const Status status =
        convert_result(pagepool_pin_page(handle_, key.volume_id, key.page_number, &address));
    if (!status) return history_.check_error({&read, 1}, status.error());
    PinnedCopy pin{address};
    copy_shared_bytes(pin.bytes.data(), address, kPageSizeBytes);
    history_.finish_read(read, pin.bytes);
    if (long_pins_.size() < max_long_pin_count_) return long_pins_.push_back(pin);
    sleep_for(scheduler_.draw_duration(1us, scheduler_.draw_boolean(0.02) ? Duration(5s) : 5ms));
    check_pin(pin, /*unpins=*/true);
  }

  // Returns `unpins`.
  bool check_pin(const PinnedCopy& pin, bool unpins) {
    Page bytes;
    copy_shared_bytes(bytes.data(), pin.address, kPageSizeBytes);
    SIMULATION_REQUIRE(bytes == pin.bytes, "P3: a pinned page changed");
    if (unpins) require_success(pagepool_unpin_page(handle_, pin.address));
    return unpins;
  }

  void check_long_pins() {
    std::erase_if(long_pins_, [this](const PinnedCopy& pin) {
      return check_pin(pin, /*unpins=*/scheduler_.draw_boolean(0.04));
    });
  }

  // Unless an earlier write has been returned as lost, one of the pending ones must be.
  void check_refused_write(const Batch& batch) {
    history_.reject_write(batch.write_id);
    if (!batch.follows_lost_write && !unexplained_refusal_tag_)
      unexplained_refusal_tag_ = next_tag_;
    check_refusal_is_explicable();
  }

  void check_refusal_is_explicable() const {
    SIMULATION_REQUIRE(
        !unexplained_refusal_tag_ || (!pending_batches_.empty() &&
                                      pending_batches_.begin()->first < *unexplained_refusal_tag_),
        "a write was refused, although no earlier one was lost");
  }

  void check_write_order(const pagepool_completion& completion, const Batch& batch) {
    if (!batch.is_write()) return;
    SIMULATION_REQUIRE(completion.error_code != PAGEPOOL_OK || !batch.follows_lost_write,
                       "write {} has survived a lost earlier one", batch.write_id);
    if (!is_write_loss(static_cast<ErrorCode>(-completion.error_code))) return;
    SIMULATION_REQUIRE(batch.follows_lost_write ||
                           std::string_view(pagepool_get_last_error()) != library::kLostWriteText,
                       "write {} was refused, although no earlier one was lost", batch.write_id);
    if (completion.tag < unexplained_refusal_tag_) unexplained_refusal_tag_.reset();
    for (auto& [tag, pending] : pending_batches_)
      pending.follows_lost_write |= tag > completion.tag;
  }

  void collect_completions(std::size_t max_pending_count) {
    while (pending_batches_.size() > max_pending_count) {
      const bool has_descriptor = poll_descriptor_ >= 0;
      if (has_descriptor)
        std::ignore = wait_for_descriptor(poll_descriptor_, POLLIN, TimePoint::max());
      // The last error describes only one completion.
      pagepool_completion completion{};
      if (require_success(pagepool_poll_completions(handle_, &completion, /*capacity=*/1,
                                                    /*timeout_us=*/has_descriptor ? 0 : -1)) == 0) {
        SIMULATION_REQUIRE(has_descriptor, "a request has no completion");
        continue;
      }
      const auto entry = pending_batches_.extract(completion.tag);
      SIMULATION_REQUIRE(entry, "request {} completed twice", completion.tag);
      check_write_order(completion, entry.mapped());
      check_refusal_is_explicable();
      finish_batch(entry.mapped(), completion.error_code, /*has_versions=*/true);
    }
  }

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  HistoryChecker& history_ = workload_.history;
  pagepool_handle* handle_ = attach_handle(kClientSocketPath);
  int poll_descriptor_ = -1;
  std::map<std::uint64_t, Batch> pending_batches_;  // By tag.
  std::uint64_t next_tag_ = 0;
  std::optional<std::uint64_t> unexplained_refusal_tag_;  // A write with a lower tag must be lost.
  std::vector<PinnedCopy> long_pins_;  // Held across other calls, and so across resizes.
  std::size_t max_long_pin_count_ = scheduler_.draw_element({0U, 1U, 4U});
};

}  // namespace

void run_attached_process(Workload& workload) {
  Scheduler& scheduler = get_scheduler();
  Process& process = scheduler.get_current_process();
  // The library polls to notice the server's death. That would also hide a lost wake-up.
  process.ignores_timeout = [&history = workload.history,
                             outage_count = workload.history.get_outage_count()](Duration timeout) {
    return timeout == library::kLivenessCheckInterval && !history.is_in_outage() &&
           history.get_outage_count() == outage_count;
  };
  const auto run_thread = [&workload] {
    if (get_scheduler().draw_boolean(0.3)) return run_deferred_client(workload);
    LibraryClient(workload).run_requests();
  };
  if (scheduler.draw_boolean(0.5)) scheduler.start_thread(process, run_thread);
  run_thread();
}

void verify_all_pages(Workload& workload) {
  pagepool_handle* handle = attach_handle(kServerSocketPath);
  workload.history.start_read_back();
  for (PageIndex page_index = 0; page_index < kTotalPageCount;) {
    const PageOperation read = workload.history.start_operation(page_index);
    const PageKey key = workload.get_key(page_index);
    Page buffer;
    pagepool_page page{key.volume_id, key.page_number, buffer.data()};
    if (const Status status = convert_result(pagepool_read_pages(handle, &page, 1))) {
      workload.history.finish_read(read, buffer, page.version);
    } else {
      workload.history.check_error({&read, 1}, status.error());
      if (status.error().code == ErrorCode::kIo) continue;
    }
    ++page_index;
  }
  pagepool_detach(handle);
  workload.history.finish_read_back();
}

}  // namespace pagepool::simulation
