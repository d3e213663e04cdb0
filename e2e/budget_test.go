package e2e

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// One enrolled client misbehaves in each way in turn, through the shard's leader and through a node that forwards.
// No node's memory may follow it, and another client must go on committing.
func TestOneClientCannotFillANodesMemory(t *testing.T) {
	long(t)
	t.Parallel()
	const object, allowedGrowth = "a1/config", 384 << 20
	c := start(t, local.Options{Shards: 1})
	path := filepath.Join(t.TempDir(), "a1.toml")
	c.admin().run(ok, "enroll", "a1", "--write", "a1/", "--out", path)
	profile, other := must(ledgerlock.LoadProfile(path)), c.client()
	must(other.Put(patient(t), object, incompressible(ledgerlock.MaxContents)))

	memory := func() (most uint64) {
		for _, node := range must(other.Admin().Status(patient(t))).Nodes {
			most = max(most, node.MemoryBytes)
		}
		return most
	}
	dial := func(ctx context.Context, address string) (transport.Stream, *transport.Conn) {
		stream := must(transport.TLS{Credentials: profile.Credentials}.Dial(ctx, address, pki.Node, patience))
		conn := transport.NewConn(host.Real, stream, new(pb.Hello))
		context.AfterFunc(ctx, conn.Close)
		return stream, conn
	}
	read := func(contents bool) *pb.Request {
		call := &pb.Read{Nonce: make([]byte, 16), Contents: contents}
		if contents {
			call.Limit = 1
		}
		return &pb.Request{Tag: 1, Object: object, Call: &pb.Request_Read{Read: call}}
	}
	flood := func(request *pb.Request) func(context.Context, string) {
		return func(ctx context.Context, address string) {
			for range 4 {
				stream, conn := dial(ctx, address)
				go func() { _, _ = io.Copy(io.Discard, stream) }()
				go func() {
					for conn.Drain(ctx, 1<<20) == nil {
						conn.Send(request)
					}
				}()
			}
		}
	}
	before := memory()
	for _, abuse := range []struct {
		name  string
		start func(ctx context.Context, address string)
	}{
		{"reads no replies", func(ctx context.Context, address string) {
			for range 30 {
				_, conn := dial(ctx, address)
				for range 100 {
					conn.Send(read(true))
				}
			}
		}},
		{"pipelines reads of the head", flood(read(false))},
		{"pipelines reads of 1 MiB", flood(read(true))},
		{"pipelines reads of 1 MiB again", flood(read(true))},
	} {
		for _, address := range profile.Addresses[:2] {
			ctx, stop := context.WithCancel(t.Context())
			abuse.start(ctx, address)
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if v := must(other.Put(patient(t), "other", []byte("served"))); v.Outcome != ledgerlock.Committed {
					t.Fatalf("while a client %s, another's commit ends as %s", abuse.name, v)
				}
				if now := memory(); now > before+allowedGrowth {
					t.Fatalf("while a client %s, a node's memory grows from %d to %d MiB", abuse.name, before>>20, now>>20)
				}
			}
			stop()
		}
	}
}
