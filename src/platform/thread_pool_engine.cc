#include <condition_variable>
#include <mutex>

#include "platform/background_task.h"
#include "platform/io_engine.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

// Each of 1,500 workers can have a pool, and all of their threads count against kernel.pid_max.
constexpr std::size_t kMaxPoolThreadCount = 8;
constexpr Duration kIdleThreadTimeout = std::chrono::seconds(1);

// Shared by an engine and its threads.
struct IoThreadPool {
  void run_thread() {
    std::unique_lock lock(mutex);
    while (request_added.wait_for(lock, kIdleThreadTimeout, [this] {
      return is_closed || !requests.empty();
    }) && !requests.empty()) {
      const IoRequest request = requests.front();
      requests.pop_front();
      lock.unlock();
      const IoCompletion completion = perform_request(request);
      lock.lock();
      completions.push_back(completion);
      --unfinished_count;
      signal_wake_descriptor(event.get());
    }
    --thread_count;
    thread_ended.notify_one();
  }

  FileDescriptor event;
  std::mutex mutex;  // Protects the fields below.
  std::condition_variable request_added;
  std::condition_variable thread_ended;
  std::deque<IoRequest> requests;
  std::vector<IoCompletion> completions;
  std::size_t unfinished_count = 0;  // `requests` and those that threads perform.
  std::size_t thread_count = 0;
  bool is_closed = false;
};

class ThreadPoolEngine final : public IoEngine {
 public:
  explicit ThreadPoolEngine(FileDescriptor event) { pool_->event = std::move(event); }
  ThreadPoolEngine(const ThreadPoolEngine&) = delete;
  ThreadPoolEngine& operator=(const ThreadPoolEngine&) = delete;

  ~ThreadPoolEngine() override {
    std::unique_lock lock(pool_->mutex);
    pool_->is_closed = true;
    pool_->request_added.notify_all();
    pool_->thread_ended.wait(lock, [this] { return pool_->thread_count == 0; });
  }

  void submit_requests() override {
    while (!queued_requests_.empty() && pass_to_thread(queued_requests_.front())) {
      queued_requests_.pop_front();
    }
    if (queued_requests_.empty()) return;
    perform_queued_requests();
    signal_wake_descriptor(pool_->event.get());
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
    const std::lock_guard lock(pool_->mutex);
    completions.insert(completions.end(), pool_->completions.begin(), pool_->completions.end());
    pool_->completions.clear();
    if (!completions.empty()) drain_wake_descriptor(pool_->event.get());
  }

  [[nodiscard]] int get_descriptor() const override { return pool_->event.get(); }

 private:
  // Returns false if there is no thread and none can be started.
  bool pass_to_thread(const IoRequest& request) {
    const std::lock_guard lock(pool_->mutex);
    if (pool_->thread_count < std::min(pool_->unfinished_count + 1, kMaxPoolThreadCount) &&
        start_thread([pool = pool_] { pool->run_thread(); })) {
      ++pool_->thread_count;
    }
    if (pool_->thread_count == 0) return false;
    pool_->requests.push_back(request);
    ++pool_->unfinished_count;
    pool_->request_added.notify_one();
    return true;
  }

  std::shared_ptr<IoThreadPool> pool_ = std::make_shared<IoThreadPool>();
};

}  // namespace

Result<std::unique_ptr<IoEngine>> create_thread_pool_engine() {
  PAGEPOOL_ASSIGN(FileDescriptor event, create_wake_event());
  return std::make_unique<ThreadPoolEngine>(std::move(event));
}

}  // namespace pagepool
