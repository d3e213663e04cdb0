package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// hosts stands in for a reader's hosts. Every address in 10.0.0.0/16 is local to the script's own network,
// and two functions take the place of systemd.
const hosts = `ip link set lo up
ip address add 10.0.0.1/16 dev lo
export LEDGERLOCK_MEMORY_DIR=$PWD/memory
mkdir memory
mount -t tmpfs -o mode=700 tmpfs memory
zones=(- a b c a b)
echo 'record = "shared/record"' >topology.toml
for i in 1 2 3; do printf '[[node]]\naddress = "10.0.0.%d:7400"\nzone = "%s"\n' $i ${zones[i]}; done >>topology.toml
for i in 1 2 3 4 5; do printf '[[anchor]]\naddress = "10.0.0.%d:7401"\nzone = "%s"\n' $i ${zones[i]}; done >>topology.toml

declare -A pids
serve() { for folder; do ledgerlock serve "$folder" >>serve.log 2>&1 & pids[${folder##*/}]=$!; done; }
stop() { for name; do kill ${pids[$name]}; wait ${pids[$name]}; done; }
`

const productionCluster = `ledgerlock init --dir prod --topology topology.toml
export LEDGERLOCK_PROFILE=$PWD/prod/admin.toml
serve prod/{node,anchor}-*
ask ledgerlock resume
ledgerlock resume --confirm $token
` + healthy + commitConfig

const healthy = "ledgerlock status --wait 2m --strict\n"

func TestTheOperatorsGuidesRunAsWritten(t *testing.T) {
	long(t)
	t.Parallel()
	unshare := []string{"unshare", "--net", "--mount", "--map-root-user"}
	if out, err := exec.Command(unshare[0], append(unshare[1:], "ip", "link", "set", "lo", "up")...).CombinedOutput(); err != nil {
		t.Skipf("several hosts need Linux's namespaces, and the program ip: %v %s", err, out)
	}
	for _, g := range []guide{{
		page:   "docs/deploying.md",
		before: "echo secret >passphrase",
		edits:  map[string]string{"ledgerlock resume\n": "serve prod/{node,anchor}-*; ask ledgerlock resume\n", "TOKEN": "$token", "/run/secrets/": ""},
		after:  commitConfig + "ledgerlock keys root new | grep ^encrypted:",
	}, {
		page:   "docs/anchors.md",
		before: productionCluster + "stop anchor-2; rm -r prod/anchor-2",
		after:  "serve prod/anchor-2\n" + healthy + "ledgerlock status | grep 10.0.1.9",
	}, {
		page:   "docs/operations.md",
		before: productionCluster + "stop node-2; cp -a prod/node-2/data newer-copy; serve prod/node-2\n" + healthy,
		edits: map[string]string{
			"systemctl stop ledgerlock@": "stop ", "systemctl start ledgerlock@": "serve ../", "/var/lib/ledgerlock": "prod", "/mnt": "../..",
		},
		after: healthy + "ls data.kept.*/store",
	}, {
		page:   "docs/scaling.md",
		before: productionCluster + `printf '[[node]]\nname = "node-1"\naddress = "10.0.0.21:7400"\n' >new.toml`,
		edits: map[string]string{
			"ledgerlock node remove":              "serve prod/node-4\n" + healthy + "ledgerlock node remove",
			"ledgerlock move /var/lib/ledgerlock": "stop node-1; ledgerlock move prod",
		},
		after: "serve prod/node-1; until ledgerlock status | grep '10.0.0.21:7400 *ok'; do sleep 0.2; done",
	}, {
		page: "docs/disaster.md",
		// The backup lacks the revocation, and the record is rolled back, so the restored cluster's access needs confirming.
		before: productionCluster + `ledgerlock enroll alice --role admin --out alice.toml
ledgerlock enroll a17 --write fleet/a17/ --out a17.toml
ledgerlock backup create backups/sunday
cp -a shared sunday
ledgerlock revoke a17 --profile alice.toml
rm -r shared; mv sunday shared
cp prod/node-1/root-keys .
stop node-{1,2,3}
fetched() {
	ask "$@"
	"$@" --confirm $token 2>restore.log &
	local command=$!
	until grep -qs 'folders are ready' restore.log; do kill -0 $command; sleep 0.1; done
	serve new/node-*
	wait $command || { cat restore.log; false; }
}`,
		edits: map[string]string{
			"ledgerlock restore --fetch --from s3://backups/ledgerlock": "fetched ledgerlock restore --fetch --from backups/sunday",

			"ledgerlock resume\n":           "stop anchor-{1..5}; serve new/anchor-*; ask ledgerlock resume\n",
			"TOKEN":                         "$token",
			"ledgerlock clients  ":          "ask ledgerlock clients ",
			"4711":                          "$token",
			"ledgerlock backup create left": "ledgerlock backup create backups/monday; ledgerlock backup create left",
		},
		after: "ledgerlock get site/7/config | cmp config.toml",
	}} {
		t.Run(filepath.Base(g.page), func(t *testing.T) {
			t.Parallel()
			runBlocks(t, g.blocks(t, hosts), unshare...)
		})
	}
}
