#!/usr/bin/env bash
# Checks what operators install: the alert rules, the archives, the Dockerfile's sources and the systemd units.
set -euo pipefail
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

promtool check config prometheus.yml
promtool test rules alerts_test.yml fleet-alerts_test.yml

RELEASE=checked ./build.sh "$work"
tar -C "$work" -xzf "$work/ledgerlock-linux-$(go env GOARCH).tar.gz" --strip-components=1
"$work/ledgerlock" version | grep '^ledgerlock [0-9.]*+checked,'
bash -n "$work/completions/ledgerlock.bash"

# The Dockerfile builds from only what .dockerignore lets in.
mkdir "$work/context"
sed -n 's/^!//p' ../.dockerignore | while read -r pattern; do compgen -G "../$pattern"; done | xargs cp -r -t "$work/context"
CGO_ENABLED=0 go -C "$work/context" build -trimpath -o /dev/null ./cmd/ledgerlock

# systemd-analyze looks for the program, and only warns of a misspelt setting.
for unit in "$work"/*.service; do
	sed -i "s|/usr/local/bin|$work|" "$unit"
	systemd-analyze verify --recursive-errors=no "$unit"
done

# One host may run all of the units.
[[ $(sed -n 's/^Environment=LEDGERLOCK_METRICS=//p' "$work"/*.service | sort -u | wc -l) == 4 ]]
