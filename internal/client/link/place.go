package link

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Here returns the place of this process, by which the nodes tell a clone from a second connection.
// Only Linux names the machine. It draws a new ID at each boot, so copies of one disk differ in it.
var Here = sync.OnceValue(func() *pb.Place {
	here := &pb.Place{Process: shortDigest([]byte(rand.Text()))}
	if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		here.Machine = shortDigest(boot)
	}
	return here
})

func shortDigest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// RunsAt has the pool tell each node its place, which may be nil. It comes before the first call.
func (p *Pool) RunsAt(place *pb.Place) { p.place = place }

// WatchesAs has each watch name an agent, so that a node has seen the agent before it sends it a version. It comes before the first call.
func (p *Pool) WatchesAs(marker string, owesReport func() bool) { p.agent, p.owes = marker, owesReport }
