#include <algorithm>
#include <deque>

#include "simulation/resp_connection.h"
#include "simulation/stall_checker.h"

namespace pagepool::simulation {
namespace {

using Command = std::vector<std::string>;

// For this long, the server repeats a transaction whose reads conflict.
constexpr Duration kTransactionRetryTimeout = 5s;

// Pipelines every page command on one connection.
class RespClient {
 public:
  explicit RespClient(Workload& workload) : workload_(workload) {}

  void run_requests() {
    enum Ending { kAfterLastReply, kHalfClose, kAbrupt };
    const Ending ending = scheduler_.draw_element({kAfterLastReply, kHalfClose, kAbrupt});
    while (has_more_requests() || !reply_handlers_.empty()) {
      while (can_start_request() && get_time() >= next_request_time_) {
        start_request();
        next_request_time_ = get_time() + workload_.draw_think_time();
        if (--remaining_request_count_ == 0 && ending == kHalfClose) connection_.end_output();
      }
      const bool is_closing = ending == kAbrupt && !has_more_requests();
      if (const std::optional<Reply> reply = connection_.wait_for_reply(
              can_start_request() || is_closing ? next_request_time_ : TimePoint::max())) {
        SIMULATION_REQUIRE(!reply_handlers_.empty(), "a reply has no request");
        reply_handlers_.front()(*reply);
        reply_handlers_.pop_front();
      }
      if (is_closing) return;
    }
  }

 private:
  // The version that this connection last read or wrote.
  struct KnownVersion {
    std::uint64_t removal_count = 0;
    Lsn version = kUnwrittenLsn;
  };

  [[nodiscard]] bool has_more_requests() const {
    return !workload_.is_stopping && remaining_request_count_ != 0;
  }
  [[nodiscard]] bool can_start_request() const {
    return has_more_requests() && reply_handlers_.size() < kMaxPipelineDepth;
  }

  [[nodiscard]] std::string format_key(const PageOperation& page) const {
    return fmt::format("{}:{}", workload_.get_volume_name(page.page_index),
                       workload_.get_key(page.page_index).page_number);
  }

  void send_command(const Command& command, std::function<void(const Reply&)> handle_reply) {
    connection_.queue_command(command);
    reply_handlers_.emplace_back([this, handle_reply = std::move(handle_reply),
                                  start_time = get_time()](const Reply& reply) {
      check_request_delay(workload_, start_time);
      handle_reply(reply);
    });
  }

  void start_request() {
    if (scheduler_.draw_boolean(0.55)) {
      start_read(
          scheduler_.draw_element<std::string>({"GET", "GET", "PAGE.GET", "MGET", "PAGE.SCAN"}));
    } else if (scheduler_.draw_boolean(0.8)) {
      start_write(scheduler_.draw_element<std::string>({"SET", "PAGE.SET", "MSET", "MSET"}));
    } else {
      start_transaction();
    }
  }

  void start_read(const std::string& name) {
    Command command{name};
    const bool is_scan = name == "PAGE.SCAN";
    const bool is_array = is_scan || name == "MGET";
    const std::vector<PageOperation> pages =
        is_scan ? workload_.draw_consecutive_pages(4) : workload_.draw_pages(is_array ? 3 : 1);
    if (is_scan) {
      const PageIndex first_index = pages.front().page_index;
      command = {name, workload_.get_volume_name(first_index),
                 std::to_string(workload_.get_key(first_index).page_number),
                 std::to_string(pages.size())};
    } else {
      for (const PageOperation& page : pages) command.push_back(format_key(page));
    }
    send_command(command, [this, pages, is_array](const Reply& reply) {
      if (const Status status = reply.get_status(); !status) {
        return history_.check_error(pages, status.error());
      }
      if (!is_array) return finish_read(pages.front(), reply);
      require_element_count(reply, pages.size());
      for (std::size_t index = 0; index < pages.size(); ++index) {
        finish_read(pages[index], reply.elements[index]);
      }
    });
  }

  // `reply` is an error, a page, or an array of a page and its version.
  void finish_read(const PageOperation& page, const Reply& reply) {
    if (const Status status = reply.get_status(); !status) {
      return history_.check_error({&page, 1}, status.error());
    }
    const bool has_version = reply.elements.size() == 2;
    const std::string& bytes = has_version ? reply.elements[0].text : reply.text;
    const auto version = has_version ? std::optional<Lsn>(reply.elements[1].integer) : std::nullopt;
    check_order(page, history_.finish_read(page, std::as_bytes(std::span(bytes)), version));
  }

  void append_page(Command& command, WriteId write_id, std::size_t position) const {
    const PageOperation& page = history_.get_write(write_id).pages[position];
    const Page contents = HistoryChecker::make_page(write_id, position);
    command.push_back(format_key(page));
    command.emplace_back(reinterpret_cast<const char*>(contents.data()), contents.size());
    if (page.expected_version == kAnyVersion) return;
    command.insert(command.end(), {"IFVERSION", std::to_string(page.expected_version)});
  }

  void add_conditions(std::vector<PageOperation>& pages, double probability) {
    for (PageOperation& page : pages) {
      if (scheduler_.draw_boolean(probability)) page.expected_version = page.minimum_version;
    }
  }

  void start_write(const std::string& name) {
    std::vector<PageOperation> pages = workload_.draw_pages(name == "MSET" ? 3 : 1);
    if (name == "PAGE.SET") add_conditions(pages, 0.7);
    const WriteId write_id = history_.start_write(pages);
    Command command{name};
    for (std::size_t index = 0; index < pages.size(); ++index)
      append_page(command, write_id, index);
    send_command(command, [this, write_id](const Reply& reply) {
      const Status status = reply.get_status();
      status ? finish_write(write_id, {&reply, 1}) : history_.fail_write(write_id, status.error());
    });
  }

  // `replies` are one OK, or the version of each page.
  void finish_write(WriteId write_id, std::span<const Reply> replies) {
    std::vector<Lsn> versions;
    for (const Reply& reply : replies) {
      if (reply.text != "OK") versions.push_back(reply.integer);
    }
    history_.acknowledge_write(write_id, versions);
    const HistoryChecker::Write& write = history_.get_write(write_id);
    for (Lsn version = *write.first_version; const PageOperation& page : write.pages) {
      check_order(page, version++);
    }
  }

  // Reads one page and writes distinct ones.
  void start_transaction() {
    const PageOperation read = workload_.draw_pages(1).front();
    std::vector<PageOperation> pages = workload_.draw_pages(3);
    std::ranges::sort(pages, {}, &PageOperation::page_index);
    const auto is_same_page = [](const PageOperation& left, const PageOperation& right) {
      return left.page_index == right.page_index;
    };
    pages.erase(std::unique(pages.begin(), pages.end(), is_same_page), pages.end());
    add_conditions(pages, 0.3);
    const WriteId write_id = history_.start_write(pages);

    std::vector<Command> commands{{"MULTI"}, {"PAGE.GET", format_key(read)}};
    for (std::size_t index = 0; index < pages.size(); ++index) {
      append_page(commands.emplace_back(Command{"PAGE.SET"}), write_id, index);
    }
    const auto status = std::make_shared<Status>();  // Of the first command that fails.
    const auto update_status = [status](const Reply& reply) {
      if (*status) *status = reply.get_status();
    };
    for (const Command& command : commands) send_command(command, update_status);
    send_command({"EXEC"}, [=, this, start_time = get_time()](const Reply& reply) {
      update_status(reply);
      if (reply.text.starts_with("CONFLICT the transaction had no effect") &&
          get_time() - start_time >= kTransactionRetryTimeout) {
        return history_.reject_write(write_id);
      }
      if (!*status) return history_.fail_write(write_id, status->error(), {read});
      ++scheduler_.counters["transactions"];
      require_element_count(reply, 1 + pages.size());
      finish_read(read, reply.elements.front());
      finish_write(write_id, std::span(reply.elements).subspan(1));
    });
  }

  static void require_element_count(const Reply& reply, std::size_t expected_count) {
    SIMULATION_REQUIRE(reply.elements.size() == expected_count,
                       "a reply has {} elements instead of {}", reply.elements.size(),
                       expected_count);
  }

  // The commands of one connection take effect in their order.
  void check_order(const PageOperation& page, Lsn version) {
    KnownVersion& known = known_versions_[page.page_index];
    SIMULATION_REQUIRE(history_.overlaps_removal(page) ||
                           known.removal_count != page.removal_count || version >= known.version,
                       "a connection has version {} of page {} after version {}", version,
                       page.page_index, known.version);
    known = {page.removal_count, version};
  }

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  HistoryChecker& history_ = workload_.history;
  RespConnection connection_{history_};
  std::deque<std::function<void(const Reply&)>> reply_handlers_;
  std::array<KnownVersion, kTotalPageCount> known_versions_;
  std::uint64_t remaining_request_count_ = scheduler_.draw_integer(150);
  TimePoint next_request_time_ = get_time();
};

}  // namespace

void run_resp_client(Workload& workload) { RespClient(workload).run_requests(); }

}  // namespace pagepool::simulation
