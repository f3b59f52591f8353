#include "bench/socket_driver.h"

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <future>

#include "bench/cpu_partition.h"
#include "bench/interrupt.h"
#include "supervisor/scheduling.h"

namespace pagepool::bench {
namespace {

constexpr Duration kMaxWait = std::chrono::milliseconds(20);
// The loop polls through shorter waits, because a wake-up is about 40 us late.
constexpr Duration kMinSleep = std::chrono::microseconds(100);
// After an outage begins, the replies that are already under way still count as acknowledgements.
constexpr Duration kOutageReplyTimeout = std::chrono::milliseconds(200);
// Bounds the memory of an overloaded open loop. Deferred requests keep their due time.
constexpr std::size_t kMaxPendingPageCount = 1024;
constexpr std::size_t kMaxRequestsPerIteration = 1024;

struct LoopOptions {
  LoadPurpose purpose;
  bool is_closed_loop;
  std::uint64_t connection_count;
  // Closed loop: the pages in flight per connection. Open loop: the consecutive requests that go to
  // one connection, which share a system call when they are due together.
  std::uint64_t depth;
  std::optional<std::uint32_t> epoch;  // If set, the loop ends with this epoch of the RunState.
  std::optional<int> reserved_cpu;     // If set, the loop runs only there and never sleeps.
};

// One thread's event loop.
class SocketLoop {
 public:
  SocketLoop(const LoadContext& context, const LoopOptions& options, RequestSource& source)
      : context_(context), options_(options), source_(source), buffer_(256 * kKiB) {}

  // Returns the first connection error.
  Status run_requests() {
    if (const Status opened = open_connections(); !opened) {
      handle_disconnection(opened.error(), 0);
      return result_;
    }
    next_request_ = source_(get_time());
    for (Connection& connection : connections_) refill_connection(connection, get_time());
    while (next_request_ || has_pending_pages()) {
      const Duration timeout = issue_due_requests();
      dispatch_events(timeout);
      expire_connections();
      if (options_.epoch && !context_.state.is_running(*options_.epoch)) next_request_.reset();
    }
    return result_;
  }

 private:
  struct Connection {
    FileDescriptor socket;  // Invalid after an error.
    RequestPipeline pipeline;
    std::string output;
    std::size_t sent_bytes = 0;
    std::string incomplete_reply;
    TimePoint progress_time;
    bool is_waiting_to_send = false;
  };

  Status open_connections() {
    epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
    while (connections_.size() < options_.connection_count) {
      PAGEPOOL_ASSIGN(Client client, Client::connect(context_.get_page_server()));
      // The first request's latency must not include the server's accept().
      if (context_.server_kind != ServerKind::kMemcached)
        PAGEPOOL_TRY(client.run_command({"PING"}));
      connections_.push_back({std::move(client).release_socket(), {context_, options_.purpose}});
      PAGEPOOL_TRY(watch_connection(connections_.back(), EPOLL_CTL_ADD));
    }
    return {};
  }

  Status watch_connection(Connection& connection, int operation) {
    epoll_event event{EPOLLIN | (connection.is_waiting_to_send ? EPOLLOUT : 0U), {&connection}};
    if (::epoll_ctl(epoll_.get(), operation, connection.socket.get(), &event) == 0) return {};
    return make_system_error(errno, "epoll_ctl");
  }

  static bool is_waiting_for_reply(const Connection& connection) {
    return connection.socket.is_valid() && connection.pipeline.get_pending_page_count() > 0;
  }

  bool has_pending_pages() const { return std::ranges::any_of(connections_, is_waiting_for_reply); }

  void issue_request(Connection& connection, TimePoint now) {
    if (!is_waiting_for_reply(connection)) connection.progress_time = now;
    connection.pipeline.encode_request(*next_request_, buffer_.data(), connection.output);
    next_request_ = source_(next_request_->due_time);
  }

  void refill_connection(Connection& connection, TimePoint now) {
    while (options_.is_closed_loop && next_request_ &&
           connection.pipeline.get_pending_page_count() < options_.depth) {
      next_request_->due_time = now;
      issue_request(connection, now);
    }
    close_on_error(connection, send_output(connection));
  }

  // Connections take turns whether or not they are waiting, so that a stalled one is not avoided.
  Connection* select_connection() {
    for (std::size_t attempt = 0; attempt < connections_.size(); ++attempt) {
      Connection& connection = connections_[turn_++ / options_.depth % connections_.size()];
      if (connection.pipeline.get_pending_page_count() < kMaxPendingPageCount) return &connection;
      turn_ = round_up(turn_, options_.depth);
    }
    return nullptr;
  }

  // Returns the time until the next request is due.
  Duration issue_due_requests() {
    if (options_.is_closed_loop) return kMaxWait;
    const TimePoint now = get_time();
    bool is_saturated = false;
    issued_.clear();
    while (next_request_ && next_request_->due_time <= now &&
           issued_.size() < kMaxRequestsPerIteration) {
      Connection* connection = select_connection();
      is_saturated = connection == nullptr;
      if (is_saturated) break;
      issued_.emplace_back(connection, next_request_->due_time);
      issue_request(*connection, now);
    }
    for (const auto& [connection, due_time] : issued_) {
      context_.state.record_latency(LatencyKind::kSendDelay, get_time() - due_time);
      if (!connection->is_waiting_to_send) close_on_error(*connection, send_output(*connection));
    }
    if (!next_request_ || is_saturated) return kMaxWait;
    return std::clamp(next_request_->due_time - get_time(), Duration::zero(), kMaxWait);
  }

  void dispatch_events(Duration timeout) {
    std::array<epoll_event, 256> events;
    const timespec interval{0, timeout < kMinSleep || options_.reserved_cpu ? 0 : timeout.count()};
    const int count =
        ::epoll_pwait2(epoll_.get(), events.data(), events.size(), &interval, nullptr);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      Connection& connection = *static_cast<Connection*>(event.data.ptr);
      if (event.events != EPOLLOUT) close_on_error(connection, receive_input(connection));
      refill_connection(connection, connection.progress_time);
    }
  }

  Status send_output(Connection& connection) {
    if (!connection.socket.is_valid() || connection.output.empty()) return {};
    const std::string_view bytes =
        std::string_view(connection.output).substr(connection.sent_bytes);
    const ssize_t count = ::send(connection.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return make_system_error(errno, "send");
    connection.sent_bytes += std::max<ssize_t>(count, 0);
    if (connection.sent_bytes > connection.output.size() / 2) {
      connection.output.erase(0, std::exchange(connection.sent_bytes, 0));
    }
    if (connection.is_waiting_to_send != connection.output.empty()) return {};
    connection.is_waiting_to_send = !connection.output.empty();
    return watch_connection(connection, EPOLL_CTL_MOD);
  }

  // All connections share one buffer, which therefore stays in the CPU's cache.
  Status receive_input(Connection& connection) {
    const std::size_t offset = connection.incomplete_reply.copy(buffer_.data(), buffer_.size());
    if (offset == buffer_.size()) {
      return make_error(ErrorCode::kProtocol, "a reply is longer than {}", format_size(offset));
    }
    const ssize_t count =
        ::recv(connection.socket.get(), buffer_.data() + offset, buffer_.size() - offset, 0);
    if (count < 0) return errno == EAGAIN ? Status() : make_system_error(errno, "recv");
    if (count == 0) return make_error(ErrorCode::kUnavailable, "the server closed a connection");
    connection.progress_time = get_time();
    const std::string_view input(buffer_.data(), offset + count);
    PAGEPOOL_ASSIGN(const std::size_t consumed_bytes,
                    connection.pipeline.consume_replies(input, connection.progress_time));
    connection.incomplete_reply = input.substr(consumed_bytes);
    return {};
  }

  void expire_connections() {
    const TimePoint now = get_time();
    if (now < next_expiry_time_) return;
    next_expiry_time_ = now + kMaxWait;
    const bool is_outage = options_.epoch && options_.epoch != context_.state.get_epoch();
    const Duration timeout = is_outage ? kOutageReplyTimeout : context_.options.request_timeout;
    for (Connection& connection : connections_) {
      if (!is_waiting_for_reply(connection) || now - connection.progress_time < timeout) continue;
      close_on_error(connection,
                     make_error(ErrorCode::kTimeout, "no reply within --request-timeout {}",
                                format_duration(timeout)));
    }
    if (result_) result_ = check_interrupt();
    if (!result_) next_request_.reset();
  }

  void close_on_error(Connection& connection, const Status& status) {
    if (status) return;
    // A child between fork() and exec() has a duplicate, which would keep the registration.
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, connection.socket.get(), nullptr);
    connection.socket.reset();
    handle_disconnection(status.error(), connection.pipeline.get_pending_page_count());
  }

  void handle_disconnection(const Error& error, std::uint64_t request_count) {
    next_request_.reset();
    if (result_) result_ = Failure(error);
    // No outage explains a malformed reply.
    if (error.code == ErrorCode::kProtocol) context_.state.report_failure(error.message);
    if (!options_.epoch) return;
    context_.state.report_disconnection(*options_.epoch, context_.options.reconnects, error.message,
                                        request_count);
  }

  const LoadContext& context_;
  LoopOptions options_;
  RequestSource& source_;
  std::vector<char> buffer_;
  FileDescriptor epoll_;
  std::deque<Connection> connections_;
  std::optional<PageRequest> next_request_;  // Empty once the loop only waits for replies.
  std::vector<std::pair<Connection*, TimePoint>> issued_;
  std::uint64_t turn_ = 0;
  TimePoint next_expiry_time_;
  Status result_;
};

void run_load_thread(const LoadContext& context, LoopOptions options, RequestSource source) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  if (options.reserved_cpu) {
    if (const Status status = bind_to_cpus({&*options.reserved_cpu, 1}); !status)
      context.state.report_failure(status.error().message);
  }
  if (!options.is_closed_loop) request_short_time_slice();
  while ((options.epoch = context.state.wait_until_resumed())) {
    // The loop has reported any other error to the RunState.
    if (!SocketLoop(context, options, source).run_requests() && !check_interrupt()) break;
  }
  timespec cpu_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  context.state.add_count(Counter::kGeneratorCpuMicroseconds,
                          cpu_time.tv_sec * 1'000'000 + cpu_time.tv_nsec / 1000);
}

}  // namespace

std::vector<std::jthread> start_socket_load(const LoadContext& context) {
  const BenchOptions& options = context.options;
  const std::uint32_t page_count = context.checker.get_data_set().page_count;
  std::vector<std::jthread> threads;
  const auto start_threads = [&](std::uint64_t connection_count, bool is_closed_loop,
                                 std::uint64_t depth, const auto& make_source,
                                 std::span<const int> cpus) {
    const std::uint64_t thread_count = std::min(options.scale.thread_count, connection_count);
    for (std::uint64_t index = 0; index < thread_count; ++index) {
      LoopOptions loop_options{LoadPurpose::kMeasurement, is_closed_loop,
                               (connection_count + index) / thread_count, depth};
      if (!cpus.empty()) loop_options.reserved_cpu = cpus[index];
      threads.emplace_back(run_load_thread, std::cref(context), loop_options,
                           make_source(options, page_count, {index, thread_count}));
    }
  };
  if (!options.uses_library()) {
    start_threads(options.get_client_count(), options.is_closed_loop, options.depth,
                  make_random_source, context.reserved_cpus);
    start_threads(options.bulk.client_count, options.bulk.is_closed_loop(), /*depth=*/1,
                  make_bulk_source, /*cpus=*/{});
  }
  if (options.scan_rate > 0) {
    const LoopOptions loop_options{.purpose = LoadPurpose::kMeasurement,
                                   .is_closed_loop = false,
                                   .connection_count = 1,
                                   .depth = 1};
    threads.emplace_back(run_load_thread, std::cref(context), loop_options,
                         make_scan_source(page_count, options.scan_rate));
  }
  return threads;
}

Status transfer_pages(const LoadContext& context, LoadPurpose purpose, Operation operation,
                      std::span<const std::uint32_t> page_numbers) {
  const bool is_ordered = purpose == LoadPurpose::kMeasurement;
  const std::uint64_t thread_count =
      std::min<std::uint64_t>(context.options.scale.thread_count, is_ordered ? 1 : 4);
  const LoopOptions options{.purpose = purpose,
                            .is_closed_loop = true,
                            .connection_count = is_ordered ? 1U : 4U,
                            .depth = 64};
  std::vector<std::future<Status>> results;
  results.reserve(thread_count);
  for (std::uint64_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      RequestSource source = make_list_source(operation, page_numbers, {index, thread_count});
      return SocketLoop(context, options, source).run_requests();
    }));
  }
  for (std::future<Status>& result : results) PAGEPOOL_TRY(result.get());
  return {};
}

}  // namespace pagepool::bench
