#include <algorithm>
#include <array>

#include "access/page_reader.h"
#include "access/page_writer.h"
#include "platform/wait.h"
#include "simulation/scheduler.h"
#include "simulation/workload.h"

namespace pagepool::simulation {
namespace {

using Page = std::array<std::byte, kPageSizeBytes>;

constexpr std::size_t kMaxPipelineDepth = 3;
constexpr std::size_t kMaxPagesPerWrite = 3;
constexpr std::uint32_t kHotPageCount = 4;

class PageClient {
 public:
  PageClient(Workload& workload, const Instance& instance, Participant& participant,
             Connection& connection)
      : workload_(workload),
        participant_(participant),
        connection_(connection),
        channel_(instance.shared.channels[connection.channel_index]),
        waker_(instance.shared, instance.service_descriptors),
        reader_(participant, instance.files),
        writer_(participant, waker_),
        is_attached_(participant.get_slot().role.load() == Role::kAttached),
        remaining_request_count_(is_attached_ ? scheduler_.draw_integer(60) : UINT64_MAX) {}

  void run() {
    channel_.owner_slot_index.store(participant_.get_slot_index());
    while (!is_attached_ || can_start_request() || count_requests() != 0) {
      WaitTicket ticket(participant_.get_slot().waiter);
      start_requests();
      participant_.begin_step();
      Duration timeout = advance_writes();
      advance_reads();
      participant_.end_step();
      reader_.submit_reads();
      release_pin();
      if (can_start_request()) timeout = std::min(timeout, next_request_time_ - get_time());
      if (!participant_.has_unmap_work() &&
          (!is_attached_ || can_start_request() || count_requests() != 0)) {
        wait_for_event(ticket, std::min(timeout, reader_.get_sleep_limit()));
      }
    }
  }

 private:
  [[nodiscard]] std::size_t count_requests() const {
    return connection_.reads.size() + connection_.writes.size();
  }
  [[nodiscard]] bool can_start_request() const {
    return !workload_.is_stopping && remaining_request_count_ != 0 &&
           count_requests() < kMaxPipelineDepth;
  }

  HistoryChecker::PageOperation start_operation() {
    const std::uint32_t page_count = scheduler_.draw_boolean(0.4) ? kHotPageCount : kTotalPageCount;
    return workload_.history.start_operation(scheduler_.draw_integer(page_count));
  }

  void start_requests() {
    while (can_start_request() && get_time() >= next_request_time_) {
      --remaining_request_count_;
      if (scheduler_.draw_boolean(0.5)) {
        next_request_time_ = get_time() + scheduler_.draw_duration(1us, workload_.max_think_time);
      }
      if (scheduler_.draw_boolean(0.65)) {
        connection_.reads.push_back(start_operation());
        has_new_reads_ = true;
        continue;
      }
      std::vector<HistoryChecker::PageOperation> pages(1 +
                                                       scheduler_.draw_integer(kMaxPagesPerWrite));
      for (HistoryChecker::PageOperation& page : pages) {
        page = start_operation();
        if (scheduler_.draw_boolean(0.2)) page.expected_version = page.minimum_version;
      }
      connection_.writes.push_back(workload_.history.start_write(std::move(pages)));
    }
  }

  Duration advance_writes() {
    while (connection_.consumed_count < channel_.completed_count.load()) {
      const WriteRequest& request = channel_.get_write(connection_.consumed_count++);
      SIMULATION_REQUIRE(request.tag == connection_.writes.at(0), "writes completed out of order");
      workload_.history.finish_write(request.tag, request.result);
      connection_.writes.pop_front();
    }
    while (true) {
      const std::uint64_t submitted_count =
          channel_.submitted_count.load() - connection_.consumed_count;
      if (submitted_count == connection_.writes.size()) return Duration::max();
      if (!submit_write(connection_.writes[submitted_count])) return kFrameRetryInterval;
    }
  }

  bool submit_write(WriteId write_id) {
    std::array<Page, kMaxPagesPerWrite> contents;
    std::vector<PageWrite> pages;
    const HistoryChecker::Write write = workload_.history.get_write(write_id);
    for (const HistoryChecker::PageOperation& page : write.pages) {
      HistoryChecker::fill_page(write_id, pages.size(), contents[pages.size()]);
      pages.push_back({workload_.get_key(page.page_index), contents[pages.size()].data(),
                       page.expected_version});
    }
    return writer_.submit_write(connection_.channel_index, connection_.consumed_count, pages,
                                write_id) == SubmitStatus::kSubmitted;
  }

  void advance_reads() {
    const bool has_completions = reader_.process_completions();
    if (!std::exchange(has_new_reads_, false) && !has_completions) return;
    if (!workload_.is_stopping && scheduler_.draw_boolean(0.1)) {
      reader_.prefetch_page(workload_.get_key(start_operation().page_index), draw_read_mode());
    }
    for (auto read = connection_.reads.begin(); read != connection_.reads.end();) {
      read = try_read(*read) ? connection_.reads.erase(read) : read + 1;
    }
  }

  ReadMode draw_read_mode() {
    return scheduler_.draw_boolean(0.2) ? ReadMode::kScan : ReadMode::kCached;
  }

  bool try_read(const HistoryChecker::PageOperation& read) {
    const PageKey key = workload_.get_key(read.page_index);
    Page page;
    ReadResult result;
    if (is_attached_ && pinned_page_ == nullptr && scheduler_.draw_boolean(0.4)) {
      const std::byte* address = nullptr;
      result = reader_.pin_page(key, address);
      if (result.code == ErrorCode::kOk) {
        copy_shared_bytes(page.data(), address, page.size());
        pinned_page_ = address;
        pinned_contents_ = page;
      }
    } else {
      result = reader_.read_page(key, page.data(), draw_read_mode());
    }
    if (!result.is_pending()) workload_.history.finish_read(read, result, page);
    return !result.is_pending();
  }

  void release_pin() {
    if (pinned_page_ == nullptr) return;
    ++scheduler_.counters["pins"];
    sleep_for(scheduler_.draw_duration(1us, scheduler_.draw_boolean(0.02) ? Duration(5s) : 5ms));
    Page page;
    copy_shared_bytes(page.data(), pinned_page_, page.size());
    SIMULATION_REQUIRE(page == pinned_contents_, "P3: a pinned page changed");
    SIMULATION_REQUIRE(reader_.unpin_page(std::exchange(pinned_page_, nullptr)), "a pin was lost");
  }

  // There is no periodic wake-up, so a lost one shows as a request that never completes.
  void wait_for_event(WaitTicket& ticket, Duration timeout) {
    if (is_attached_ && reader_.get_sleep_limit() == Duration::max() && connection_.reads.empty()) {
      return ticket.wait_for_wake(timeout);
    }
    const std::array descriptors{participant_.get_slot().wake_pipe_descriptor.load(),
                                 reader_.get_io_descriptor()};
    if (ticket.arm_descriptor()) wait_until_readable(descriptors, timeout);
    ticket.disarm_descriptor();
    drain_wake_descriptor(descriptors[0]);
  }

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  Participant& participant_;
  Connection& connection_;
  Channel& channel_;
  Waker waker_;
  PageReader reader_;
  PageWriter writer_;
  bool is_attached_;
  std::uint64_t remaining_request_count_;
  bool has_new_reads_ = true;
  TimePoint next_request_time_;
  const std::byte* pinned_page_ = nullptr;
  Page pinned_contents_{};
};

}  // namespace

void run_page_client(Workload& workload, const Instance& instance, Participant& participant,
                     Connection& connection) {
  PageClient(workload, instance, participant, connection).run();
}

void verify_all_pages(Workload& workload, const Instance& instance, Participant& participant) {
  PageReader reader(participant, instance.files);
  workload.history.start_read_back();
  for (PageIndex page_index = 0; page_index < kTotalPageCount;) {
    const HistoryChecker::PageOperation read = workload.history.start_operation(page_index);
    Page page;
    participant.begin_step();
    reader.process_completions();
    const ReadResult result = reader.read_page(workload.get_key(page_index), page.data());
    participant.end_step();
    reader.submit_reads();
    if (result.is_pending()) {
      wait_until_readable(std::array{reader.get_io_descriptor()}, reader.get_sleep_limit());
    } else {
      workload.history.finish_read(read, result, page);
      if (result.code != ErrorCode::kIo) ++page_index;
    }
  }
  workload.history.finish_read_back();
}

}  // namespace pagepool::simulation
