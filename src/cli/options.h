#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/command.h"
#include "client/client.h"
#include "platform/socket.h"
#include "storage/data_paths.h"

// Typed options. A subcommand that needs no others does not have to include CLI11.
//
// A `name` without dashes declares a positional argument. An invalid value is a usage error. The
// help shows the initial `value` as the default, unless it is zero or empty.

namespace pagepool {

CLI::Option* add_flag(CLI::App& command, const std::string& name, bool& value,
                      const std::string& description);
CLI::Option* add_text_option(CLI::App& command, const std::string& name, std::string& value,
                             const std::string& description);
CLI::Option* add_count_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                              const std::string& description);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);
CLI::Option* add_address_option(CLI::App& command, const std::string& name, SocketAddress& value,
                                const std::string& description);
// Also accepts "none", which makes `value` empty.
CLI::Option* add_listen_option(CLI::App& command, const std::string& name, SocketAddress& value,
                               const std::string& description);

CLI::Option* add_text_list_option(CLI::App& command, const std::string& name,
                                  std::vector<std::string>& values, const std::string& description);
// Accepts a number from 0 to 1, or a percentage such as "5%".
CLI::Option* add_ratio_option(CLI::App& command, const std::string& name, double& value,
                              const std::string& description);

// These leave `value` empty when the option is absent.
CLI::Option* add_count_option(CLI::App& command, const std::string& name,
                              std::optional<std::uint64_t>& value, const std::string& description);
CLI::Option* add_size_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& value, const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& value, const std::string& description);

// The option takes the path of a password file; `password` receives its contents.
CLI::Option* add_password_file_option(CLI::App& command, const std::string& name,
                                      std::string& password, const std::string& description);

void add_hosts_option(CLI::App& command, std::string& hosts_path);
void add_json_flag(CLI::App& command, bool& is_json);

// Adds --password-file and --allow-plaintext-password.
void add_password_options(CLI::App& command, ClientOptions& options);

// Adds the password options and --tls-ca-file.
void add_credential_options(CLI::App& command, ClientOptions& options);

// Adds --server and the credential options.
void add_client_options(CLI::App& command, ClientOptions& options);

void require_option(CLI::Option* option);

// Returns an absolute path without a trailing slash, so that equal directories compare equal.
[[nodiscard]] std::string normalize_directory(const std::string& path);
void normalize_directories(DataPaths& paths);

}  // namespace pagepool
