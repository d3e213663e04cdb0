package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// A point is one run on a fresh cluster.
type point struct {
	system
	rate     float64
	duration time.Duration
	// withoutFleet loads a fleet's cluster over a few connections.
	withoutFleet bool
}

// measure runs the point, and then lets the disk recover.
func (p point) measure(ctx context.Context, binaries map[string]string) (*load.Report, error) {
	before, err := bytesWritten()
	if err != nil {
		return nil, err
	}
	cmd := p.command(ctx, binaries)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it stops its servers
	output, failed := cmd.Output()
	report := new(load.Report)
	if err := json.Unmarshal(output, report); err != nil {
		return nil, errors.Join(failed, fmt.Errorf("no report: %w", err))
	}
	// The next run must not pay for freeing this one's files.
	if err := execute(ctx, "sync", "--file-system", *dataDir); err != nil {
		return nil, err
	}
	after, err := bytesWritten()
	load.SleepUntil(ctx, time.Now().Add(recovery(after-before, p.duration, *diskRate*1e6)))
	return report, err
}

func (p point) command(ctx context.Context, binaries map[string]string) *exec.Cmd {
	offered, port := fmt.Sprintf("%.0f", p.rate), strconv.Itoa(*basePort)
	if p.isPeer() {
		cmd := exec.CommandContext(ctx, "taskset", "--cpu-list", *loadCPUs, "peer", "--json", "--duration", p.duration.String(),
			"--server-cpus", *serverCPUs, "--base-port", port, "--dir", *dataDir, "--text="+strconv.FormatBool(*useText))
		if p.isFleet() {
			cmd.Args = append(cmd.Args, "--objects", strconv.Itoa(*clients))
		}
		cmd.Args = append(cmd.Args, p.name, offered)
		return cmd
	}
	bench := binaries[p.build]
	if *sameLoad {
		bench = binaries[""]
	}
	cmd := exec.CommandContext(ctx, filepath.Join(*scripts, "ledgerlock.sh"), offered, "--json", "--keep", "--duration", p.duration.String())
	if cmd.Args = append(cmd.Args, flag.Args()...); *useText {
		cmd.Args = append(cmd.Args, "--text")
	}
	cmd.Env = append(os.Environ(), "LEDGERLOCK="+binaries[p.build], "BENCH="+bench,
		"SERVER_CPUS="+*serverCPUs, "LOAD_CPUS="+*loadCPUs, "BASE_PORT="+port, "DATA_DIR="+*dataDir)
	if p.name == fleet {
		cmd.Env = append(cmd.Env, "CLIENTS="+strconv.Itoa(*clients))
		if p.withoutFleet {
			cmd.Env = append(cmd.Env, "PARTS=1")
		} else {
			cmd.Args = append(cmd.Args, "--fleet")
		}
	}
	return cmd
}
