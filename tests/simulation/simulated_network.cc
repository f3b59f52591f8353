// replication/socket_network.h and replication/membership/etcd_store.h.

#include "simulation/simulated_network.h"

#include <algorithm>

#include "platform/background_task.h"
#include "replication/membership/etcd_store.h"
#include "replication/socket_network.h"
#include "simulation/descriptors.h"

namespace pagepool::simulation {
namespace {

constexpr Duration kStreamTimeout = 5s;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kEtcdRequestTimeout = 1s;

Duration draw_network_delay() {
  Scheduler& scheduler = get_scheduler();
  if (!scheduler.draw_boolean(get_network().long_delay_probability))
    return scheduler.draw_duration(20us, 2ms);
  ++scheduler.counters["long network delays"];
  return scheduler.draw_duration(20ms, 3s);
}

// One direction of a stream.
struct StreamPipe : std::enable_shared_from_this<StreamPipe> {
  StreamPipe(std::size_t sender, std::size_t receiver)
      : sender_index(sender), receiver_index(receiver) {}

  void schedule_delivery(Duration delay) {
    if (std::exchange(is_delivery_pending, true)) return;
    get_scheduler().schedule_event(delay, [pipe = shared_from_this()] { pipe->deliver_bytes(); });
  }

  void deliver_bytes() {
    Scheduler& scheduler = get_scheduler();
    is_delivery_pending = false;
    const bool is_cut = get_network().is_cut[sender_index][receiver_index];
    loss_time = is_cut ? std::min(loss_time, get_time()) : TimePoint::max();
    if (loss_time <= get_time() - kStreamTimeout || reset_count != get_network().reset_count) {
      has_ended = true;
      return wake_both_ends();
    }
    if (is_cut) return schedule_delivery(scheduler.draw_duration(50ms, 400ms));
    const std::size_t size_bytes = scheduler.draw_boolean(0.2)
                                       ? scheduler.draw_integer(sent_bytes.size() + 1)
                                       : sent_bytes.size();
    received_bytes.append(sent_bytes, 0, size_bytes);
    sent_bytes.erase(0, size_bytes);
    if (!sent_bytes.empty()) schedule_delivery(draw_network_delay());
    has_ended |= is_closed && sent_bytes.empty();
    receiver_event->set_flag();
  }

  void wake_both_ends() const {
    sender_event->set_flag();
    receiver_event->set_flag();
  }

  [[nodiscard]] std::size_t count_free_bytes() const {
    return capacity_bytes - sent_bytes.size() - received_bytes.size();
  }

  std::size_t sender_index;
  std::size_t receiver_index;
  std::size_t capacity_bytes = get_scheduler().draw_element({6 * kKiB, 256 * kKiB});
  std::uint64_t reset_count = get_network().reset_count;
  std::shared_ptr<ReadableFlag> sender_event = std::make_shared<ReadableFlag>();
  std::shared_ptr<ReadableFlag> receiver_event = std::make_shared<ReadableFlag>();
  std::string sent_bytes;
  std::string received_bytes;
  TimePoint loss_time = TimePoint::max();
  bool is_delivery_pending = false;
  bool is_connected = false;
  bool is_closed = false;
  bool has_ended = false;
};

// A descriptor refers to it, so that the exit of its process closes it.
struct StreamEnd final : KernelObject {
  StreamEnd(std::shared_ptr<StreamPipe> output_pipe, std::shared_ptr<StreamPipe> input_pipe,
            const std::shared_ptr<ReadableFlag>& event)
      : output(std::move(output_pipe)), input(std::move(input_pipe)) {
    output->sender_event = input->receiver_event = event;
  }
  ~StreamEnd() override {
    output->is_closed = true;
    output->schedule_delivery(draw_network_delay());
  }

  std::shared_ptr<StreamPipe> output;
  std::shared_ptr<StreamPipe> input;
};

struct StreamListener final : KernelObject {
  std::shared_ptr<ReadableFlag> event = std::make_shared<ReadableFlag>();
  std::deque<std::shared_ptr<StreamEnd>> backlog;
};

std::array<std::weak_ptr<StreamListener>, kHostCount> stream_listeners;

class SimulatedStream final : public PeerStream {
 public:
  explicit SimulatedStream(const std::shared_ptr<StreamEnd>& end)
      : output_(*end->output), input_(*end->input), descriptor_(add_descriptor(end)) {}

  Result<std::size_t> send_bytes(std::span<const std::byte> bytes) override {
    REACH_CALLER_PREEMPTION_POINT();
    if (output_.has_ended || input_.has_ended) return make_stream_error();
    if (!output_.is_connected) return 0;
    const std::size_t size_bytes = std::min(bytes.size(), output_.count_free_bytes());
    output_.sent_bytes.append(reinterpret_cast<const char*>(bytes.data()), size_bytes);
    if (size_bytes != 0) output_.schedule_delivery(draw_network_delay());
    return size_bytes;
  }

  Result<std::size_t> receive_bytes(std::span<std::byte> buffer) override {
    REACH_CALLER_PREEMPTION_POINT();
    if (input_.received_bytes.empty() && (output_.has_ended || input_.has_ended))
      return make_stream_error();
    if (input_.count_free_bytes() == 0) input_.sender_event->set_flag();
    const std::size_t size_bytes =
        input_.received_bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size());
    input_.received_bytes.erase(0, size_bytes);
    return size_bytes;
  }

 private:
  static Failure make_stream_error() {
    return make_error(ErrorCode::kUnavailable, "the connection has ended");
  }

  StreamPipe& output_;
  StreamPipe& input_;
  FileDescriptor descriptor_;
};

class SimulatedPeerNetwork final : public PeerNetwork {
 public:
  explicit SimulatedPeerNetwork(const std::shared_ptr<StreamListener>& listener)
      : listener_(*listener),
        listener_descriptor_(add_descriptor(listener)),
        event_descriptor_(add_descriptor(listener->event)) {
    stream_listeners[host_index_] = listener;
  }

  void poll_events() override { listener_.event->is_set = false; }
  [[nodiscard]] int get_descriptor() const override { return event_descriptor_.get(); }

  std::unique_ptr<PeerStream> connect_stream(const MemberAddress& address) override {
    const std::size_t other_index = parse_socket_address(address)->port;
    const auto output = std::make_shared<StreamPipe>(host_index_, other_index);
    const auto input = std::make_shared<StreamPipe>(other_index, host_index_);
    const auto& is_cut = get_network().is_cut;
    const bool is_lost = is_cut[host_index_][other_index] || is_cut[other_index][host_index_];
    get_scheduler().schedule_event(is_lost ? kConnectTimeout : draw_network_delay(), [=] {
      if (const auto listener = stream_listeners[other_index].lock(); listener && !is_lost) {
        listener->backlog.push_back(std::make_shared<StreamEnd>(input, output, listener->event));
        output->is_connected = input->is_connected = true;
      } else {
        input->has_ended = true;
      }
      output->wake_both_ends();
    });
    return std::make_unique<SimulatedStream>(
        std::make_shared<StreamEnd>(output, input, listener_.event));
  }

  std::unique_ptr<PeerStream> accept_stream() override {
    if (listener_.backlog.empty()) return nullptr;
    auto stream = std::make_unique<SimulatedStream>(listener_.backlog.front());
    listener_.backlog.pop_front();
    return stream;
  }

 private:
  std::size_t host_index_ = get_scheduler().get_host_index();
  StreamListener& listener_;
  FileDescriptor listener_descriptor_;
  FileDescriptor event_descriptor_;
};

// A request can apply after its timeout, and after the death of its sender.
Result<StoredValue> run_etcd_request(const std::optional<StoredValue>& replacement) {
  struct Response {
    std::optional<StoredValue> value;
    WaitQueue waiters;
  };
  Scheduler& scheduler = get_scheduler();
  Network& network = get_network();
  const std::size_t host_index = scheduler.get_host_index();
  const auto response = std::make_shared<Response>();
  if (!network.is_cut[host_index][kEtcdHostIndex]) {
    scheduler.schedule_event(draw_network_delay(), [=, &scheduler, &network] {
      if (replacement && replacement->revision == network.etcd_value.revision)
        network.etcd_value = {++network.etcd_revision, replacement->text};
      if (network.is_cut[kEtcdHostIndex][host_index]) return;
      network.etcd_value.server_uptime = network.etcd_uptime;
      network.etcd_value.server.cluster_id = network.etcd_cluster_id;
      scheduler.schedule_event(draw_network_delay(), [response, value = network.etcd_value] {
        response->value = value;
        response->waiters.wake_threads();
      });
    });
  }
  const auto has_value = [&] {
    response->waiters.add_current_thread();
    return response->value.has_value();
  };
  if (scheduler.wait_until(has_value, kEtcdRequestTimeout)) return *response->value;
  return make_error(ErrorCode::kTimeout, "etcd has not answered");
}

class SimulatedStore final : public ConfigurationStore {
 public:
  explicit SimulatedStore(std::function<void()> on_result) : on_result_(std::move(on_result)) {}

  void start_request(const std::optional<StoredValue>& replacement) override {
    task_.start(
        [this, replacement] {
          result_ = run_etcd_request(replacement);
          return Status();
        },
        on_result_);
  }

  std::optional<Result<StoredValue>> take_result() override {
    if (!task_.take_result()) return std::nullopt;
    return result_;
  }

 private:
  std::function<void()> on_result_;
  BackgroundTask task_;
  Result<StoredValue> result_;
};

}  // namespace

Network& get_network() {
  static Network network;
  return network;
}

}  // namespace pagepool::simulation

namespace pagepool {

Result<std::unique_ptr<PeerNetwork>> create_socket_network(const GroupOptions& /*group*/,
                                                           int /*accept_socket*/) {
  return std::make_unique<simulation::SimulatedPeerNetwork>(
      std::make_shared<simulation::StreamListener>());
}

std::unique_ptr<ConfigurationStore> create_etcd_store(const GroupOptions& /*options*/,
                                                      std::function<void()> on_result) {
  return std::make_unique<simulation::SimulatedStore>(std::move(on_result));
}

}  // namespace pagepool
