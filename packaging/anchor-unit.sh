#!/usr/bin/env bash
# Prints ledgerlock-anchor@.service. It is the node's unit with a port for metrics and an environment of its own, so that both can run on one host.
set -euo pipefail
sed -e '1c # One anchor. The instance is the name of its folder: ledgerlock-anchor@anchor-1 serves /var/lib/ledgerlock/anchor-1.' \
	-e 's/127.0.0.1:7410/127.0.0.1:7412/' \
	-e 's|/etc/default/ledgerlock$|&-anchor|' \
	"$(dirname "$0")/ledgerlock@.service"
