#include "server/metrics/http_server.h"

#include <sys/socket.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/units.h"
#include "server/peer_server.h"

namespace pagepool {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kMaxHttpConnectionCount = 64;

// Answers one request and closes the connection.
class HttpConnection final : public PeerConnection {
 public:
  HttpConnection(FileDescriptor socket, const HttpHandler& handler)
      : socket_(std::move(socket)), handler_(handler) {}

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
    return handler_({path.data(), path.size()});
  }

  FileDescriptor socket_;
  const HttpHandler& handler_;
  http::request_parser<http::empty_body> parser_;
  std::string input_;
  std::string output_;
};

}  // namespace

Status serve_http(int listener, int retirement_socket, const HttpHandler& handler) {
  return serve_peers(listener, retirement_socket, kMaxHttpConnectionCount,
                     [&](FileDescriptor socket) {
                       return std::make_unique<HttpConnection>(std::move(socket), handler);
                     });
}

}  // namespace pagepool
