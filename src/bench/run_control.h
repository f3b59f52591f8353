#pragma once

#include <functional>

#include "bench/load_context.h"
#include "bench/local_instance.h"
#include "bench/request_pipeline.h"
#include "bench/run_result.h"

namespace pagepool::bench {

// The main thread's waits and transfers. They also end outages: they wait for the server or restart
// it, verify the recently written pages before the load can overwrite them, and resume the load.
class RunControl {
 public:
  RunControl(const LoadContext& context, LocalInstance& instance, RunResult& result)
      : context_(context), instance_(instance), result_(result) {}

  // Fails as soon as the run cannot continue.
  Status wait_for(Duration duration);

  // Runs `operation`. With --reconnect, repeats it until it succeeds or that timeout expires.
  Status run_with_reconnect(const std::function<Status()>& operation);

  // Transfers pages 0 to `page_count` - 1 and logs the progress.
  Status transfer_range(std::string_view activity, LoadPurpose purpose, Operation operation,
                        std::uint32_t page_count);

 private:
  Status end_outage();

  const LoadContext& context_;
  LocalInstance& instance_;
  RunResult& result_;
  LogicalTime verified_time_ = 0;  // Earlier writes were verified after the previous outage.
};

}  // namespace pagepool::bench
