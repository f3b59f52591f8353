#include "supervisor/restart/password_changes.h"

#include "client/client.h"
#include "platform/file.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

constexpr std::string_view kReleaseWithoutPasswords = "0.4.0";
constexpr std::string_view kFullPasswordLine = "full\n";
constexpr std::string_view kControlPasswordLine = "control\n";

std::string get_changed_passwords_path(const ServerOptions& options) {
  return options.instance.paths.data_directory + "/changed_passwords";
}

// Returns the access that the running server grants for `password`.
Result<AccessLevel> query_access_level(const ServerOptions& options, const std::string& password) {
  if (password.empty()) return AccessLevel::kNone;
  PAGEPOOL_ASSIGN(Client client,
                  Client::connect({.address = {.path = options.instance.paths.get_socket_path()}}));
  PAGEPOOL_ASSIGN(Reply reply, client.send_command({"AUTH", password}));
  if (reply.text.starts_with("WRONGPASS") ||
      reply.text.starts_with("ERR this server has no password"))
    return AccessLevel::kNone;
  if (reply.type == ReplyType::kError) return convert_error_reply(reply.text);
  PAGEPOOL_ASSIGN(reply, client.send_command({"SLOWLOG", "LEN"}));
  return reply.text.starts_with("NOPERM") ? AccessLevel::kControl : AccessLevel::kFull;
}

Status write_password_changes(const ServerOptions& options) {
  const Passwords& passwords = options.passwords;
  PAGEPOOL_ASSIGN(const AccessLevel full_level, query_access_level(options, passwords.full));
  PAGEPOOL_ASSIGN(const AccessLevel control_level, query_access_level(options, passwords.control));
  std::string text;
  if (!passwords.full.empty() && full_level != AccessLevel::kFull) text += kFullPasswordLine;
  if (!passwords.control.empty() && control_level != AccessLevel::kControl)
    text += kControlPasswordLine;
  const std::string path = get_changed_passwords_path(options);
  PAGEPOOL_TRY(remove_file(path));
  if (text.empty()) return {};
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_WRONLY | O_CREAT | O_EXCL));
  return file.write_at(0, std::as_bytes(std::span(text)));
}

}  // namespace

Status record_password_changes(const Handover& handover, const ServerOptions& options) {
  if (handover.release != kReleaseWithoutPasswords) return {};
  const Status status = write_password_changes(options);
  if (status) return {};
  return make_error(status.error().code,
                    "cannot check whether a password has changed: {}; repeat the restart, or stop "
                    "and start the server",
                    status.error().message);
}

std::vector<std::string> list_previous_peer_passwords(const Handover& handover,
                                                      const ServerOptions& options) {
  if (handover.release == kReleaseWithoutPasswords || options.group.name.empty()) return {};
  // Each can cost a connection attempt.
  constexpr std::size_t kMaxPasswordCount = 4;
  std::vector<std::string> passwords = handover.previous_peer_passwords;
  passwords.insert(passwords.begin(), handover.passwords.full);
  std::erase(passwords, options.passwords.full);
  if (passwords.size() > kMaxPasswordCount) passwords.resize(kMaxPasswordCount);
  return passwords;
}

PasswordChanges take_password_changes(const Handover& handover, const ServerOptions& options) {
  const Passwords& passwords = options.passwords;
  if (handover.release != kReleaseWithoutPasswords)
    return {handover.passwords.full != passwords.full,
            handover.passwords.control != passwords.control};
  const std::string path = get_changed_passwords_path(options);
  const Result<std::string> text = read_text_file(path);
  std::ignore = remove_file(path);
  const auto may_contain = [&](std::string_view line) {
    return text ? text->find(line) != std::string::npos : text.error().code != ErrorCode::kNotFound;
  };
  return {passwords.full.empty() || may_contain(kFullPasswordLine),
          passwords.control.empty() || may_contain(kControlPasswordLine)};
}

}  // namespace pagepool
