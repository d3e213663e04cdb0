#!/usr/bin/env bash
# Builds static binaries for amd64 and arm64, and packs each with its units, alert rules and shell completions.
# Usage: [RELEASE=NAME] packaging/build.sh [DIRECTORY]    The defaults are from git describe, and dist.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${1:-dist}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$root"
mkdir -p "$out"

release=${RELEASE:-$(git describe --tags --always --dirty)}
build() {
	CGO_ENABLED=0 go build -trimpath -ldflags "-X $(go list -m)/internal/server/monitor.build=$release" -o "$1" ./cmd/ledgerlock
}

build "$work/native"
for arch in amd64 arm64; do
	name=ledgerlock-linux-$arch
	mkdir -p "$work/$name/completions"
	GOOS=linux GOARCH=$arch build "$work/$name/ledgerlock"
	cp packaging/{*.service,*.sysusers,alerts.yml,fleet-alerts.yml,dashboard.json,prometheus.yml} "$work/$name"
	packaging/anchor-unit.sh >"$work/$name/ledgerlock-anchor@.service"
	for shell in bash zsh fish; do
		"$work/native" completion $shell >"$work/$name/completions/ledgerlock.$shell"
	done
	# The same commit gives the same bytes.
	tar -C "$work" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner --mode=go=rX -czf "$out/$name.tar.gz" "$name"
done
cd "$out"
sha256sum ledgerlock-linux-*.tar.gz | tee SHA256SUMS
