package objectcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	// A cursor is saved within saveAfterLines of a line, and within saveAfterNothing if it has passed only other prefixes' versions.
	saveAfterLines, saveAfterNothing = 100 * time.Millisecond, 5 * time.Second
	// maxCursorFile is far more than the cursor of the largest cluster takes.
	maxCursorFile = 16 << 20
)

// cursorFile keeps a watch's place. It saves in the background, so that the watch waits for no disk.
//
// Invariant: the file's cursor has passed only lines that have been written, and synced if standard output is a file. It is never a pipe.
type cursorFile struct {
	dir  host.Dir
	name string
	lock io.Closer

	unsaved atomic.Pointer[ledgerlock.Cursor]
	printed host.Signal
	saver   sync.WaitGroup
	stop    context.CancelFunc
	failure error // This belongs to the saver until that has ended.
}

// openCursorFile locks a file, and returns its cursor. That is zero if the file is missing or empty.
func openCursorFile(path string) (f *cursorFile, cursor ledgerlock.Cursor, err error) {
	defer func(given string) {
		if err != nil {
			err = fmt.Errorf("the cursor's file %s: %w", cli.Quote(given), err)
		}
	}(path)
	if path, err = host.Resolve(path); err != nil {
		return nil, cursor, err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := checkCursorFile(path); err != nil { // No lock's file is made beside such a one.
		return nil, cursor, err
	}
	f = &cursorFile{dir: host.DirAt(filepath.Dir(path)), name: filepath.Base(path), printed: host.Real.NewSignal(), stop: func() {}}
	if f.lock, err = f.dir.LockNumber(f.name, 0); errors.Is(err, host.ErrLocked) {
		return nil, cursor, host.ErrLocked
	} else if err != nil {
		return nil, cursor, err
	}
	if cursor, err = readCursor(path); err != nil {
		return nil, cursor, errors.Join(err, f.lock.Close())
	}
	return f, cursor, nil
}

func checkCursorFile(path string) error {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > maxCursorFile) {
		return cli.CodeFile.Errorf("it is not a plain file, or is too large for a cursor")
	}
	return nil
}

// readCursor returns the zero cursor if the file is missing or empty.
func readCursor(path string) (cursor ledgerlock.Cursor, _ error) {
	if err := checkCursorFile(path); err != nil {
		return cursor, err
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cursor, nil
	} else if len(data) > 0 && err == nil {
		err = cursor.UnmarshalText(profile.Text(data))
	}
	return cursor, err
}

// printsToAnotherProcess reports whether standard output is a pipe or a socket.
func printsToAnotherProcess() bool {
	info, err := os.Stdout.Stat()
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// start begins to save. The context that it returns ends if that fails.
func (f *cursorFile) start(ctx context.Context) context.Context {
	ctx, f.stop = context.WithCancel(ctx)
	f.saver.Go(func() {
		defer f.stop()
		for ctx.Err() == nil && f.failure == nil {
			f.printed.Wait(ctx, saveAfterNothing)
			f.failure = f.save()
			host.Sleep(ctx, host.Real, saveAfterLines)
		}
	})
	return ctx
}

// keep takes a cursor whose lines have been written, and whether there were any.
func (f *cursorFile) keep(cursor ledgerlock.Cursor, printed bool) {
	if f.unsaved.Store(&cursor); printed {
		f.printed.Notify()
	}
}

func (f *cursorFile) save() error {
	cursor := f.unsaved.Swap(nil)
	if cursor == nil {
		return nil
	}
	text, err := cursor.MarshalText()
	if info, _ := os.Stdout.Stat(); err == nil && info != nil && info.Mode().IsRegular() {
		err = os.Stdout.Sync()
	}
	if err == nil {
		err = host.WriteUsersFile(f.dir, f.name, f.name+".tmp", append(text, '\n'))
	}
	if err != nil {
		return fmt.Errorf("cannot save the cursor, so the next run may repeat lines: %w", err)
	}
	return nil
}

// close saves the last cursor. After a failed sync it saves nothing, since the output may lack lines.
func (f *cursorFile) close() error {
	f.stop()
	if f.saver.Wait(); f.failure == nil {
		f.failure = f.save()
	}
	return cmp.Or(f.failure, f.lock.Close())
}

// endCutLine ends the last line of standard output's file, if a crash or a full disk has cut that short.
// Otherwise it would spoil the next line, which need not be a repeat. Only Linux lets such a file be opened again to read.
func endCutLine() error {
	info, _ := os.Stdout.Stat()
	if info == nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	last := []byte{'\n'}
	if out, err := os.Open("/dev/stdout"); err == nil {
		defer out.Close()
		_, _ = out.ReadAt(last, info.Size()-1)
	}
	if last[0] == '\n' {
		return nil
	}
	_, err := os.Stdout.WriteString("\n")
	return err
}
