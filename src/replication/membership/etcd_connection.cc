#include "replication/membership/etcd_connection.h"

#include <openssl/evp.h>
#include <openssl/ssl.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <ctime>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/log.h"

namespace pagepool {
namespace {

namespace http = boost::beast::http;
using Json = nlohmann::json;

constexpr std::size_t kMaxEtcdReplyBytes = 4 * kMiB;  // The metrics have over 100 KiB.
// An HTTP proxy can keep a paused member's connection open while etcd is restored.
constexpr Duration kMaxEtcdIdleTime = std::chrono::seconds(2);

// No restore of etcd takes less time.
constexpr Duration kMinEtcdRestoreTime = std::chrono::milliseconds(200);

// `convert` is EVP_EncodeBlock or EVP_DecodeBlock.
std::string convert_base64(std::string_view input, decltype(EVP_EncodeBlock)* convert) {
  std::string output(2 * input.size() + 4, '\0');
  const int size_bytes =
      convert(reinterpret_cast<unsigned char*>(output.data()),
              reinterpret_cast<const unsigned char*>(input.data()), static_cast<int>(input.size()));
  output.resize(std::max(size_bytes, 0));
  output.erase(output.find_last_not_of('\0') + 1);  // Padding decodes to NUL.
  return output;
}

// The gateway sends 64-bit integers as strings, and omits those that are 0.
Result<std::uint64_t> parse_integer_field(const Json& object, const char* name) {
  return parse_unsigned(object.value(name, "0"));
}

// Returns 0 if `metrics` lacks `name`.
double parse_metric(const std::string& metrics, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  const std::size_t offset = metrics.find(prefix);
  return offset == std::string::npos ? 0 : std::strtod(&metrics[offset + prefix.size()], nullptr);
}

}  // namespace

Result<TlsContext> load_etcd_tls_context(const EtcdOptions& options) {
  if (options.ca_path.empty()) return TlsContext();
  PAGEPOOL_ASSIGN(TlsContext context, load_tls_context(options.ca_path));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);  // The newest that etcd 3.4 offers.
  if (!options.certificate_path.empty() &&
      (SSL_CTX_use_certificate_chain_file(context.get(), options.certificate_path.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), options.key_path.c_str(), SSL_FILETYPE_PEM) !=
           1)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the certificate {} and key {}: {}",
                      options.certificate_path, options.key_path, describe_tls_error());
  }
  return context;
}

Result<StoredValue> EtcdConnection::run_request(const std::optional<StoredValue>& replacement,
                                                Duration timeout) {
  deadline_ = std::chrono::steady_clock::now() + timeout;
  if (options_.detects_restarts &&
      std::chrono::steady_clock::now() - reply_time_ > kMaxEtcdIdleTime)
    stream_.reset();
  while (true) {
    const bool was_open = stream_.has_value();
    Result<StoredValue> value = run_transaction(replacement);
    if (value) {
      if (options_.detects_restarts && !std::exchange(has_requested_metrics_, true))
        read_server_metrics();
      reply_time_ = std::chrono::steady_clock::now();
      value->server_uptime = reply_time_ - server_start_time_;
      value->server.start_unix_time_ms = server_start_unix_time_ms_;
      value->server.raft_index_offset = raft_index_offset_;
      return value;
    }
    stream_.reset();
    // The server may have closed an idle connection, or its token may have expired.
    if (was_open && value.error().code != ErrorCode::kTimeout) continue;
    return make_error(value.error().code, "the request to etcd at {} failed: {}",
                      format_socket_address(endpoint_.address),
                      escape_control_characters(value.error().message));
  }
}

// The files are read each time, so that renewed certificates need no restart.
Status EtcdConnection::open_stream() {
  PAGEPOOL_ASSIGN(
      FileDescriptor socket,
      connect_to_address(endpoint_.address, deadline_ - std::chrono::steady_clock::now()));
  stream_.emplace(std::move(socket));
  has_requested_metrics_ = false;
  if (endpoint_.uses_tls) {
    PAGEPOOL_ASSIGN(const TlsContext context, load_etcd_tls_context(options_));
    PAGEPOOL_TRY(stream_->start_tls(context, endpoint_.address.host, deadline_));
  }
  token_.clear();
  if (options_.user.empty()) return {};
  PAGEPOOL_ASSIGN(const Json reply,
                  post_json("/v3/auth/authenticate",
                            {{"name", options_.user}, {"password", options_.password}}));
  token_ = reply.at("token");
  return {};
}

// Without the metric, only this connection shows for how long the server has run.
void EtcdConnection::read_server_metrics() {
  constexpr double kRoundingErrorSeconds = 1;  // The metric is based on a boot time in seconds.
  server_start_time_ = std::chrono::steady_clock::now();
  server_start_unix_time_ms_ = 0;
  raft_index_offset_.reset();
  // A proxy can close the connection on which it refuses this path.
  EtcdConnection probe(options_, endpoint_, key_);
  probe.options_.user.clear();
  probe.deadline_ = deadline_;
  if (!probe.open_stream()) return;
  const Result<HttpReply> reply = probe.exchange_messages("/metrics", /*body=*/"");
  if (!reply) return;
  const double raft_index = parse_metric(reply->body, "etcd_server_proposals_committed_total");
  if (raft_index > 0 && raft_index < static_cast<double>(INT64_MAX))
    raft_index_offset_ =
        static_cast<std::int64_t>(static_cast<std::uint64_t>(raft_index) - store_revision_);
  std::tm date{};
  if (::strptime(reply->date.c_str(), "%a, %d %b %Y %T GMT", &date) == nullptr) return;
  const double start_s = parse_metric(reply->body, "process_start_time_seconds");
  const double uptime_s = static_cast<double>(::timegm(&date)) - start_s - kRoundingErrorSeconds;
  if (start_s > 0 && start_s < UINT32_MAX) {
    server_start_unix_time_ms_ = static_cast<std::uint64_t>(1000 * start_s);
    const std::chrono::milliseconds uptime(static_cast<std::int64_t>(1000 * uptime_s));
    server_start_time_ = std::min(server_start_time_, std::chrono::steady_clock::now() - uptime);
  }
}

Result<StoredValue> EtcdConnection::run_transaction(
    const std::optional<StoredValue>& replacement) try {
  if (!stream_) PAGEPOOL_TRY(open_stream());
  const std::string key = convert_base64(key_, EVP_EncodeBlock);
  const Json read = {{"request_range", {{"key", key}}}};
  const bool is_server_known = !options_.detects_restarts || has_requested_metrics_ ||
                               std::chrono::steady_clock::now() - reply_time_ < kMinEtcdRestoreTime;
  Json transaction;
  if (replacement && (is_server_known || replacement->revision == make_write_probe().revision)) {
    transaction["compare"].push_back({{"key", key},
                                      {"target", "MOD"},
                                      {"result", "EQUAL"},
                                      {"mod_revision", std::to_string(replacement->revision)}});
    const std::string value = convert_base64(replacement->text, EVP_EncodeBlock);
    transaction["success"].push_back({{"request_put", {{"key", key}, {"value", value}}}});
    transaction["failure"].push_back(read);
  }
  transaction["success"].push_back(read);
  PAGEPOOL_ASSIGN(const Json reply, post_json("/v3/kv/txn", transaction));
  const Json& responses = reply.at("responses");
  const Json& range = responses.at(responses.size() - 1).at("response_range");
  StoredValue value;
  const Json header = reply.value("header", Json::object());
  PAGEPOOL_ASSIGN(value.server.cluster_id, parse_integer_field(header, "cluster_id"));
  PAGEPOOL_ASSIGN(value.server.member_id, parse_integer_field(header, "member_id"));
  PAGEPOOL_ASSIGN(store_revision_, parse_integer_field(header, "revision"));
  if (!range.contains("kvs")) return value;
  const Json& entry = range["kvs"].at(0);
  PAGEPOOL_ASSIGN(value.revision, parse_unsigned(entry.at("mod_revision").get<std::string>()));
  PAGEPOOL_ASSIGN(value.write_count, parse_integer_field(entry, "version"));
  value.text = convert_base64(entry.value("value", ""), EVP_DecodeBlock);
  return value;
} catch (const Json::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid JSON: {}", exception.what());
}

Result<Json> EtcdConnection::post_json(const char* path, const Json& body) {
  PAGEPOOL_ASSIGN(const HttpReply reply, exchange_messages(path, body.dump()));
  return Json::parse(reply.body);
}

Result<EtcdConnection::HttpReply> EtcdConnection::exchange_messages(const char* path,
                                                                    const std::string& body) {
  constexpr int kHttpVersion = 11;
  Stream stream = *std::exchange(stream_, std::nullopt);
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post, path,
                                           kHttpVersion, body);
  request.set(http::field::host, format_socket_address(endpoint_.address));
  if (!token_.empty()) request.set(http::field::authorization, token_);
  request.prepare_payload();
  PAGEPOOL_TRY(stream.send_bytes((std::ostringstream() << request).str(), deadline_));

  http::response_parser<http::string_body> parser;
  parser.eager(true);
  parser.body_limit(kMaxEtcdReplyBytes);
  for (std::string input; !parser.is_done();) {
    std::array<char, 4 * kKiB> buffer;
    PAGEPOOL_ASSIGN(const std::size_t size_bytes, stream.receive_bytes(buffer, deadline_));
    input.append(buffer.data(), size_bytes);
    boost::beast::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if ((error && error != http::error::need_more) || input.size() > kMaxEtcdReplyBytes) {
      return make_error(ErrorCode::kProtocol, "invalid HTTP reply: {}", error.message());
    }
  }
  stream_.emplace(std::move(stream));
  const http::response<http::string_body>& response = parser.get();
  if (response.result() != http::status::ok) {
    return make_error(ErrorCode::kUnavailable, "HTTP status {}: {}", response.result_int(),
                      response.body().substr(0, 200));
  }
  return HttpReply{std::string(response[http::field::date]), response.body()};
}

}  // namespace pagepool
