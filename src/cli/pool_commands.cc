#include <memory>

#include "cli/command_table.h"
#include "cli/options.h"

namespace pagepool {

CommandAction define_checkpoint_command(CLI::App& command) {
  auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  return [options]() -> Result<ExitCode> {
    PAGEPOOL_ASSIGN(Client client, Client::connect(*options));
    PAGEPOOL_TRY(client.run_command({"POOL.CHECKPOINT"}, std::chrono::hours(1)));
    return ExitCode::kSuccess;
  };
}

}  // namespace pagepool
