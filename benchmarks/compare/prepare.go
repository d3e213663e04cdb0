package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// prepare installs the peers and builds Ledgerlock, as far as the searches need them. It returns the binary of each build.
func prepare(ctx context.Context, searches []*search) (binaries map[string]string, err error) {
	binaries = map[string]string{}
	need := func(build string) (err error) {
		if binaries[build] == "" {
			binaries[build], err = binaryOf(ctx, build)
		}
		return err
	}
	for _, s := range searches {
		if s.isPeer() {
			err = install(ctx, s.name)
		} else if err = need(s.build); err == nil && *sameLoad {
			err = need("")
		}
		if err != nil {
			return nil, fmt.Errorf("%v: %w", s.system, err)
		}
	}
	return binaries, nil
}

// install puts a peer's programs on PATH.
func install(ctx context.Context, peer string) error {
	if *peersDir == "" {
		return nil
	}
	bin, err := filepath.Abs(filepath.Join(*peersDir, "bin"))
	if err != nil {
		return err
	}
	name, _, _ := strings.Cut(peer, "/")
	product, _, _ := strings.Cut(name, "-")
	args := []string{*peersDir, product}
	if name == "postgres-fleet" {
		args = append(args, "pgbouncer")
	}
	if err := execute(ctx, filepath.Join(*scripts, "install-peers.sh"), args...); err != nil {
		return err
	}
	return os.Setenv("PATH", bin+string(os.PathListSeparator)+os.Getenv("PATH"))
}

// binaryOf takes a binary, a source directory, a git revision, or nothing for this checkout.
func binaryOf(ctx context.Context, build string) (string, error) {
	checkout := filepath.Join(*scripts, "..")
	if build == "" {
		return compile(ctx, checkout, "ledgerlock")
	}
	name := fmt.Sprintf("ledgerlock-%.4x", sha256.Sum256([]byte(build)))
	if info, err := os.Stat(build); err == nil && info.IsDir() {
		return compile(ctx, build, name)
	} else if err == nil {
		return filepath.Abs(build)
	}

	source, err := os.MkdirTemp("", "ledgerlock-source-")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(source) }()
	archive, err := filepath.Abs(filepath.Join(source, "source.tar"))
	if err != nil {
		return "", err
	}
	if err := execute(ctx, "git", "-C", checkout, "archive", "--output", archive, "--end-of-options", build); err != nil {
		return "", fmt.Errorf("%q is not a binary, a source directory or a git revision: %w", build, err)
	}
	if err := execute(ctx, "tar", "--extract", "--file", archive, "--directory", source); err != nil {
		return "", err
	}
	return compile(ctx, source, name)
}

// compile builds with -trimpath, so that Go's cache serves the same source in any directory.
func compile(ctx context.Context, source, name string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(*scripts, "bin", name))
	if err != nil {
		return "", err
	}
	return binary, execute(ctx, "go", "build", "-C", source, "-trimpath", "-o", binary, "./cmd/ledgerlock")
}

// execute runs a program, and shows its output only if it fails.
func execute(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", filepath.Base(program), err, strings.TrimSpace(string(output)))
	}
	return nil
}
