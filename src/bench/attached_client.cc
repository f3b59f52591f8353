#include "bench/attached_client.h"

#include <pagepool/pagepool.h>
#include <sys/prctl.h>

#include <cstring>

#include "bench/interrupt.h"

namespace pagepool::bench {
namespace {

constexpr Duration kMaxSleep = std::chrono::milliseconds(500);

class AttachedClient {
 public:
  explicit AttachedClient(const LoadContext& context)
      : context_(context),
        state_(context.state),
        page_(context.checker.get_data_set().page_size_bytes),
        epoch_(state_.get_epoch()) {}
  AttachedClient(const AttachedClient&) = delete;
  ~AttachedClient() { pagepool_detach(handle_); }

  void run_client(RequestSource source, ChildKind kind) {
    const TimePoint start_time = get_time();
    if (const int error_code = attach_to_pool(); error_code != 0) return report_error(error_code);
    if (epoch_ == 0) {
      if (context_.options.touches_pool) touch_pool();
    } else if (!state_.is_paused() && state_.get_epoch() == epoch_) {
      state_.record_latency(LatencyKind::kAttach, get_time() - start_time);
    }
    state_.add_count(Counter::kReadyProcesses);
    while (check_interrupt()) {
      const std::optional<std::uint32_t> epoch = state_.wait_until_resumed();
      if (!epoch) return;
      epoch_ = *epoch;
      if (kind == ChildKind::kIdle) {
        wait_until_due(TimePoint::max());
      } else if (kind == ChildKind::kPinHolder) {
        const int error_code = hold_pin(source(get_time())->first_page_number);
        if (error_code != 0) report_error(error_code);
      } else {
        const BenchOptions& options = context_.options;
        run_requests(source, kind == ChildKind::kBulk ? options.bulk.is_closed_loop()
                                                      : options.is_closed_loop);
      }
    }
  }

 private:
  int attach_to_pool() {
    const int error_code = pagepool_attach(context_.server.address.path.c_str(), &handle_);
    if (error_code != 0) return error_code;
    // The run itself waits for a restart, so that it can verify the pages before the load resumes.
    pagepool_set_restart_timeout(handle_, 0);
    const std::string volume_name(context_.checker.get_data_set().volume_name.get_text());
    return pagepool_open_volume(handle_, volume_name.c_str(), &volume_id_);
  }

  // Gives the process the page table entries that a long-lived backend accumulates.
  void touch_pool() {
    const std::uint64_t page_count = context_.checker.get_data_set().page_count;
    for (std::uint64_t page_number = 0; page_number < page_count && !state_.is_stopping();
         page_number += kMiB / page_.size()) {
      if (const int error_code = read_page(page_number); error_code != 0) report_error(error_code);
    }
  }

  // Returns the current time, or nothing if the process must stop issuing requests.
  std::optional<TimePoint> wait_until_due(TimePoint due_time) {
    while (state_.is_running(epoch_) && check_interrupt()) {
      const TimePoint now = get_time();
      if (now >= due_time) return now;
      const timespec interval{0, std::min(due_time - now, kMaxSleep).count()};
      ::nanosleep(&interval, nullptr);  // Unlike sleep_for(), it returns at a signal.
    }
    return std::nullopt;
  }

  void run_requests(RequestSource& source, bool is_closed_loop) {
    TimePoint end_time = get_time();
    for (PageRequest request{.due_time = end_time};;) {
      request = *source(request.due_time);
      const auto start_time = wait_until_due(is_closed_loop ? end_time : request.due_time);
      if (!start_time) return;
      if (is_closed_loop) {
        request.due_time = *start_time;
      } else {  // Waiting for the previous reply is the server's delay, not the generator's.
        state_.record_latency(LatencyKind::kSendDelay,
                              *start_time - std::max(request.due_time, end_time));
      }
      const auto [latency_kind, error_code] = run_request(request);
      end_time = get_time();
      if (error_code != 0) {
        report_error(error_code);
      } else if (state_.get_epoch() == epoch_) {
        state_.record_latency(latency_kind, end_time - request.due_time);
      }
    }
  }

  // Returns the error code as the second element.
  std::pair<LatencyKind, int> run_request(const PageRequest& request) {
    if (request.is_bulk) return {LatencyKind::kBulk, run_bulk_request(request)};
    if (request.operation == Operation::kRead) {
      return {LatencyKind::kRead, read_page(request.first_page_number)};
    }
    return {LatencyKind::kWrite, write_page(request.first_page_number)};
  }

  int run_bulk_request(const PageRequest& request) {
    bulk_buffer_.resize(request.page_count * page_.size());
    std::vector<pagepool_page> pages(request.page_count);
    for (std::size_t index = 0; index < pages.size(); ++index) {
      pages[index] = {volume_id_, request.first_page_number + index,
                      &bulk_buffer_[index * page_.size()]};
    }
    return request.operation == Operation::kWrite ? write_pages(pages)
                                                  : read_pages(request.operation, pages);
  }

  int read_pages(Operation operation, std::span<pagepool_page> pages) {
    std::vector<ReadTicket> tickets;
    for (const pagepool_page& page : pages) {
      tickets.push_back(context_.checker.get_record().begin_read(page.page_number));
    }
    const int error_code = operation == Operation::kScan
                               ? pagepool_scan_pages(handle_, volume_id_, pages[0].page_number,
                                                     pages.size(), pages[0].buffer)
                               : pagepool_read_pages(handle_, pages.data(), pages.size());
    for (std::size_t index = 0; error_code == 0 && index < pages.size(); ++index) {
      check_page(pages[index].page_number, tickets[index], pages[index].buffer);
    }
    return error_code;
  }

  int write_pages(std::span<pagepool_page> pages) {
    std::vector<PageLabel> labels;
    for (const pagepool_page& page : pages) {
      labels.push_back(
          context_.checker.begin_write(page.page_number, static_cast<char*>(page.buffer)));
    }
    const int error_code = pagepool_write_pages(handle_, pages.data(), pages.size());
    if (error_code != 0) return error_code;
    for (const PageLabel label : labels) context_.checker.get_record().complete_write(label);
    return 0;
  }

  void check_page(std::uint32_t page_number, const ReadTicket& ticket, const void* page) {
    const std::string_view contents(static_cast<const char*>(page), page_.size());
    if (const auto violation = context_.checker.check_read(page_number, ticket, contents)) {
      state_.report_violation(*violation);
    }
  }

  int read_page(std::uint32_t page_number) {
    const bool uses_pin = context_.options.transport == Transport::kLibraryPin;
    const ReadTicket ticket = context_.checker.get_record().begin_read(page_number);
    const void* page = page_.data();
    const int error_code = uses_pin
                               ? pagepool_pin_page(handle_, volume_id_, page_number, &page)
                               : pagepool_read_page(handle_, volume_id_, page_number, page_.data());
    if (error_code != 0) return error_code;
    check_page(page_number, ticket, page);
    return uses_pin ? pagepool_unpin_page(handle_, page) : 0;
  }

  int hold_pin(std::uint32_t page_number) {
    const ReadTicket ticket = context_.checker.get_record().begin_read(page_number);
    const void* page = nullptr;
    const int error_code = pagepool_pin_page(handle_, volume_id_, page_number, &page);
    if (error_code != 0) return error_code;
    std::memcpy(page_.data(), page, page_.size());
    check_page(page_number, ticket, page_.data());
    wait_until_due(get_time() + context_.options.pin_duration);
    if (std::memcmp(page_.data(), page, page_.size()) != 0) {
      state_.report_violation(
          {ViolationKind::kTorn, fmt::format("page {} changed while it was pinned", page_number)});
    }
    return pagepool_unpin_page(handle_, page);
  }

  int write_page(std::uint32_t page_number) {
    const PageLabel label = context_.checker.begin_write(page_number, page_.data());
    const int error_code = pagepool_write_page(handle_, volume_id_, page_number, page_.data());
    if (error_code == 0) context_.checker.get_record().complete_write(label);
    return error_code;
  }

  void report_error(int error_code) {
    const bool is_disconnected = error_code == PAGEPOOL_UNAVAILABLE ||
                                 error_code == PAGEPOOL_OUTCOME_UNKNOWN || handle_ == nullptr;
    if (!is_disconnected) return state_.report_failure(pagepool_get_last_error());
    const bool was_forked_in_outage = epoch_ > 0 && epoch_ % 2 == 0;
    if (was_forked_in_outage) return;
    state_.report_disconnection(epoch_, context_.options.reconnects, pagepool_get_last_error(), 1);
  }

  const LoadContext& context_;
  RunState& state_;
  std::vector<char> page_;
  std::vector<char> bulk_buffer_;
  std::uint32_t epoch_;
  pagepool_handle* handle_ = nullptr;
  std::uint32_t volume_id_ = 0;
};

}  // namespace

void run_attached_client(const LoadContext& context, std::uint64_t fork_index, ChildKind kind) {
  install_interrupt_handler();
  ::prctl(PR_SET_TIMERSLACK, 1);
  const BenchOptions& options = context.options;
  const std::uint32_t page_count = context.checker.get_data_set().page_count;
  AttachedClient(context).run_client(
      kind == ChildKind::kBulk
          ? make_bulk_source(options, page_count, {fork_index, options.bulk.client_count})
          : make_random_source(options, page_count, {fork_index, options.get_client_count()}),
      kind);
}

}  // namespace pagepool::bench
