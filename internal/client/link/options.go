package link

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Options are what a pool's owner may set between New and the first call. Each but Disowned may be left at its zero value.
type Options struct {
	// ReadAddresses reads the profile's addresses again. It may wait.
	ReadAddresses func() []string
	// Homes keeps the node to dial first.
	Homes HomeMemory
	// Disowned has the nodes to refuse. Pools may share it. New sets one that is kept only in memory.
	Disowned *knowledge.Disowned
	// Renewer keeps the client's certificate valid.
	Renewer Renewer

	// Proofs answers a node that asks for them.
	Proofs Proofs
	// Acknowledgement returns the losses that this machine has acknowledged. Every request carries them.
	Acknowledgement func() *pb.OwnAcknowledgement
	// Place is told to each node.
	Place *pb.Place
	// Agent and OwesReport are as in a pb.Watch. Each watch has them, so that a node has seen the agent before it sends it a version.
	Agent      string
	OwesReport func() bool

	// OnAnswer is told how each reply to a call has come. It must not wait.
	OnAnswer func(byDatagram bool)
	// OnLease is told whenever a node says that it holds a watch by the lease. It must not wait.
	OnLease func()
	// AfterClose is called at the end of Close.
	AfterClose func()
}

// Proofs returns a client's latest proof of each shard. It may wait.
type Proofs func(context.Context) []*pb.Proof

// LatestProofs returns those, if the pool has any. It may wait.
func (p *Pool) LatestProofs(ctx context.Context) []*pb.Proof {
	if p.Proofs == nil {
		return nil
	}
	return p.Proofs(ctx)
}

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
