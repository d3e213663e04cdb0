package accesslog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// FileName is that of the copy, in the directory of the node's log. A change always has the same place in it,
// so damage is mended by writing the changes from there on again.
const FileName = "0-access"

// Load reads as much of the node's file as is sound, before any other goroutine has the copy. It fails only if that is from a later release.
func (c *Copy) Load(logDir host.Dir) error {
	c.dir = logDir
	f, err := c.dir.Open(FileName)
	if err == nil {
		defer f.Close()
		c.table.InBulk(func() {
			err = register.ReadLog(f, func(change *pb.AccessChange, encoded []byte, state *pb.AccessState) {
				c.table.Apply(change)
				c.state, c.ends = state, append(c.ends, c.startOf(len(c.ends))+register.FrameSize(encoded))
			})
		})
	}
	if errors.Is(err, register.ErrNewerFormat) {
		return fmt.Errorf("cannot read the access log: %w", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("cannot read all of the access log, and will fetch the rest", "changes", len(c.ends), "error", err)
	}
	c.settled.Store(c.state.GetNumber())
	c.publish(c.table.Snapshot())
	return nil
}

// startOf returns the offset of the frame that follows so many.
func (c *Copy) startOf(count int) int64 {
	if count == 0 {
		return int64(len(register.Heading))
	}
	return c.ends[count-1]
}

// Size is that of the node's file.
func (c *Copy) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.startOf(len(c.ends))
}

// save returns the number of the last change that it has tried to save. Only Run calls it.
func (c *Copy) save() (through uint64, err error) {
	c.mu.Lock()
	saved, changes, offset := len(c.ends), c.unsaved, c.startOf(len(c.ends))
	c.mu.Unlock()
	if through = uint64(saved + len(changes)); len(changes) == 0 {
		return through, nil
	}
	open := c.dir.Open
	if saved == 0 {
		open, offset = c.dir.Create, 0
	}
	f, err := open(FileName)
	if err != nil {
		return through, err
	}
	if _, err = register.WriteChanges(f, offset, changes); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return through, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, encoded := range changes {
		c.ends = append(c.ends, c.startOf(len(c.ends))+register.FrameSize(encoded))
	}
	c.unsaved = slices.Clone(c.unsaved[len(changes):])
	return through, nil
}

// After returns the next changes after a number, up to about so many bytes. It returns none if it has none, or can't read the first.
func (c *Copy) After(number uint64, limit int) (changes [][]byte) {
	c.mu.Lock()
	saved, unsaved := uint64(len(c.ends)), c.unsaved
	from, to := c.startOf(int(min(number, saved))), c.startOf(len(c.ends))
	c.mu.Unlock()
	size := 0
	add := func(encoded []byte) bool {
		if size += len(encoded); size > limit && len(changes) > 0 {
			return false
		}
		changes = append(changes, encoded)
		return true
	}
	if number >= saved {
		for _, encoded := range unsaved[min(number-saved, uint64(len(unsaved))):] {
			if !add(encoded) {
				break
			}
		}
		return changes
	}
	f, err := c.dir.Open(FileName)
	if err != nil {
		return nil
	}
	defer f.Close()
	for in := bufio.NewReader(io.NewSectionReader(f, from, to-from)); ; {
		if encoded, err := register.ReadFrame(in); err != nil || !add(encoded) {
			return changes
		}
	}
}

// Seed writes the copy that a restored cluster's node starts with.
func Seed(logDir host.Dir, changes [][]byte) error {
	if len(changes) == 0 {
		return nil
	}
	return register.WriteFile(logDir, FileName, changes)
}

// CheckFirstMap refuses the folder that release 0.3's restore makes of a cluster that has an access log. That drops every revocation.
func CheckFirstMap(m *pb.ClusterMap) error {
	if m.Settings.GetFirstEpoch() != 0 && m.LevelInUse() >= pb.Level2 && m.Access == nil {
		return errors.New("this folder is from an earlier release's restore, which leaves the revocations out: restore again with this release")
	}
	return nil
}
