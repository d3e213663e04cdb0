package anchor

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The witness trails the records, and needs free space. The counter does neither. It is an empty file, and its name holds
// the sequence number of the newest state. Writing over the files in place can't take a name back. The name also holds
// a hash of the file's own identity, so an older name that is made anew does not pass.
//
// The order of a write is: sync the state, rename the counter, sync the directory, reply. So the counter is never ahead of
// the state after a crash, and never behind a reply. It is behind the state after a crash, or after an older release has run.
const (
	counterPrefix = "counter-"
	counterFormat = counterPrefix + "%020d-%x" // Every name has one length, so a rename needs no more room in the directory.
)

type counter struct {
	dir      host.Dir
	identify Identify
	// These are set by reset.
	name     string
	identity []byte
}

// files lists the counters in the directory. There is more than one only after a copy has been written over it.
func (c *counter) files() ([]string, error) {
	names, err := c.dir.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, counterPrefix) }), err
}

func (c *counter) identityOf(name string) ([]byte, error) {
	identity, err := c.identify(name)
	sum := sha256.Sum256([]byte(identity))
	return sum[:8], err
}

// showsCopy reports whether the counter is missing, is another file than the anchor left, or is ahead of the state.
// The first two mean nothing in a directory that is inherited from a release without a counter, which may have confirmed a move.
func (c *counter) showsCopy(d *disk, inherited bool) (bool, error) {
	names, err := c.files()
	if err != nil {
		return false, err
	}
	for _, name := range names {
		found, err := c.identityOf(name)
		if err != nil {
			return false, err
		}
		var sequence uint64
		var left []byte
		if _, err := fmt.Sscanf(name, counterFormat, &sequence, &left); err != nil || !inherited && !slices.Equal(left, found) || sequence > d.state.Sequence {
			return true, nil
		}
	}
	return len(names) == 0 && d.state.Counted && !inherited, nil
}

// reset leaves exactly one counter, at the state's sequence number. The marks of a copy must have been saved.
// It uses a file that is there if it can, since the disk may be full.
func (c *counter) reset(d *disk) error {
	names, err := c.files()
	if err != nil {
		return err
	}
	if len(names) == 0 {
		// A crash must not leave a file that looks like a counter and lacks its identity.
		names = []string{"counter.tmp"}
		f, err := c.dir.Create(names[0])
		if err != nil {
			return err
		}
		if err := f.Close(); err != nil {
			return err
		}
	}
	for _, extra := range names[1:] {
		if err := c.dir.Remove(extra); err != nil {
			return err
		}
	}
	c.name = names[0]
	if c.identity, err = c.identityOf(c.name); err != nil {
		return err
	}
	if err := c.advance(d.state.Sequence); err != nil {
		return err
	}
	d.state.Counted = true // The next save stores this.
	return nil
}

// advance durably records the sequence number of a state that is durable.
func (c *counter) advance(sequence uint64) error {
	if name := fmt.Sprintf(counterFormat, sequence, c.identity); name != c.name {
		if err := c.dir.Rename(c.name, name); err != nil {
			return err
		}
		c.name = name
	}
	return c.dir.SyncDir()
}
