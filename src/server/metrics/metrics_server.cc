#include "server/metrics/metrics_server.h"

#include "server/metrics/health.h"
#include "server/metrics/http_server.h"
#include "server/metrics/metrics_text.h"

namespace pagepool {

Status run_metrics_server(int listener, int retirement_socket, const SharedState& shared,
                          const ConnectionTable& connections, const DataPaths& paths) {
  return serve_http(listener, retirement_socket, [&](std::string_view path) -> HttpResponse {
    if (path == "/metrics") {
      return {"200 OK", format_metrics(shared, connections) +
                            format_health_metrics(shared, *connections.server, paths)};
    }
    if (path != "/healthz") return {"404 Not Found", "use /metrics or /healthz\n"};
    const std::optional<std::string> problem = find_health_problem(shared, *connections.server);
    return {problem ? "503 Service Unavailable" : "200 OK", problem.value_or("ok") + '\n'};
  });
}

}  // namespace pagepool
