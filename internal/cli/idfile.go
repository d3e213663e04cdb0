package cli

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

// IDFlags are --id and --id-file, the two ways to name a change.
type IDFlags struct {
	text, File string
	// ID is zero if neither flag is given. That of a file is zero until invocation.loadID has run.
	ID ledgerlock.ID
}

// AddIDFlags adds both flags. Whose says what the ID names, as in "the change's".
func AddIDFlags(cmd *cobra.Command, whose string) *IDFlags {
	f := new(IDFlags)
	cmd.Flags().StringVar(&f.File, "id-file", "", "keep "+whose+" ID in this `file`: a new ID goes there, unless it has one")
	cmd.Flags().StringVar(&f.text, "id", "", whose+" `ID`, from ledgerlock id")
	cmd.MarkFlagsMutuallyExclusive("id", "id-file")
	return f
}

// Parse checks the flags. It needs no cluster, and touches no file.
func (f *IDFlags) Parse(cmd *cobra.Command) (err error) {
	if cmd.Flags().Changed("id") {
		f.ID, err = ParseID(f.text)
		return err
	}
	return RefuseEmpty(cmd, "id-file")
}

// LoadID returns the ID that the flags name, or zero. An ID from a file is durable there by then.
func (c *Invocation) LoadID(f *IDFlags) (_ ledgerlock.ID, err error) {
	if f.File != "" {
		if f.ID, _, err = keepID(c.Ctx, f.File, c.NewID); err != nil {
			return f.ID, fmt.Errorf("nothing was sent: the ID file %s: %w", Quote(f.File), err)
		}
	}
	return f.ID, nil
}

// keepID returns the ID in a file. If the file is missing or blank, as mktemp leaves it, it mints one first, and says so.
// Runs that start together take turns, and so get the same ID.
func keepID(ctx context.Context, path string, mint func(context.Context) (ledgerlock.ID, error)) (id ledgerlock.ID, minted bool, err error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return id, false, CodeFile.Errorf("it is not a plain file, so it could not keep an ID")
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
			err = CodeInvalid.Errorf("it holds something other than one ID. For a new change, name a file that is empty or missing")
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

func ParseID(text string) (ledgerlock.ID, error) {
	id, err := ledgerlock.ParseID(text)
	if err != nil {
		return id, UsageErrorf("%w; ledgerlock id makes one", err)
	}
	return id, nil
}
