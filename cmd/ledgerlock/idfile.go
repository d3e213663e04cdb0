package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// idFlags are --id and --id-file, the two ways to name a change.
type idFlags struct {
	text, file string
	// id is zero if neither flag is given. That of a file is zero until invocation.loadID has run.
	id ledgerlock.ID
}

// addIDFlags adds both flags. Whose says what the ID names, as in "the change's".
func addIDFlags(cmd *cobra.Command, whose string) *idFlags {
	f := new(idFlags)
	cmd.Flags().StringVar(&f.file, "id-file", "", "keep "+whose+" ID in this `file`: a new ID goes there, unless it has one")
	cmd.Flags().StringVar(&f.text, "id", "", whose+" `ID`, from ledgerlock id")
	cmd.MarkFlagsMutuallyExclusive("id", "id-file")
	return f
}

// parse checks the flags. It needs no cluster, and touches no file.
func (f *idFlags) parse(cmd *cobra.Command) (err error) {
	if cmd.Flags().Changed("id") {
		f.id, err = parseID(f.text)
		return err
	}
	return refuseEmpty(cmd, "id-file")
}

// loadID returns the ID that the flags name, or zero. An ID from a file is durable there by then.
func (c *invocation) loadID(f *idFlags) (_ ledgerlock.ID, err error) {
	if f.file != "" {
		if f.id, _, err = keepID(c.ctx, f.file, c.NewID); err != nil {
			return f.id, fmt.Errorf("nothing was sent: the ID file %s: %w", quote(f.file), err)
		}
	}
	return f.id, nil
}

// keepID returns the ID in a file. If the file is missing or blank, as mktemp leaves it, it mints one first, and says so.
// Runs that start together take turns, and so get the same ID.
func keepID(ctx context.Context, path string, mint func(context.Context) (ledgerlock.ID, error)) (id ledgerlock.ID, minted bool, err error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return id, false, codeFile.errorf("it is not a plain file, so it could not keep an ID")
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if host.IsReadOnly(err) {
		if id, _ = profile.ParseFile(path, parseIDFile); id != (ledgerlock.ID{}) {
			return id, false, nil
		}
	}
	if err != nil {
		return id, false, err
	}
	defer f.Close()
	for err = host.LockFile(f); errors.Is(err, host.ErrLocked); err = host.LockFile(f) {
		if !host.Sleep(ctx, host.Real, 5*time.Millisecond) {
			return id, false, fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
	var data []byte
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(f, profile.MaxFile))
	}
	if err == nil {
		id, err = parseIDFile(data)
	}
	if minted = err == nil && id == (ledgerlock.ID{}); minted {
		if id, err = mint(ctx); err == nil {
			err = writeID(f, id)
		}
	}
	if err == nil { // An earlier run may have been killed before its own sync.
		err = syncWithName(f)
	}
	return id, minted, err
}

// parseIDFile returns zero for a blank file. It never takes damage for that, since a new ID could commit the change again.
func parseIDFile(data []byte) (id ledgerlock.ID, err error) {
	if text := bytes.TrimSpace(profile.Text(data)); len(text) > 0 {
		if id, err = ledgerlock.ParseID(string(text)); err != nil {
			err = codeInvalid.errorf("it holds something other than one ID. For a new change, name a file that is empty or missing")
		}
	}
	return id, err
}

// writeID leaves the file empty if it fails.
func writeID(f *os.File, id ledgerlock.ID) error {
	if err := f.Truncate(0); err != nil {
		return err
	}
	if _, err := f.WriteAt([]byte(id.String()+"\n"), 0); err != nil {
		return errors.Join(err, f.Truncate(0))
	}
	return nil
}

// syncWithName makes a file durable, and its directory entry too.
func syncWithName(f *os.File) error {
	path, err := filepath.EvalSymlinks(f.Name())
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), host.DirAt(filepath.Dir(path)).SyncDir())
}
