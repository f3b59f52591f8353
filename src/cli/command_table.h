#pragma once

#include "cli/command.h"

namespace pagepool {

CommandDefinition define_serve_command;
CommandDefinition define_status_command;
CommandDefinition define_processes_command;
CommandDefinition define_history_command;
CommandDefinition define_slowlog_command;
CommandDefinition define_resize_command;
CommandDefinition define_workers_command;
CommandDefinition define_checkpoint_command;
CommandDefinition define_restart_command;
CommandDefinition define_promote_command;
CommandDefinition define_volume_create_command;
CommandDefinition define_volume_list_command;
CommandDefinition define_volume_resize_command;
CommandDefinition define_volume_rename_command;
CommandDefinition define_volume_delete_command;
CommandDefinition define_volume_adopt_command;
CommandDefinition define_volume_export_command;
CommandDefinition define_backup_command;
CommandDefinition define_restore_command;
CommandDefinition define_salvage_command;
CommandDefinition define_verify_command;
CommandDefinition define_bench_command;
CommandDefinition define_check_host_command;
CommandDefinition define_fleet_up_command;
CommandDefinition define_fleet_status_command;
CommandDefinition define_fleet_resize_command;
CommandDefinition define_fleet_restart_command;
CommandDefinition define_fleet_autoscale_command;
CommandDefinition define_fleet_soak_command;
CommandDefinition define_fleet_verdict_command;

struct CommandEntry {
  const char* group;  // The name of an earlier entry, or "" for a top-level subcommand.
  const char* name;
  CommandDefinition* define;  // nullptr for a group of subcommands.
  const char* description;
};

// In the order of --help.
inline constexpr CommandEntry kCommandTable[] = {
    {"", "serve", define_serve_command, "Run a server in the foreground"},
    {"", "status", define_status_command, "Show the generation, size and counters of a server"},
    {"", "processes", define_processes_command, "List the processes that map the pool"},
    {"", "history", define_history_command, "List past resizes and kills with their causes"},
    {"", "slowlog", define_slowlog_command, "List recent slow requests and what they waited for"},
    {"", "resize", define_resize_command, "Grow or shrink the pool"},
    {"", "workers", define_workers_command, "Change the number of worker processes"},
    {"", "checkpoint", define_checkpoint_command, "Copy every dirty page to its volume file"},
    {"", "restart", define_restart_command,
     "Switch to the installed binary and config file, keeping the clients"},
    {"", "promote", define_promote_command, "Make a member the primary of its group"},
    {"", "volume", nullptr, "Manage volumes"},
    {"volume", "create", define_volume_create_command, "Create a volume whose pages are all zeros"},
    {"volume", "list", define_volume_list_command, "List the volumes"},
    {"volume", "resize", define_volume_resize_command,
     "Extend a volume, or discard its last pages"},
    {"volume", "rename", define_volume_rename_command, "Rename a volume"},
    {"volume", "delete", define_volume_delete_command, "Delete a volume and its pages"},
    {"volume", "adopt", define_volume_adopt_command, "Turn a file into a volume without a copy"},
    {"volume", "export", define_volume_export_command, "Write a volume to a file"},
    {"", "backup", define_backup_command, "Copy a running instance, consistent at one LSN"},
    {"", "restore", define_restore_command, "Create a data directory from a backup"},
    {"", "salvage", define_salvage_command, "Keep the volumes of an instance whose log is lost"},
    {"", "verify", define_verify_command, "Check every page of a stopped instance or a backup"},
    {"", "bench", define_bench_command, "Run a load and check every reply"},
    {"", "check-host", define_check_host_command, "Check this host's memory, limits and disk"},
    {"", "fleet", nullptr, "Control many servers at once"},
    {"fleet", "up", define_fleet_up_command,
     "Run several instances on this machine and write their hosts file"},
    {"fleet", "status", define_fleet_status_command, "Show the status of every host"},
    {"fleet", "resize", define_fleet_resize_command, "Resize the pool of every host"},
    {"fleet", "restart", define_fleet_restart_command,
     "Restart a few hosts at a time, and stop at the first failure"},
    {"fleet", "autoscale", define_fleet_autoscale_command,
     "Keep each pool at the size that gives a target miss ratio"},
    {"fleet", "soak", define_fleet_soak_command,
     "Run verified load on every host and judge each promise"},
    {"fleet", "verdict", define_fleet_verdict_command,
     "Judge each promise from the reports of earlier runs"},
};

}  // namespace pagepool
