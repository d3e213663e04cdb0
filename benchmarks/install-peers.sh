#!/usr/bin/env bash
# Usage: install-peers.sh DIR [postgres|pgbouncer|valkey|etcd|nats]...
#
# Installs the named peers, or all of them, into DIR/bin. What is already there is kept.
# PostgreSQL and Valkey come from conda-forge (this needs micromamba), and PgBouncer from Debian (this needs apt-get).
# etcd and NATS are built from their Go modules.
set -euo pipefail

dir=$(realpath -m "${1:?usage: install-peers.sh DIR [PEER]...}")
shift
(($# > 0)) || set -- postgres pgbouncer valkey etcd nats
mkdir -p "$dir/bin"

# fetch PACKAGE VERSION PROGRAM...
fetch() {
	[[ ! -x $dir/bin/$3 ]] || return 0
	micromamba create --quiet --yes --prefix "$dir/$1" --override-channels --channel conda-forge "$1=$2"
	for program in "${@:3}"; do ln -sf "../$1/bin/$program" "$dir/bin/"; done
}

# unpack PROGRAM LIBRARY... takes Debian's packages without installing them, so it needs no root and starts no service.
unpack() (
	[[ ! -x $dir/bin/$1 ]] || exit 0
	mkdir -p "$dir/$1"
	cd "$dir/$1"
	apt-get download --quiet "$@"
	for package in *.deb; do dpkg --extract "$package" .; done
	printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' "$PWD"/usr/lib/*-linux-gnu "$PWD/usr/sbin/$1" >"$dir/bin/$1"
	chmod +x "$dir/bin/$1"
)

# build PROGRAM MODULE VERSION. "go install" refuses etcd's module, so each gets a module of its own.
build() (
	[[ ! -x $dir/bin/$1 ]] || exit 0
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	cd "$scratch"
	go mod init scratch
	go get "$2@$3"
	go build -o "$dir/bin/$1" "$2"
)

for peer; do
	case $peer in
	postgres) fetch postgresql "${POSTGRES_VERSION:-18}" postgres initdb pg_basebackup ;;
	pgbouncer) unpack pgbouncer libevent-2.1-7 libc-ares2 ;;
	valkey) fetch valkey-server "${VALKEY_VERSION:-9.1}" valkey-server ;;
	etcd) build etcd go.etcd.io/etcd/server/v3 "${ETCD_VERSION:-v3.7.5}" ;;
	nats) build nats-server github.com/nats-io/nats-server/v2 "${NATS_VERSION:-v2.15.3}" ;;
	*)
		echo "install-peers.sh: $peer is not postgres, pgbouncer, valkey, etcd or nats" >&2
		exit 2
		;;
	esac
done
