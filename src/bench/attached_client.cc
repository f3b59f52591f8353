#include "bench/attached_client.h"

#include <pagepool/pagepool.h>
#include <sys/prctl.h>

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

  void run_client(RequestSource source, bool is_idle) {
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
      if (is_idle) {
        wait_until_due(TimePoint::max());
      } else {
        run_requests(source);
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

  void run_requests(RequestSource& source) {
    const bool is_closed_loop = context_.options.is_closed_loop;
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
      const bool is_read = request.operation == Operation::kRead;
      const int error_code =
          is_read ? read_page(request.first_page_number) : write_page(request.first_page_number);
      end_time = get_time();
      if (error_code != 0) {
        report_error(error_code);
      } else if (state_.get_epoch() == epoch_) {
        state_.record_latency(is_read ? LatencyKind::kRead : LatencyKind::kWrite,
                              end_time - request.due_time);
      }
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
    const std::string_view contents(static_cast<const char*>(page), page_.size());
    if (const auto violation = context_.checker.check_read(page_number, ticket, contents)) {
      state_.report_violation(*violation);
    }
    return uses_pin ? pagepool_unpin_page(handle_, page) : 0;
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
  std::uint32_t epoch_;
  pagepool_handle* handle_ = nullptr;
  std::uint32_t volume_id_ = 0;
};

}  // namespace

void run_attached_client(const LoadContext& context, std::uint64_t fork_index, bool is_idle) {
  install_interrupt_handler();
  ::prctl(PR_SET_TIMERSLACK, 1);
  const Partition partition{fork_index, context.options.get_client_count()};
  const std::uint32_t page_count = context.checker.get_data_set().page_count;
  AttachedClient(context).run_client(make_random_source(context.options, page_count, partition),
                                     is_idle);
}

}  // namespace pagepool::bench
