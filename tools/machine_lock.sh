# shellcheck shell=bash
# The lock that lets timed tests run while no other ./test uses the machine.

machine_lock_directory=/run/lock/pagepool-test

# Prints the directory and the command line of each ./test that holds the lock.
list_machine_lock_holders() {
  local process
  grep --files-with-matches --line-regexp test /proc/[0-9]*/comm | while read -r process; do
    process=${process%/comm}
    grep --quiet '^lock:.*FLOCK' "$process/fdinfo/8" &&
      echo "  $(readlink "$process/cwd"): $(tr '\0' ' ' <"$process/cmdline")"
  done | sort --unique
}

# Usage: acquire_machine_lock shared|exclusive
# Replaces the mode that this shell holds, until it exits. A waiting request delays no other.
acquire_machine_lock() {
  if [[ -z ${is_machine_lock_open-} ]]; then
    mkdir --parents "$machine_lock_directory"
    exec 8<"$machine_lock_directory"
    is_machine_lock_open=1
  fi
  local start_time_s=$SECONDS
  flock "--$1" --nonblock 8 && return
  until
    echo "waiting for the $1 lock on $machine_lock_directory ($((SECONDS - start_time_s)) s), held by:"
    list_machine_lock_holders 2>/dev/null || true
    flock "--$1" --timeout 60 8
  do :; done
}
