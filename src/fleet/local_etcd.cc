#include "fleet/local_etcd.h"

namespace pagepool {

Result<ReservedAddress> ReservedAddress::reserve_loopback_port(std::uint16_t port) {
  SocketAddress address{.host = "127.0.0.1", .port = port};
  PAGEPOOL_ASSIGN(FileDescriptor reservation, bind_to_address(address));
  PAGEPOOL_ASSIGN(address.port, get_local_port(reservation.get()));
  return ReservedAddress{address, std::move(reservation)};
}

Result<LocalEtcd> LocalEtcd::start_server(const std::string& directory) {
  PAGEPOOL_ASSIGN(ReservedAddress client, ReservedAddress::reserve_loopback_port());
  PAGEPOOL_ASSIGN(ReservedAddress peer, ReservedAddress::reserve_loopback_port());
  const std::string url = "http://" + format_socket_address(client.address);
  const std::string peer_url = "http://" + format_socket_address(peer.address);
  const ChildOptions options{
      .executable_path = "/usr/bin/env",
      .arguments = {"etcd", "--data-dir=" + directory + "/etcd", "--listen-client-urls=" + url,
                    "--advertise-client-urls=" + url, "--listen-peer-urls=" + peer_url,
                    "--initial-advertise-peer-urls=" + peer_url,
                    "--initial-cluster=default=" + peer_url},
      .log_path = directory + "/etcd.log"};
  PAGEPOOL_ASSIGN(ChildProcess process, ChildProcess::spawn(options));
  return LocalEtcd{url, std::move(client), std::move(peer), std::move(process)};
}

}  // namespace pagepool
