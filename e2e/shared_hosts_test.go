package e2e

import (
	"os/exec"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/manual"
)

// threeHosts has a node and an anchor on each. After a snapshot a host runs on copies of its disks,
// and swap returns the originals, which its anchor can't tell from its own.
const threeHosts = `echo 'record = "shared/record"' >topology.toml
for i in 1 2 3; do printf '[[node]]\naddress = "10.0.0.%d:7400"\n[[anchor]]\naddress = "10.0.0.%d:7401"\n' $i $i; done >>topology.toml
memory=$LEDGERLOCK_MEMORY_DIR
serve() {
	for folder; do
		mkdir -p $memory/${folder##*-}
		LEDGERLOCK_MEMORY_DIR=$memory/${folder##*-} ledgerlock serve "$folder" >>serve.log 2>&1 & pids[${folder##*/}]=$!
	done
}
on() { for i; do serve prod/{node,anchor}-$i; done; }
off() { for i; do kill -9 ${pids[node-$i]} ${pids[anchor-$i]}; wait ${pids[node-$i]} ${pids[anchor-$i]} || rm -r $memory/$i; done; }
swap() { for i; do for d in prod/{node,anchor}-$i/data; do mv $d $d.swap; mv $d.other $d; mv $d.swap $d.other; done; done; }
snapshot() {
	stop {node,anchor}-$1
	for d in prod/{node,anchor}-$1/data; do rm -rf $d.other; cp -a $d $d.other; done
	swap $1; on $1
	` + healthy + `}
change() { for i in 1 2 3; do echo $1 | ledgerlock commit site/7/config -; done; }
holds() { [[ $(ledgerlock get site/7/config --timeout 2m) == $1 ]]; }
`

func TestThreeHostsMakeACluster(t *testing.T) {
	long(t)
	t.Parallel()
	unshare := []string{"unshare", "--net", "--mount", "--map-root-user"}
	if out, err := exec.Command(unshare[0], append(unshare[1:], "ip", "link", "set", "lo", "up")...).CombinedOutput(); err != nil {
		t.Skipf("several hosts need Linux's namespaces, and the program ip: %v %s", err, out)
	}
	runBlocks(t, []manual.Block{{Info: "sh", Text: reader + hosts + threeHosts + productionCluster + `
# One host is put back, and repairs itself.
snapshot 1; change one
off 1; swap 1; on 1
holds one
` + healthy + `
# Two are, and resume offers no token until their disks have been returned.
snapshot 1; snapshot 2; change two
off 1 2; swap 1 2; on 1 2
until ledgerlock resume 2>&1 | tee asked | grep -- --anchors-not-restored; do sleep 0.2; done
if grep -- --confirm asked; then false; fi
ledgerlock resume --anchors-not-restored 2>&1 | grep 'no anchor was put back together with the node on its host'
off 1 2; swap 1 2; on 1 2
confirmed ledgerlock resume --moved # An older copy of each anchor has run since.
holds two
` + healthy + `
# One is dead, and another reboots.
off 3; change three
off 1; on 1
confirmed ledgerlock resume --without anchor-3
holds three
kill $(jobs -pr)
wait
`}}, unshare...)
}
