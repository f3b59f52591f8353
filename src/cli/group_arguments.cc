#include "cli/group_arguments.h"

#include <CLI/CLI.hpp>

#include "base/log.h"
#include "cli/options.h"

namespace pagepool {

void add_group_options(CLI::App& command, GroupOptions& options) {
  add_text_option(command, "--group", options.name, "Replicate with the members of this group")
      ->type_name("NAME");
  add_address_option(command, "--advertise", options.advertised_address,
                     "HOST:PORT at which members and clients reach --listen (default: --listen)");
  add_count_option(command, "--min-copies", options.min_copy_count,
                   "Fewest members that must have a write before it is acknowledged");
  add_text_option(command, "--peer-ca-file", options.peer_ca_path,
                  "Reach the other members through TLS, and trust these PEM certificates")
      ->type_name("FILE");
  add_flag(command, "--allow-plaintext-peers", options.allows_plaintext_peers,
           "Reach the other members without TLS even at an address other than loopback");
  EtcdOptions& etcd = options.etcd;
  const auto store_endpoints = [&etcd](const std::string& text) {
    const auto endpoints = parse_etcd_endpoints(text);
    if (!endpoints)
      throw CLI::ValidationError(escape_control_characters(endpoints.error().message));
    etcd.endpoints = *endpoints;
  };
  command.add_option_function<std::string>("--etcd", store_endpoints, "etcd servers of --group")
      ->type_name("URL[,URL]");
  add_text_option(command, "--etcd-user", etcd.user, "User name for etcd")->type_name("NAME");
  add_password_file_option(command, "--etcd-password-file", etcd.password,
                           "File with the password of --etcd-user");
  add_text_option(command, "--etcd-ca-file", etcd.ca_path,
                  "PEM certificates that etcd's must match")
      ->type_name("FILE");
  add_text_option(command, "--etcd-certificate-file", etcd.certificate_path,
                  "PEM client certificate chain for etcd")
      ->type_name("FILE");
  add_text_option(command, "--etcd-key-file", etcd.key_path, "PEM private key for etcd")
      ->type_name("FILE");
}

void resolve_group_options(ServerOptions& options) {
  GroupOptions& group = options.group;
  if (group.name.empty()) return;
  if (group.advertised_address == SocketAddress{})
    group.advertised_address =
        group.peer_ca_path.empty() ? options.listen_address : options.tls_address;
  group.peer_password = options.passwords.full;
  // A member with an empty directory answers nothing until it has copied the group's pages.
  group.may_create_group = std::exchange(options.instance.allow_creation, true);
}

}  // namespace pagepool
