// Command history times the reading of one object's long history, with each command that can, and prints a table.
//
// Each version is committed by itself, as a real object's are, so the first run takes a while. With -dir, later runs use the same cluster.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	binary   = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	dir      = flag.String("dir", "", "keep the cluster in this `directory` (default: a temporary one)")
	versions = flag.Uint64("versions", 1_000_000, "of the object")
	size     = flag.Int("size", 100, "`bytes` of each version's contents")
	runs     = flag.Int("runs", 3, "of each command")
)

const object = "history/long"

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cluster, err := start(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := fill(ctx, cluster); err != nil {
		return err
	}
	fmt.Println("| Command | Seconds | Its processor time | The node's |\n|---|--:|--:|--:|")
	for range *runs {
		for _, command := range [][]string{{"log", object}, {"watch", object, "--from", "1", "--count", fmt.Sprint(*versions)}, {"audit", object}} {
			if err := measure(ctx, cluster, command); err != nil {
				return err
			}
		}
	}
	return nil
}

func start(ctx context.Context) (*local.Cluster, error) {
	if _, err := os.Stat(filepath.Join(*dir, "admin.toml")); *dir != "" && err == nil {
		return local.Launch(*dir, *binary)
	}
	return local.Start(ctx, local.Options{Binary: *binary, Dir: *dir, Nodes: 1, Anchors: 1, Shards: 1})
}

func fill(ctx context.Context, cluster *local.Cluster) error {
	client, err := ledgerlock.New(cluster.AdminProfile())
	if err != nil {
		return err
	}
	defer client.Close()
	session, err := client.Open(ctx, object)
	if err != nil {
		return err
	}
	for contents := make([]byte, *size); uint64(session.Head().Version) < *versions; {
		rand.Read(contents)
		if v, err := session.Commit(ctx, session.Head(), contents); err != nil || v.Outcome != ledgerlock.Committed {
			return fmt.Errorf("a commit is %v: %w", v.Outcome, err)
		}
		if version := session.Head().Version; version%100_000 == 0 {
			log.Printf("committed %d versions", version)
		}
	}
	return nil
}

func measure(ctx context.Context, cluster *local.Cluster, args []string) error {
	command := exec.CommandContext(ctx, *binary, append(args, "--profile", cluster.Path("admin.toml"), "--state", cluster.Path("state"))...)
	var said strings.Builder
	command.Stderr = &said
	node := cluster.Process("node-1").PID()
	began, before := time.Now(), processorTime(node)
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, &said)
	}
	own := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	fmt.Printf("| %s | %.1f | %.1f | %.1f |\n", args[0], time.Since(began).Seconds(), own.Seconds(), (processorTime(node) - before).Seconds())
	return nil
}

// processorTime is what a process has used so far, or 0 on a system without /proc.
func processorTime(pid int) time.Duration {
	var user, system int64
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		_, _ = fmt.Sscan(fields[13]+" "+fields[14], &user, &system)
	}
	return time.Duration(user+system) * 10 * time.Millisecond
}
