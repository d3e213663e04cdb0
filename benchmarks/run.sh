#!/usr/bin/env bash
# Usage: run.sh [flags of compare; --help lists them] [-- flags of "ledgerlock bench"]
#
# Builds Ledgerlock and the benchmark, installs the peers that are needed, and compares them on this machine.
#
#   PEERS_DIR  where the peers are installed (default: ledgerlock-peers in the temporary directory).
#              Set it to nothing to take postgres (18 or later), pgbouncer, valkey-server, etcd and nats-server from PATH.
set -euo pipefail

here=$(dirname "$(realpath "$0")")
go build -C "$here" -o "$here/bin/" ./peer ./compare
PATH=$here/bin:$PATH exec compare --scripts "$here" --peers "${PEERS_DIR-${TMPDIR:-/tmp}/ledgerlock-peers}" "$@"
