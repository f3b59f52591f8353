#include "platform/delegated_engine.h"

#include <array>
#include <condition_variable>
#include <mutex>

#include "platform/background_task.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

// Requests that the kernel did not accept are submitted again after this time.
constexpr Duration kResubmissionInterval = std::chrono::milliseconds(50);

// Shared by a DelegatedEngine and its thread.
struct EngineThread {
  // Returns false once the owner has closed the engine.
  bool exchange_requests(const std::vector<IoCompletion>& new_completions) {
    const std::lock_guard lock(mutex);
    if (completions.empty() && !new_completions.empty())
      signal_wake_descriptor(completion_event.get());
    completions.insert(completions.end(), new_completions.begin(), new_completions.end());
    for (const IoRequest& request : std::exchange(requests, {})) engine->enqueue_request(request);
    return !is_closed;
  }

  void run_thread() {
    std::vector<IoCompletion> new_completions;
    while (exchange_requests(new_completions)) {
      engine->submit_requests();
      const std::array descriptors = {request_event.get(), engine->get_descriptor()};
      if ((wait_until_readable(descriptors, kResubmissionInterval) & 1) != 0)
        drain_wake_descriptor(request_event.get());
      engine->reap_completions(new_completions);
    }
    const std::lock_guard lock(mutex);
    engine.reset();
    engine_destroyed.notify_one();
  }

  std::unique_ptr<IoEngine> engine;
  FileDescriptor request_event;
  FileDescriptor completion_event;  // Readable while `completions` is not empty.
  std::mutex mutex;                 // Protects the fields below.
  std::condition_variable engine_destroyed;
  std::vector<IoRequest> requests;
  std::vector<IoCompletion> completions;
  bool is_closed = false;
};

class DelegatedEngine final : public IoEngine {
 public:
  explicit DelegatedEngine(std::shared_ptr<EngineThread> thread) : thread_(std::move(thread)) {}
  DelegatedEngine(const DelegatedEngine&) = delete;
  DelegatedEngine& operator=(const DelegatedEngine&) = delete;

  ~DelegatedEngine() override {
    std::unique_lock lock(thread_->mutex);
    thread_->is_closed = true;
    signal_wake_descriptor(thread_->request_event.get());
    thread_->engine_destroyed.wait(lock, [this] { return thread_->engine == nullptr; });
  }

  void submit_requests() override {
    if (queued_requests_.empty()) return;
    {
      const std::lock_guard lock(thread_->mutex);
      thread_->requests.insert(thread_->requests.end(), queued_requests_.begin(),
                               queued_requests_.end());
    }
    queued_requests_.clear();
    signal_wake_descriptor(thread_->request_event.get());
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    const std::lock_guard lock(thread_->mutex);
    completions = std::exchange(thread_->completions, {});
    if (!completions.empty()) drain_wake_descriptor(thread_->completion_event.get());
  }

  [[nodiscard]] int get_descriptor() const override { return thread_->completion_event.get(); }

 private:
  std::shared_ptr<EngineThread> thread_;
};

}  // namespace

std::unique_ptr<IoEngine> delegate_to_thread(std::unique_ptr<IoEngine> engine) {
  const auto thread = std::make_shared<EngineThread>();
  for (FileDescriptor* event : {&thread->request_event, &thread->completion_event}) {
    Result<FileDescriptor> created = create_wake_event();
    if (!created) return engine;
    *event = std::move(*created);
  }
  thread->engine = std::move(engine);
  if (!start_thread([thread] { thread->run_thread(); })) return std::move(thread->engine);
  return std::make_unique<DelegatedEngine>(thread);
}

}  // namespace pagepool
