#!/bin/bash
# Usage: tools/check_history.sh [--duration SECONDS] [--seed N] [--members N] [OPTION]...
#
# Runs tests/history_check as root, on what `./test e2e` has built and unpacked.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PATH:$PWD/.tools/etcd-server/usr/bin:$PWD/.tools/etcd-client/usr/bin PYTHONPATH=$PWD/tests
exec tools/isolate.sh disk /usr/bin/python3 -m history_check "$@"
