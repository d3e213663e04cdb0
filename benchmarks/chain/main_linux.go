// Command chain times the hops and syncs of a commit, without any of its work. Beside a cluster, it shows how much of the
// callers' time, and of its tail, is the machines' own.
//
// Run it with -listen on each node's and each anchor's machine, and without that on a client's. The client calls each node in turn.
// That node and the next two sync 4 KiB, and then have the anchors do so. The call ends once two of them have a majority's answer.
// The client prints each call's start in Unix milliseconds, its node's index and its microseconds, and at the end the percentiles.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	nodeList   = flag.String("nodes", "", "the `addresses` of this program on the nodes' machines, with commas")
	anchorList = flag.String("anchors", "", "the same for the anchors' machines")
	listen     = flag.String("listen", "", "serve at this `address`")
	directory  = flag.String("dir", ".", "a server syncs a file in this `directory`")
	rate       = flag.Float64("rate", 100, "the client's calls a second")
	duration   = flag.Duration("duration", 15*time.Second, "how long the client calls")
)

const replicas, block = 3, 4 << 10

func main() {
	flag.Parse()
	nodes, anchors := peersAt(*nodeList), peersAt(*anchorList)
	if len(nodes) < replicas || *anchorList == "" || *rate <= 0 {
		log.Fatal("usage: chain -nodes A,B,C... -anchors D... [-listen ADDRESS]")
	}
	if *listen == "" {
		measure(nodes)
		return
	}
	// The file loses its name at once, so nothing is left behind.
	file, err := os.CreateTemp(*directory, "chain")
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listen)
	if err = errors.Join(err, os.Remove(file.Name()), rpc.Register(&Machine{file, nodes, anchors})); err != nil {
		log.Fatal(err)
	}
	rpc.Accept(listener)
}

func measure(nodes []*peer) {
	var mu sync.Mutex
	var times []time.Duration
	var calls sync.WaitGroup
	for i, end := 0, time.Now().Add(*duration); time.Now().Before(end); i++ {
		time.Sleep(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		calls.Go(func() {
			began, node := time.Now(), i%len(nodes)
			if err := nodes[node].call("Machine.Lead", node); err != nil {
				log.Fatal(err)
			}
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			times = append(times, took)
			fmt.Println(began.UnixMilli(), node, took.Microseconds())
		})
	}
	calls.Wait()
	slices.Sort(times)
	log.Printf("calls=%d p50=%v p90=%v p99=%v", len(times), times[len(times)/2], times[len(times)*9/10], times[len(times)*99/100])
}

// Machine is the server.
type Machine struct {
	file           *os.File
	nodes, anchors []*peer
}

// Lead is a leader's part, for the node with an index.
func (m *Machine) Lead(node int, _ *bool) error {
	return majority(replicas, func(i int) error {
		if i == 0 {
			return m.Store(0, nil)
		}
		return m.nodes[(node+i)%len(m.nodes)].call("Machine.Store", 0)
	})
}

// Store is a replica's part.
func (m *Machine) Store(int, *bool) error {
	if err := m.Sync(0, nil); err != nil {
		return err
	}
	return majority(len(m.anchors), func(i int) error { return m.anchors[i].call("Machine.Sync", 0) })
}

// Sync is an anchor's part. It overwrites one block.
func (m *Machine) Sync(int, *bool) error {
	if _, err := m.file.WriteAt(make([]byte, block), 0); err != nil {
		return err
	}
	return syscall.Fdatasync(int(m.file.Fd()))
}

// majority begins n steps at once, and waits for most of them, or for one to fail.
func majority(n int, step func(i int) error) error {
	outcomes := make(chan error, n)
	for i := range n {
		go func() { outcomes <- step(i) }()
	}
	for range n/2 + 1 {
		if err := <-outcomes; err != nil {
			return err
		}
	}
	return nil
}

// peer is another machine, which is dialed at its first call.
type peer struct{ client func() (*rpc.Client, error) }

func peersAt(addresses string) (peers []*peer) {
	for address := range strings.SplitSeq(addresses, ",") {
		peers = append(peers, &peer{sync.OnceValues(func() (*rpc.Client, error) { return rpc.Dial("tcp", address) })})
	}
	return peers
}

func (p *peer) call(method string, argument int) error {
	client, err := p.client()
	if err != nil {
		return err
	}
	return client.Call(method, argument, new(bool))
}
