#pragma once

#include "cli/command.h"

namespace pagepool {

CommandDefinition define_checkpoint_command;

struct CommandEntry {
  const char* group;  // The name of an earlier entry, or "" for a top-level subcommand.
  const char* name;
  CommandDefinition* define;  // nullptr for a group of subcommands.
  const char* description;
};

// In the order of --help.
inline constexpr CommandEntry kCommandTable[] = {
    {"", "checkpoint", define_checkpoint_command, "Copy every dirty page to its volume file"},
    {"", "volume", nullptr, "Manage volumes"},
};

}  // namespace pagepool
