#include "cli/options.h"

#include <CLI/CLI.hpp>
#include <charconv>
#include <filesystem>

#include "base/log.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

// `parse` maps the option's text to a Result whose value can be assigned to `value`.
template <typename Value, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value,
                               const std::string& description, Parser parse) {
  const auto store_value = [name, &value, parse](const std::string& text) {
    auto parsed = parse(text);
    if (!parsed)
      throw CLI::ValidationError(name, escape_control_characters(parsed.error().message));
    value = std::move(*parsed);
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

Result<double> parse_ratio(std::string_view text) {
  const bool is_percentage = text.ends_with('%');
  const char* number_end = text.end() - (is_percentage ? 1 : 0);
  double ratio = 0;
  const auto [parsed_end, error] = std::from_chars(text.begin(), number_end, ratio);
  if (is_percentage) ratio /= 100;
  if (error == std::errc() && parsed_end == number_end && ratio >= 0 && ratio <= 1) return ratio;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid ratio '{}': expected a value from 0 to 1, such as 0.05 or 5%", text);
}

Result<SocketAddress> parse_listen_address(const std::string& text) {
  if (CLI::detail::to_lower(text) == "none") return SocketAddress{};
  return parse_socket_address(text);
}

}  // namespace

CLI::Option* add_flag(CLI::App& command, const std::string& name, bool& value,
                      const std::string& description) {
  return command.add_flag(name, value, description);
}

CLI::Option* add_text_option(CLI::App& command, const std::string& name, std::string& value,
                             const std::string& description) {
  return command.add_option(name, value, description)->default_str(value);
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                              const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_unsigned)
      ->type_name("N")
      ->default_str(value == 0 ? "" : std::to_string(value));
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_size)
      ->type_name("SIZE")
      ->default_str(value == 0 ? "" : format_size(value));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(value == Duration::zero() ? "" : format_duration(value));
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, SocketAddress& value,
                                const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_socket_address)
      ->type_name("ADDRESS")
      ->default_str(value == SocketAddress{} ? "" : format_socket_address(value));
}

CLI::Option* add_listen_option(CLI::App& command, const std::string& name, SocketAddress& value,
                               const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_listen_address)
      ->type_name("ADDRESS|none")
      ->default_str(value == SocketAddress{} ? "none" : format_socket_address(value));
}

CLI::Option* add_password_file_option(CLI::App& command, const std::string& name,
                                      std::string& password, const std::string& description) {
  return add_parsed_option(command, name, password, description, read_password_file)
      ->type_name("FILE");
}

CLI::Option* add_text_list_option(CLI::App& command, const std::string& name,
                                  std::vector<std::string>& values,
                                  const std::string& description) {
  return command.add_option(name, values, description);
}

CLI::Option* add_ratio_option(CLI::App& command, const std::string& name, double& value,
                              const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_ratio)
      ->type_name("RATIO")
      ->default_str(value == 0 ? "" : fmt::format("{}", value));
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name,
                              std::optional<std::uint64_t>& value, const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_unsigned)->type_name("N");
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& value, const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_size)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& value, const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_duration)
      ->type_name("DURATION");
}

void add_hosts_option(CLI::App& command, std::string& hosts_path) {
  command.add_option("--hosts", hosts_path, "File with one HOST:PORT per line")->required();
}

void add_json_flag(CLI::App& command, bool& is_json) {
  add_flag(command, "--json", is_json, "Print JSON, one value per line");
}

void add_password_options(CLI::App& command, ClientOptions& options) {
  add_password_file_option(command, "--password-file", options.password,
                           "File that contains the password");
  add_flag(command, "--allow-plaintext-password", options.allows_plaintext_password,
           "Send the password without TLS even to an address other than loopback");
}

void add_credential_options(CLI::App& command, ClientOptions& options) {
  add_password_options(command, options);
  add_parsed_option(command, "--tls-ca-file", options.tls_context,
                    "Use TLS, and trust the PEM certificates in this file", load_tls_context)
      ->type_name("FILE");
}

void add_client_options(CLI::App& command, ClientOptions& options) {
  add_address_option(command, "--server", options.address,
                     "HOST:PORT or socket path of the server");
  add_credential_options(command, options);
}

void require_option(CLI::Option* option) { option->required(); }

std::string normalize_directory(const std::string& path) {
  if (path.empty()) return path;
  return (std::filesystem::weakly_canonical(std::filesystem::absolute(path)) / "").parent_path();
}

void normalize_directories(DataPaths& paths) {
  if (!paths.data_directory.empty())
    paths.configured_directory = std::filesystem::absolute(paths.data_directory);
  paths.data_directory = normalize_directory(paths.data_directory);
  paths.log_directory = normalize_directory(paths.log_directory);
  paths.state_directory = normalize_directory(paths.state_directory);
}

}  // namespace pagepool
