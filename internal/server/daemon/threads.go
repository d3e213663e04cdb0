package daemon

import (
	"net"
	"os"
	"runtime"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// leastThreads lets others read and reply while one waits for an fsync, even on a machine with one core.
const leastThreads = 3

// setThreads sizes Go's scheduler, unless GOMAXPROCS does. Threads beyond the cores that a process gets only spin,
// and hold up its garbage collections. So nodes on one host divide its cores, with half as many again for their peaks.
func setThreads(f *folder.Folder) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	threads := leastThreads
	if self := f.Credentials.Identity; self.Role == pki.Node {
		hosts, mine := map[string]int{}, ""
		for _, n := range f.Map.Nodes {
			host, _, _ := net.SplitHostPort(n.Address)
			if hosts[host]++; n.Name == self.Name {
				mine = host
			}
		}
		cores := runtime.GOMAXPROCS(0)
		threads = max(min(cores*3/2/max(hosts[mine], 1), cores), leastThreads)
	}
	runtime.GOMAXPROCS(threads)
}

// eventLoops is how many a node runs. Under a full load, reading and replying take a third to a half of its processor time,
// and it has more threads than cores. Each further loop makes the batches smaller, and signs its own.
func eventLoops() int { return (runtime.GOMAXPROCS(0) + 2) / 3 }
