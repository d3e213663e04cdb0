package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// downTime is how long a restored machine stays down. Machines that are restored together
// must all have stopped before any returns, or it would repair itself from the last good disk.
const downTime = 2 * time.Second

// machine is a node or an anchor in a drill.
type machine struct {
	binary, folder string
	log            io.Writer
	process        *local.Process
	stopped        bool // stopped is set while a step keeps the machine down.
}

// Serve runs the node or anchor that a folder is named after until ctx ends, and does the steps that name it.
// It keeps the copies of the data directory in the folder. A machine that stops by itself is an error.
func (d *Drill) Serve(ctx context.Context, binary, folder string, log io.Writer) error {
	m := &machine{binary: binary, folder: folder, log: log}
	if err := m.start(); err != nil {
		return err
	}
	defer func() { _ = m.process.Kill() }()
	err := d.follow(ctx, func(s Step) error {
		if do := acts[s.Act].disk; do != nil && slices.Contains(s.Machines, filepath.Base(folder)) {
			return errors.Join(m.crashed(), do(m, ctx))
		}
		return m.crashed()
	})
	if err == nil {
		<-ctx.Done()
	} else if ctx.Err() == nil {
		return err
	}
	return nil
}

func (m *machine) start() error {
	cmd := exec.Command(m.binary, "serve", m.folder)
	cmd.Stderr = m.log
	process, err := local.Spawn(cmd)
	if err == nil {
		m.process, m.stopped = process, false
	}
	return err
}

func (m *machine) crashed() error {
	if m.stopped || m.process.Running() {
		return nil
	}
	return errors.Join(fmt.Errorf("%s has stopped by itself", filepath.Base(m.folder)), m.process.Wait())
}

func (m *machine) data(suffix string) string { return filepath.Join(m.folder, folder.DataDir+suffix) }

func (m *machine) save(context.Context) error { return replaceDir(m.data(""), m.data(".saved")) }

func (m *machine) restore(ctx context.Context) error {
	return m.offline(ctx, func() error {
		return errors.Join(moveDir(m.data(""), m.data(".out")), replaceDir(m.data(".saved"), m.data("")))
	})
}

func (m *machine) putBack(ctx context.Context) error {
	return m.offline(ctx, func() error { return moveDir(m.data(".out"), m.data("")) })
}

func (m *machine) reboot(ctx context.Context) error {
	return m.offline(ctx, func() error { return nil })
}

func (m *machine) stop(context.Context) error {
	m.stopped = true
	if err := m.process.Kill(); err != nil {
		return err
	}
	f, err := folder.Read(m.folder)
	if err != nil {
		return err
	}
	return folder.EndMemory(folder.MemoryBase(), f.Credentials.CA, f.Credentials.Identity.Name)
}

func (m *machine) offline(ctx context.Context, edit func() error) error {
	back := time.Now().Add(downTime)
	if err := m.stop(ctx); err != nil { // A host whose disk is put back has rebooted.
		return err
	}
	if err := edit(); err != nil {
		return err
	}
	sleep(ctx, time.Until(back))
	return m.start()
}

func moveDir(from, to string) error { return errors.Join(os.RemoveAll(to), os.Rename(from, to)) }
