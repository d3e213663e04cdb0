package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// A cluster is a set of pinned server processes, and their directory.
type cluster struct {
	location
	cpus string
	user *syscall.Credential // The programs run as this user, or as the caller if it is nil.
	pids []int

	end     context.CancelCauseFunc
	running sync.WaitGroup
}

// A location is what another process needs to reach a cluster.
type location struct {
	ports
	dir string
}

// ports numbers a cluster's ports from its first. Servers listen for the benchmark from there, for each other
// from firstPeerPort, and for a fleet from firstFleetPort.
type ports int

const firstPeerPort, firstFleetPort, portCount = 50, 75, 100

const (
	loopback = "127.0.0.1"
	// readableByServers is the mode of the files in a cluster's private directory, which may change hands.
	readableByServers = 0o644
)

func (p ports) port(i int) string         { return strconv.Itoa(int(p) + i) }
func (p ports) address(i int) string      { return loopback + ":" + p.port(i) }
func (p ports) peerAddress(i int) string  { return p.address(firstPeerPort + i) }
func (p ports) fleetPort(i int) string    { return p.port(firstFleetPort + i) }
func (p ports) fleetAddress(i int) string { return p.address(firstFleetPort + i) }

func (p ports) fleetAddresses(n int) (list []string) {
	for i := range n {
		list = append(list, p.fleetAddress(i))
	}
	return list
}

// newCluster returns a context that ends, with the reason, if a server does.
func newCluster(ctx context.Context, parent, cpus string, p ports) (*cluster, context.Context, error) {
	c := &cluster{location: location{ports: p}, cpus: cpus}
	// If a port were taken, the load would go to somebody else's server.
	for i := range portCount {
		l, err := new(net.ListenConfig).Listen(ctx, "tcp", c.address(i))
		if err != nil {
			return nil, nil, fmt.Errorf("choose another --base-port: %w", err)
		}
		_ = l.Close()
	}
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, nil, err
	}
	if c.dir, err = os.MkdirTemp(parent, "peer-"); err != nil {
		return nil, nil, err
	}
	if err := createAuthority(c.dir); err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(c.dir))
	}
	ctx, c.end = context.WithCancelCause(ctx)
	return c, ctx, nil
}

func (c *cluster) command(ctx context.Context, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", c.cpus}, argv...)...)
	cmd.Dir = c.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: c.user}
	if argv[0] == "postgres" { // This signal ends its children too.
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	}
	return cmd
}

// run runs a program to its end.
func (c *cluster) run(ctx context.Context, argv ...string) error {
	if output, err := c.command(ctx, argv...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
}

// serve starts a server, which runs until the cluster closes.
func (c *cluster) serve(ctx context.Context, env []string, argv ...string) error {
	log, err := os.CreateTemp(c.dir, "*.log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := c.command(ctx, argv...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	c.pids = append(c.pids, cmd.Process.Pid)
	c.running.Go(func() {
		ended := cmd.Wait()
		output, _ := os.ReadFile(log.Name())
		c.end(fmt.Errorf("%s ended: %w: %s", argv[0], ended, output[max(0, len(output)-1000):]))
	})
	return nil
}

func (c *cluster) close() {
	c.end(nil)
	c.running.Wait()
	_ = os.RemoveAll(c.dir)
}

// goRuntime is the environment of a server that is written in Go.
func goRuntime(threads int) []string {
	return []string{"GOGC=400", "GOMAXPROCS=" + strconv.Itoa(threads)}
}

// awaitListeners returns once every address accepts connections.
func awaitListeners(ctx context.Context, addresses []string) error {
	for _, address := range addresses {
		conn, err := eventually(ctx, func(ctx context.Context) (net.Conn, error) { return quietDialer.DialContext(ctx, "tcp", address) })
		if err != nil {
			return err
		}
		_ = conn.Close()
	}
	return nil
}

// eventually retries a step that fails while servers are starting.
func eventually[T any](ctx context.Context, step func(context.Context) (T, error)) (T, error) {
	for {
		short, cancel := context.WithTimeout(ctx, 3*time.Second)
		result, err := step(short)
		cancel()
		if err == nil {
			return result, nil
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return result, errors.Join(err, ctx.Err())
		}
	}
}
