#!/bin/bash
# Usage: tools/isolate.sh disk|tmpfs COMMAND [ARGUMENT]...
#
# Runs COMMAND as root in new mount, IPC, network and PID namespaces, with only a loopback device.
# The private directories below start empty, and are all on the file system of the host's /var/tmp,
# or all on one tmpfs. No process, mount, segment, cgroup or file of the run outlasts it.
set -euo pipefail

private_directories=(/var/lib/pagepool-state /tmp /var/tmp)
run_directory_prefix=/var/tmp/pagepool-test-run.

# Usage: list_cgroups RUN_DIRECTORY
# tests/harness/cgroups.py puts PAGEPOOL_TEST_RUN_ID into their names.
list_cgroups() {
  find /sys/fs/cgroup -depth -type d -path "*/pagepool-test-${1##*.}-*" 2>/dev/null || true
}

# Usage: thaw_cgroups RUN_DIRECTORY
thaw_cgroups() {
  list_cgroups "$1" | while read -r cgroup; do
    [[ ! -e $cgroup/freezer.state ]] || echo THAWED >"$cgroup/freezer.state"
  done
}

# Usage: remove_run RUN_DIRECTORY [FLOCK_OPTION]
# The first process of the namespaces holds the lock until the others have exited.
remove_run() (
  exec 7<"$1"
  flock "${@:2}" 7 || exit 0
  list_cgroups "$1" | xargs --no-run-if-empty --delimiter '\n' rmdir || true
  rm --recursive --force --one-file-system "$1"
)

# SIGKILL leaves a run's directory. A new one is not locked yet.
remove_killed_runs() {
  find "$run_directory_prefix"* -maxdepth 0 -user root -type d -mmin +1 2>/dev/null |
    while read -r directory; do
      thaw_cgroups "$directory"
      remove_run "$directory" --nonblock
    done || true
}

mount_private_directories() {
  [[ $storage == disk ]] || mount --types tmpfs tmpfs "$run_directory"
  mount --types tmpfs --mkdir tmpfs "$run_directory/dev/shm"
  # /var/tmp is last, because it hides run_directory.
  for directory in /dev/shm "${private_directories[@]}"; do
    mkdir --parents "$directory" "$run_directory$directory"
    chmod --reference "$directory" "$run_directory$directory"
    # The repository stays visible.
    [[ $PWD != "$directory"/* ]] || mount --bind --mkdir "$PWD" "$run_directory$PWD"
    mount --rbind "$run_directory$directory" "$directory"
  done
  # The default --state-dir of a server that a test starts as another user.
  export XDG_STATE_HOME=/var/tmp/user-state
  install --directory --mode 1777 "$XDG_STATE_HOME/pagepool"
  unset STATE_DIRECTORY TMPDIR
}

# A process in a frozen cgroup or file system outlives SIGKILL.
kill_all_processes() {
  trap '' INT TERM HUP
  kill -KILL -1 2>/dev/null || true
  findmnt --list --noheadings --output TARGET,SOURCE |
    awk '$1 ~ "^/tmp/" && $2 ~ "^/dev/loop" { print $1 }' |
    while read -r mount_point; do fsfreeze --unfreeze "$mount_point" 2>/dev/null || true; done
  thaw_cgroups "$run_directory"
  while kill -KILL -1 2>/dev/null; do sleep 0.01; done
  [[ -z ${PAGEPOOL_KEPT_FILES_DIR-} ]] ||
    cp --archive --one-file-system /tmp "$PAGEPOOL_KEPT_FILES_DIR/${run_directory##*.}"
}

# Ctrl-C also reaches the command, whose fixtures then restore what they changed.
wait_for_interrupted_command() {
  timeout 20 tail --pid "$command_pid" --sleep-interval 0.1 --follow /dev/null || true
  exit 130
}

run_as_first_process() {
  trap kill_all_processes EXIT
  trap 'exit 143' TERM HUP
  mount_private_directories
  ip link set lo up
  # bash would start a background command with these signals ignored and without stdin.
  PAGEPOOL_TEST_RUN_ID=${run_directory##*.} env --default-signal=INT,QUIT "$@" <&0 &
  command_pid=$!
  trap wait_for_interrupted_command INT
  wait "$command_pid"
}

storage=$1
cd -P .
if (($$ == 1)); then
  run_directory=$2
  run_as_first_process "${@:3}"
else
  remove_killed_runs
  run_directory=$(mktemp --directory "${run_directory_prefix}XXXXXX")
  trap 'trap "" INT TERM HUP; remove_run "$run_directory"' EXIT
  flock "$run_directory" unshare --mount --ipc --net --pid --mount-proc --kill-child=TERM \
    "$0" "$storage" "$run_directory" "${@:2}"
fi
