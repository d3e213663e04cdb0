package e2e

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// byteCounter counts what is written to it.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// relay carries a listener's connections to an address, and counts their bytes, both ways.
func (c *byteCounter) relay(listener net.Listener, address string) {
	pump := func(from, to net.Conn) {
		_, _ = io.Copy(io.MultiWriter(c, to), from)
		_ = to.Close()
	}
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		if node, err := net.Dial("tcp", address); err != nil {
			_ = client.Close()
		} else {
			go pump(client, node)
			go pump(node, client)
		}
	}
}

// start returns a cluster of one node behind the counter, and the option by which a client avoids that.
func (c *byteCounter) start(t *testing.T) (cluster, ledgerlock.Option) {
	var node string
	started := start(t, local.Options{Nodes: 1, Advertise: func(name, listen string) (string, error) {
		if name != "node-1" {
			return listen, nil
		}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		node = listen
		go c.relay(listener, listen)
		return listener.Addr().String(), nil
	}})
	return started, ledgerlock.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", node)
	})
}

func TestAnEditCostsAnAgentLittleWithItsReport(t *testing.T) {
	t.Parallel()
	var link byteCounter
	c, direct := link.start(t)
	a, contents := c.appliance("config"), incompressible(200_000)
	a.operator = c.client(ledgerlock.WithCompression(), direct)
	startAgent := func() *command {
		return a.spawn("agent", a.object, "--file", a.file, "--report", "status", "--compress")
	}
	edits := 0
	editCosts := func(what string, least, most int64) int64 {
		t.Helper()
		edits++
		copy(contents[10_000*edits:], "mtu = 9000\n")
		applied := fmt.Sprintf(`"status":"applied","version":%d,`, a.commit(string(contents)).Receipt.Version)
		eventually(t, "the agent reports "+what, func() bool {
			report, _ := a.operator.Get(patient(t), "status")
			return strings.Contains(string(report.Contents), applied)
		})
		cost := link.Swap(0)
		if cost < least || cost > most || textOf(a.file) != string(contents) {
			t.Errorf("%s cost %d bytes, or left other contents", what, cost)
		}
		return cost
	}
	const withStart = 100_000 // This allows for several handshakes.
	agent := startAgent()
	editCosts("the first version", 200_000, math.MaxInt64)
	var costs []int64
	for range 14 {
		costs = append(costs, editCosts("an edit", 0, withStart))
	}
	// The report is full from the eighth on. A busy machine adds pings and repeats to some.
	if slices.Min(costs[8:]) > 3000 {
		t.Errorf("the edits cost %d bytes", costs)
	}
	agent.terminate()
	agent = startAgent()
	editCosts("a restart and an edit", 0, withStart)
	agent.terminate()
	check(t, os.WriteFile(a.file, contents[1:], 0o600))
	startAgent()
	editCosts("an edit after the file was changed", 200_000, math.MaxInt64)

	must(a.operator.Put(patient(t), "status", []byte("another writer's")))
	editCosts("an edit after the report was replaced", 0, withStart)
}
