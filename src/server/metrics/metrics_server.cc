#include "server/metrics/metrics_server.h"

#include <sys/socket.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <cstring>

#include "server/metrics/metrics_text.h"
#include "server/peer_server.h"

namespace pagepool {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kMaxHttpConnectionCount = 64;

struct HttpResponse {
  std::string_view status;
  std::string body;
};

// A stalled process is replaced within seconds, so only lasting conditions are unhealthy.
HttpResponse check_health(const SharedState& shared, const ConnectionTable& connections) {
  constexpr std::string_view kUnavailable = "503 Service Unavailable";
  if (const int write_errno = shared.header->log.write_errno.load(); write_errno != 0) {
    return {kUnavailable, fmt::format("writes have stopped: {}\n", std::strerror(write_errno))};
  }
  const FileStatus& files = shared.header->log.files;
  if (const std::string error = files.describe_current_error(); !error.empty()) {
    return {kUnavailable,
            fmt::format("{}{}\n", files.stops_writes() ? "writes have stopped: " : "", error)};
  }
  if (connections.server->has_crash_loop.load()) {
    return {kUnavailable, "a server process keeps failing; see the log\n"};
  }
  return {"200 OK", "ok\n"};
}

// Answers one request and closes the connection.
class HttpConnection final : public PeerConnection {
 public:
  HttpConnection(FileDescriptor socket, const SharedState& shared,
                 const ConnectionTable& connections)
      : socket_(std::move(socket)), shared_(shared), connections_(connections) {}

  PeerState exchange_data(const DescriptorWatcher& /*watch_descriptor*/) override {
    while (output_.empty()) {
      std::array<char, 4 * kKiB> buffer;
      const ssize_t size_bytes = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (size_bytes <= 0) return classify_failure(size_bytes);
      input_.append(buffer.data(), size_bytes);
      parse_input();
    }
    while (!output_.empty()) {
      const ssize_t size_bytes =
          ::send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
      if (size_bytes <= 0) return classify_failure(size_bytes);
      output_.erase(0, size_bytes);
    }
    return PeerState::kFinished;
  }

 private:
  static PeerState classify_failure(ssize_t return_value) {
    return return_value < 0 && errno == EAGAIN ? PeerState::kWaitingForPeer : PeerState::kFinished;
  }

  // The parser refuses a header of more than 8 KiB.
  void parse_input() {
    boost::beast::error_code error;
    input_.erase(0, parser_.put(boost::asio::buffer(input_), error));
    if (error == http::error::need_more) return;
    const HttpResponse response =
        error ? HttpResponse{"400 Bad Request", error.message() + "\n"} : answer_request();
    output_ = fmt::format(
        "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
        "Content-Length: {}\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n{}",
        response.status, response.body.size(),
        parser_.get().method() == http::verb::head ? "" : response.body);
  }

  [[nodiscard]] HttpResponse answer_request() const {
    const auto& request = parser_.get();
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {"405 Method Not Allowed", "use GET\n"};
    }
    const auto path = request.target().substr(0, request.target().find('?'));
    if (path == "/metrics") return {"200 OK", format_metrics(shared_, connections_)};
    if (path == "/healthz") return check_health(shared_, connections_);
    return {"404 Not Found", "use /metrics or /healthz\n"};
  }

  FileDescriptor socket_;
  const SharedState& shared_;
  const ConnectionTable& connections_;
  http::request_parser<http::empty_body> parser_;
  std::string input_;
  std::string output_;
};

}  // namespace

Status run_metrics_server(int listener, const SharedState& shared,
                          const ConnectionTable& connections) {
  return serve_peers(listener, kMaxHttpConnectionCount, [&](FileDescriptor socket) {
    return std::make_unique<HttpConnection>(std::move(socket), shared, connections);
  });
}

}  // namespace pagepool
