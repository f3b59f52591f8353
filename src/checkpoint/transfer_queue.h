#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "platform/file.h"
#include "platform/io_engine.h"

namespace pagepool {

// Asynchronous reads and writes with a handler each. No call blocks.
class TransferQueue {
 public:
  // Receives 0 or an errno value.
  using Handler = std::function<void(int)>;

  explicit TransferQueue(std::unique_ptr<IoEngine> engine) : engine_(std::move(engine)) {}

  void start_transfer(IoOperation operation, const File& file, std::uint64_t offset_bytes,
                      std::span<std::byte> bytes, Handler handler) {
    transfers_[next_tag_] = {bytes.size(), std::move(handler)};
    engine_->enqueue_request({operation, file.get_descriptor(), offset_bytes, bytes, next_tag_++});
    engine_->submit_requests();
  }

  void process_completions() {
    engine_->reap_completions(completions_);
    for (const IoCompletion& completion : completions_) {
      const Transfer transfer = std::move(transfers_.extract(completion.tag).mapped());
      transfer.handler(completion.get_errno(transfer.size_bytes));
    }
    engine_->submit_requests();
  }

  [[nodiscard]] int get_io_descriptor() const { return engine_->get_descriptor(); }

 private:
  struct Transfer {
    std::size_t size_bytes;
    Handler handler;
  };

  std::map<std::uint64_t, Transfer> transfers_;  // By tag.
  std::uint64_t next_tag_ = 0;
  std::vector<IoCompletion> completions_;
  std::unique_ptr<IoEngine> engine_;
};

}  // namespace pagepool
