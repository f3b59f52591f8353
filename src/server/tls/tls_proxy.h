#pragma once

#include <string>

#include "client/stream.h"

namespace pagepool {

struct TlsFiles {
  std::string certificate_path;  // PEM: the server's certificate, then any intermediate ones.
  std::string key_path;          // PEM, without a passphrase.
};

Result<TlsContext> load_server_tls_context(const TlsFiles& files);

// Terminates TLS for the connections of `listener`. After each handshake it sends one end of a new
// socket pair through `supervisor_socket`, and relays the plain text through the other. See
// serve_peers() for `retirement_socket`.
Status run_tls_proxy(int listener, int retirement_socket, int supervisor_socket,
                     const TlsFiles& files);

}  // namespace pagepool
