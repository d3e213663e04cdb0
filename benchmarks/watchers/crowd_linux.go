package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// crowds are the processes that hold the watchers. Each is sent a version, and reports once all its watchers have that.
type crowds []crowd

type crowd struct {
	*local.Process
	in  *json.Encoder
	out *json.Decoder
}

type report struct {
	Latencies []time.Duration // since the last report
	Bytes     uint64          // on all connections, so far
	CPU       time.Duration   // so far
}

func startCrowds(ctx context.Context, profile string, processes int) (all crowds, err error) {
	for i := range processes {
		first, end := i**watchers/processes, (i+1)**watchers/processes
		// Real watchers share no processor with anyone, so these yield to the unrelated commits.
		cmd := exec.CommandContext(ctx, "nice", slices.Concat(os.Args, []string{profile, strconv.Itoa(first), strconv.Itoa(end)})...)
		cmd.Stderr = os.Stderr
		in, _ := cmd.StdinPipe() // they fail only on a command that has started
		out, _ := cmd.StdoutPipe()
		process, err := local.Spawn(cmd)
		if err != nil {
			return all, err
		}
		all = append(all, crowd{process, json.NewEncoder(in), json.NewDecoder(out)})
	}
	return all, nil
}

func (all crowds) stop() {
	for _, c := range all {
		_ = c.Kill()
	}
}

func (all crowds) stall() {
	for _, c := range all {
		if *stall > 0 && c.Signal(unix.SIGSTOP) == nil {
			time.AfterFunc(*stall, func() { _ = c.Signal(unix.SIGCONT) })
		}
	}
}

// narrow keeps the kernel from taking a whole reply off the node's hands, as it would on loopback.
func narrow(_, _ string, socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400), unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10))
	})
	return errors.Join(failure, err)
}

func (all crowds) await(version int) (total report, err error) {
	for _, c := range all {
		var r report
		if err := errors.Join(c.in.Encode(version), c.out.Decode(&r)); err != nil {
			return total, fmt.Errorf("a process of watchers has ended: %w", err)
		}
		total = report{append(total.Latencies, r.Latencies...), total.Bytes + r.Bytes, total.CPU + r.CPU}
	}
	return total, nil
}

// tally is what one process's watchers have seen.
type tally struct {
	mu        sync.Mutex
	reached   map[ledgerlock.Version]int
	latencies []time.Duration
	sockets   []*net.TCPConn
}

func serveCrowd(ctx context.Context) error {
	admin, err := ledgerlock.LoadProfile(flag.Arg(0))
	if err != nil {
		return err
	}
	first, _ := strconv.Atoi(flag.Arg(1))
	end, _ := strconv.Atoi(flag.Arg(2))
	t := &tally{reached: map[ledgerlock.Version]int{0: end - first}}
	for i := first; i < end; i++ {
		object := objectName(i % *objects)
		profile, err := enrolment.Enroll(admin, fmt.Sprint("watcher-", i), []string{object}, nil)
		if err != nil {
			return err
		}
		client, err := ledgerlock.New(profile, ledgerlock.WithIntentStore(noWrites{}), ledgerlock.WithDialer(t.dial))
		if err != nil {
			return err
		}
		for i-first-t.count(1) > 256 { // a storm of handshakes is not what this measures
			time.Sleep(time.Millisecond)
		}
		go t.watch(ctx, client, object)
	}
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		var version ledgerlock.Version
		if err := in.Decode(&version); err != nil {
			return err
		}
		for t.count(version) < end-first {
			time.Sleep(10 * time.Millisecond)
		}
		if err := out.Encode(t.report(version == 0)); err != nil {
			return err
		}
	}
}

// noWrites spares a client that only reads its state directory.
type noWrites struct{ ledgerlock.IntentStore }

func (t *tally) watch(ctx context.Context, client *ledgerlock.Client, object string) {
	trouble := ledgerlock.OnTrouble(func(cause error) { log.Println("a watcher's trouble:", cause) })
	options := []ledgerlock.WatchOption{ledgerlock.WithHeartbeat(*heartbeat), trouble}
	if *differences {
		options = append(options, ledgerlock.WithDifferences(nil))
	}
	for value, err := range client.Watch(ctx, object, ledgerlock.Head{}, options...) {
		if err != nil {
			log.Fatal(err)
		}
		latency := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(value.Contents))))
		t.mu.Lock()
		t.reached[value.Head().Version]++
		t.latencies = append(t.latencies, latency)
		t.mu.Unlock()
	}
}

func (t *tally) count(version ledgerlock.Version) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reached[version]
}

func (t *tally) dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if *stall > 0 {
		dialer.Control = narrow
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.sockets = append(t.sockets, conn.(*net.TCPConn))
	}
	return conn, err
}

// report takes the traffic from the kernel's counts, so that bare acknowledgements are in it.
func (t *tally) report(traffic bool) (r report) {
	const headers = 20 + 32 // IPv4, and TCP with timestamps
	t.mu.Lock()
	defer t.mu.Unlock()
	r.Latencies, t.latencies = t.latencies, nil
	r.CPU, _ = host.Usage()
	for _, socket := range t.sockets {
		if raw, err := socket.SyscallConn(); err == nil && traffic {
			_ = raw.Control(func(fd uintptr) { // it fails on a dial that lost its race, and was closed
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					r.Bytes += info.Bytes_sent + info.Bytes_received + headers*uint64(info.Segs_in+info.Segs_out)
				}
			})
		}
	}
	return r
}
