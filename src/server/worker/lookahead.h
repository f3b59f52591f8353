#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <tuple>

#include "protocol/request_parser.h"
#include "server/commands/request.h"

namespace pagepool {

// Starts the I/O of later requests while a connection's first request waits. Its state is only a
// cache. In both calls `request` is the first request and `input` starts with it; they overwrite
// CommandEnvironment::argument_buffer.
class Lookahead {
 public:
  // Submits the writes that directly follow the first request, which is a submitted write.
  void submit_writes(Request request, std::string_view input);

  // Prefetches the pages that are read next.
  void prefetch_reads(const Request& request, std::string_view input);

  // Call it when the first request, of `size_bytes`, leaves the input.
  void remove_request(std::size_t size_bytes) {
    prefetched_bytes_ -= std::min(prefetched_bytes_, size_bytes);
    if (submitted_write_count_ == 0) return;
    --submitted_write_count_;
    submitted_bytes_ -= size_bytes;
  }

  // Call it after each run of the first request, which may have consumed all submitted writes.
  void remove_rejected_writes(const Request& request);

 private:
  // The input is known to start with this many submitted writes.
  std::uint64_t submitted_write_count_ = 0;
  std::size_t submitted_bytes_ = 0;
  // Requests below this sequence, which take up this much input, need no further prefetch.
  std::uint64_t prefetched_sequence_ = 0;
  std::size_t prefetched_bytes_ = 0;
  // The request sequence, step index and input size at the last prefetch.
  std::tuple<std::uint64_t, std::uint64_t, std::size_t> prefetch_position_;
};

}  // namespace pagepool
