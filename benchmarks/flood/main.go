// Command flood measures what one enrolled client that misbehaves costs the others, and a node's memory.
// Each way of misbehaving gets a fresh cluster with one shard, and goes through its leader and through a node that forwards.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/benchmarks/bystander"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

var (
	binaryPath  = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	duration    = flag.Duration("duration", 5*time.Second, "of each flood")
	connections = flag.Int("connections", 8, "of the client that floods")
	only        = flag.String("only", "", "run only the floods whose names contain this")
)

const object = "flood/config"

// A flood sends its requests as fast as the node takes them.
type flood struct {
	name         string
	request      func() *pb.Request
	readsReplies bool
}

func read(limit uint32) func() *pb.Request {
	request := &pb.Request{Tag: 1, Object: object, Call: &pb.Request_Read{Read: &pb.Read{Nonce: make([]byte, 16), Limit: limit, Contents: limit > 0}}}
	return func() *pb.Request { return request }
}

// zeros is sealed for each cluster.
var zeros *pb.Request

var floods = []flood{
	{"nothing", nil, false},
	{"1 MiB reads, unread", read(1), false},
	{"1 MiB reads", read(1), true},
	{"commits that unpack to 1 MiB", func() *pb.Request { return zeros }, true},
	{"head reads", read(0), true},
	{"pings", func() *pb.Request { return &pb.Request{Tag: 1, Call: &pb.Request_Ping{Ping: new(pb.Ping)}} }, true},
	{"resolves", func() *pb.Request {
		id := proof.NewID(time.Now())
		return &pb.Request{Tag: 1, Object: object, Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id[:]}}}
	}, true},
}

func main() {
	flag.Parse()
	for _, f := range floods {
		if !strings.Contains(f.name, *only) {
			continue
		}
		if err := f.measure(context.Background()); err != nil {
			log.Fatal(err)
		}
	}
}

func (f flood) measure(ctx context.Context) error {
	cluster, err := local.Start(ctx, local.Options{Binary: *binaryPath, Shards: 1})
	if err != nil {
		return err
	}
	defer cluster.Close()
	other, err := ledgerlock.New(cluster.AdminProfile(), ledgerlock.WithStateDir(cluster.Path("state")))
	if err != nil {
		return err
	}
	defer other.Close()
	if _, err := other.Put(ctx, object, make([]byte, ledgerlock.MaxContents), ledgerlock.Uncompressed()); err != nil {
		return err
	}
	profile, err := enrolment.Enroll(cluster.AdminProfile(), "flood", nil, []string{object})
	if err != nil {
		return err
	}
	if zeros, err = sealZeros(ctx, profile); err != nil {
		return err
	}
	for i, way := range []string{"to the leader", "forwarded"} {
		flooding, end := context.WithCancel(ctx)
		for n := 0; n < *connections && f.request != nil && err == nil; n++ {
			err = f.start(flooding, profile.Credentials, profile.Addresses[i])
		}
		stop := bystander.Start(ctx, other)
		time.Sleep(*duration)
		var most uint64
		for _, name := range cluster.Nodes() {
			usage, _ := load.Processes(cluster.Process(name).PID())(ctx)
			most = max(most, usage.Memory)
		}
		if end(); err != nil {
			return err
		}
		fmt.Printf("%s, %s: others' %s; largest node %d MiB\n", f.name, way, stop(), most>>20)
	}
	return nil
}

func (f flood) start(ctx context.Context, credentials *pki.Credentials, address string) error {
	stream, err := transport.TLS{Credentials: credentials}.Dial(ctx, address, pki.Node, time.Minute)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if f.readsReplies {
		go func() { _, _ = io.Copy(io.Discard, stream) }()
	}
	go func() {
		// It sleeps between writes, or it would keep the bystander in this process from running. It still offers 3 MB/s.
		for frames, err := transport.AppendFrame(nil, &pb.Hello{WireFormat: transport.Format}, 0), error(nil); err == nil; frames = frames[:0] {
			for len(frames) < 16<<10 {
				frames = transport.AppendFrame(frames, f.request(), 0)
			}
			_, err = stream.Write(frames)
			time.Sleep(5 * time.Millisecond)
		}
	}()
	return nil
}
