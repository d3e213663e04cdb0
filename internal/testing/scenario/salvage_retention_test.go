package scenario

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These tests are about salvages of a store that a contents retention has swept.

func (c *chronicle) sweep() {
	c.retainContents(time.Minute)
	c.RunFor(10 * time.Minute)
}

func (c *chronicle) readVersion(i int, version ledgerlock.Version) error {
	k := c.newClient()
	defer k.process.Kill()
	_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, site(i), version) }).wait()
	return err
}

// Nothing is left of the second version, so the head goes back to the first, whose contents were dropped.
func TestASalvageKeepsAShardWhoseRemadeHeadWasSwept(t *testing.T) {
	c := newChronicle(t)
	c.put(17, 1, 2, 3, 4, 5, 6)
	c.sweep()
	must.Equal(t, errors.Is(c.readVersion(17, 1), ledgerlock.ErrDropped), true)
	c.leaveOnlyAWithoutHead(17, inRecord(c.verdicts[17].Receipt), c.ciphertext(17))
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, d.census(b).Objects, len(c.verdicts))
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, slices.Contains(c.doubted(), 17), true)
	must.Do(c.readVersion(6, 2))
}

// The sweep has passed both damaged versions. It has kept site 17's, which is a head, and dropped site 16's.
func TestACombinationFillsAHoleBehindTheSweep(t *testing.T) {
	c := newChronicle(t)
	replaced := c.verdicts[16]
	left, monday := c.newDesk(), c.newDesk()
	monday.backUp(false)
	c.put(16, 1, 2, 3, 4, 5, 6)
	c.sweep()
	pieces := [][]byte{inRecord(replaced.Receipt), inRecord(c.verdicts[17].Receipt), c.ciphertext(17)}
	c.stopWithShortLogs()
	for _, piece := range pieces {
		c.a.rotInStore(piece)
	}
	c.a.start()
	must.Equal(t, len(left.backUp(true).Parts[0].Holes) > 0, true)
	both, b := left.combined(monday)
	must.Equal(t, len(b.Parts[0].Holes), 0)
	_, err := both.extract(site(16), 1)
	must.Equal(t, err != nil, true)
	c.switchTo(c.writeFolders(both, b))
	must.Do(c.readVersion(17, 1))
}
