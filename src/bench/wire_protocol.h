#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "bench/workload.h"
#include "protocol/reply_parser.h"

namespace pagepool::bench {

enum class ServerKind : std::uint8_t { kPagepool, kOtherResp, kMemcached };

// Encodes page requests in RESP or in memcached's meta protocol.
class WireProtocol {
 public:
  WireProtocol(ServerKind server_kind, std::string_view volume_name);

  // A request is its header followed by append_page() for each of its pages. Returns how many of
  // the pages its first reply covers.
  std::uint32_t append_header(std::string& output, const PageRequest& request) const;
  // `contents` is used only by a write.
  void append_page(std::string& output, Operation operation, std::uint32_t page_number,
                   std::string_view contents);

  // Returns memcached's replies as their RESP equivalents.
  [[nodiscard]] ParsedReply parse_input(std::string_view input) const;

 private:
  [[nodiscard]] bool is_native_scan(Operation operation) const {
    return operation == Operation::kScan && server_kind_ == ServerKind::kPagepool;
  }

  ServerKind server_kind_;
  std::string volume_name_;
  std::string key_;
};

}  // namespace pagepool::bench
