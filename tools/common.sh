# shellcheck shell=bash
# Set-up shared by ./run and ./test, which source this file from the repository root.

fail() {
  echo "error: $*" >&2
  exit 1
}

run_apt_get() {
  local sudo_command=()
  if ((EUID != 0)); then
    command -v sudo >/dev/null || fail "apt-get $1 needs root, and sudo is not installed"
    sudo_command=(sudo)
  fi
  "${sudo_command[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# Installs the missing packages from the given sections of tools/packages.txt.
install_packages() {
  local alternatives missing_packages=()
  command -v dpkg-query >/dev/null ||
    fail "this script needs Debian; install the equivalents of tools/packages.txt and use cmake"
  while read -ra alternatives; do
    if [[ $(dpkg-query -W -f '<${db:Status-Status}>' "${alternatives[@]}" 2>&1) != *'<installed>'* ]]; then
      missing_packages+=("${alternatives[0]}")
    fi
  done < <(awk -v sections="$*" '
    /^\[/ { selected = index(sections, substr($1, 2, length($1) - 2)); next }
    selected && /^[a-z0-9]/ { gsub(/\|/, " "); print }' tools/packages.txt)
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  run_apt_get update
  run_apt_get install --no-install-recommends --no-remove "${missing_packages[@]}"
}

# Usage: configure_build BUILD_DIRECTORY [CMAKE_OPTION]...
configure_build() {
  # The variable, unlike -G, leaves the generator of an existing build directory unchanged.
  CMAKE_GENERATOR=Ninja cmake -B "$1" --log-level=WARNING "${@:2}"
}

# Usage: build_target BUILD_DIRECTORY TARGET [CMAKE_OPTION]...
build_target() {
  configure_build "$1" "${@:3}"
  nice cmake --build "$1" --target "$2" --parallel "$job_count"
}

job_count=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}
