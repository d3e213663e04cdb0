#!/usr/bin/env bash
# Usage: features.sh LEDGERLOCK [BASE_PORT]
#
# Takes directories of three shapes through bundles and approvals, to an agent and a gateway, and then replaces an appliance.
# It prints each step's milliseconds in three rounds. Each round changes about half of the lines, and checks what has arrived.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=$(realpath "$1")
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
cd "$work"
export LEDGERLOCK_PROFILE=$work/cluster/admin.toml XDG_STATE_HOME=$work/state
ledgerlock() { "$ledgerlock" "$@"; }

declare -A times
steps=()
timed() { # STEP COMMAND...
	local began=${EPOCHREALTIME/./}
	"${@:2}" >out 2>err || { cat err >&2 && exit 1; }
	[[ -v times[$1] ]] || steps+=("$1")
	times[$1]+=" $(((${EPOCHREALTIME/./} - began) / 1000))"
}
report() {
	echo "$1"
	for step in "${steps[@]}"; do printf '  %-26s%s\n' "$step" "${times[$step]}"; done
	times=() steps=()
}

# render FILES LINES writes lines of 32 bytes to source/, of which three in ten are random.
render() {
	mkdir -p source
	awk -v files="$1" -v lines="$2" -v seed="$SRANDOM" 'BEGIN {
		srand(seed % 1e9)
		for (f = 0; f < files; f++) {
			for (l = 0; l < lines; l++) printf "peer %08d metric %010d\n", l, (rand() < 0.7 ? f : rand() * 1e9) >("source/" f ".conf")
			close("source/" f ".conf")
		}
	}'
}
# review exits 1 as it shows a change, and leaves a token.
review() { ledgerlock approve sign --trust trust "$@" || grep -q -e --confirm out err; }
token() { grep -oh -e '--confirm [0-9a-z][^ ]*' out err | tail -n 1 | cut -d' ' -f2; }
install() { ledgerlock commit "$@" && read -r -t 60 -u "$hooks"; }
gateway() { curl --silent --show-error --fail --unix-socket gateway.sock "${@:2}" "http://localhost/v1/objects/$1"; }

ledgerlock init --dir cluster --base-port "${2:-7400}" >log 2>&1
for machine in cluster/{anchor,node}-*; do "$ledgerlock" serve "$machine" 2>>log & done
ledgerlock status --wait 30s >>log
"$ledgerlock" gateway --listen ./gateway.sock >>log 2>&1 &
for name in root spare ann bob; do ssh-keygen -q -t ed25519 -N '' -C $name -f $name; done
{ echo need 1 && cat root.pub spare.pub; } >trust
{ echo prefix site/ && echo need 1 && cat ann.pub bob.pub; } >approvers
ledgerlock approve policy --trust trust approvers --number 1 --out policy >>log
ssh-keygen -q -Y sign -n ledgerlock-policy -f root <policy/policy >policy/root.sig
mkfifo hooks
exec {hooks}<>hooks

for shape in "2 16" "990 30" "1 30000"; do
	read -r files lines <<<"$shape"
	name=f$files
	"$ledgerlock" agent "plain/$name" --dir "$name-plain" --check true --exec "echo >$work/hooks" >>log 2>&1 &
	"$ledgerlock" agent "site/$name" --dir "$name-approved" --check true --exec "echo >$work/hooks" --trust trust >>log 2>&1 &
	for _ in 1 2 3; do
		render "$files" "$lines"
		timed "commit DIR" ledgerlock commit "alone/$name" source
		timed "get --unpack" ledgerlock get "alone/$name" --unpack unpacked
		timed "commit, until the hook" install "plain/$name" source
		timed "approve new" ledgerlock approve new --trust trust source --prefix site/ --match "site/$name" --policy policy --out change
		timed "approve sign, to review" review change --key ann
		timed "approve sign --confirm" ledgerlock approve sign --trust trust change --key ann --confirm "$(token)"
		timed "approve pack" ledgerlock approve pack --trust trust change --out packed
		timed "approved, until the hook" install "site/$name" packed
		timed "gateway PUT" gateway "other/$name" --upload-file packed --header "Idempotency-Key: $(ledgerlock id)"
		timed "gateway GET" gateway "site/$name"
		cmp out packed
		for copy in unpacked "$name-plain" "$name-approved"; do diff --recursive source "$copy/"; done
		rm -r source unpacked change packed
	done
	report "$files files of $lines lines"
done

ledgerlock enroll a17 --write site/a17/ --out a17.toml >>log 2>&1
for round in 1 2 3; do
	timed "token create --replace" ledgerlock token create --name a17 --replace
	mv out a17.token
	timed "join, replacing" ledgerlock join a17 --token-file a17.token --out "a17-$round.toml"
	timed "label" ledgerlock label a17 "ring=$round"
	timed "record check" ledgerlock record check
done
report "one name"
