#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagepool {

struct HttpResponse {
  std::string_view status;
  std::string body;
};

using HttpHandler = std::function<HttpResponse(std::string_view path)>;

// Answers GET and HEAD requests with plain text. Returns as serve_peers() does.
Status serve_http(int listener, int retirement_socket, const HttpHandler& handler);

}  // namespace pagepool
