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
	dir, cpus string
	basePort  int
	user      *syscall.Credential // whom the programs run as; nil is the caller
	quit      os.Signal           // ends a server and its children at once
	pids      []int

	end     context.CancelCauseFunc
	running sync.WaitGroup
}

const portCount = 50

// newCluster returns a context that ends, with the reason, if a server does.
func newCluster(ctx context.Context, parent, cpus string, basePort int) (*cluster, context.Context, error) {
	c := &cluster{cpus: cpus, basePort: basePort, quit: os.Kill}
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
	ctx, c.end = context.WithCancelCause(ctx)
	return c, ctx, nil
}

func (c *cluster) port(i int) string    { return strconv.Itoa(c.basePort + i) }
func (c *cluster) address(i int) string { return "127.0.0.1:" + c.port(i) }

// peerAddress is where server i listens for the other servers.
func (c *cluster) peerAddress(i int) string { return c.address(portCount/2 + i) }

func (c *cluster) command(ctx context.Context, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", c.cpus}, argv...)...)
	cmd.Dir = c.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: c.user}
	cmd.Cancel = func() error { return cmd.Process.Signal(c.quit) }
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
