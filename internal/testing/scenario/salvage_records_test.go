package scenario

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// stopWithShortLogs stops every machine, once the logs have dropped what the stores have.
func (c *sites) stopWithShortLogs() {
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).restart)
	c.RunFor(patience)
	each(c.servers(), (*server).kill)
}

// readsSites checks that the first sites have their last versions, with the contents, and that the others have none.
func (c *sites) readsSites(count int) {
	c.t.Helper()
	k := c.newClient()
	for i, v := range c.verdicts {
		head := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) })
		if i >= count {
			must.Equal(c.t, head.Version, 0)
			c.verdicts[i] = ledgerlock.Verdict{}
			continue
		}
		must.Equal(c.t, head, v.Receipt.Head())
		must.Equal(c.t, string(get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, site(i)) }).Contents), site(i))
	}
}

// inRecord returns bytes that only a receipt's record has. Its request has the binding too.
func inRecord(r *ledgerlock.Receipt) []byte { return slices.Concat(r.Binding[:], r.Digest[:]) }

func namesGap(part *pb.Part, gap string) bool {
	return slices.ContainsFunc(part.Unread, func(line string) bool { return strings.Contains(line, gap) })
}

func TestASalvageUndoesAFlippedBitThatAChainOrAWrappedKeyConfirms(t *testing.T) {
	for _, name := range []string{"head's receipt", "earlier receipt", "receipt and contents", "secret", "retired key"} {
		t.Run(name, func(t *testing.T) {
			c := newSites(t)
			earlier := c.verdicts[17].Receipt
			c.rotate(false)
			c.verdicts[17] = c.ends(c.beginPut(c.newClient(), 17), "v2")
			d := c.newDesk()
			values := d.census(d.backUp(false)).Values
			c.stopWithShortLogs()
			c.a.flipInStore(map[string][]byte{
				"head's receipt": inRecord(c.verdicts[7].Receipt), "earlier receipt": inRecord(earlier), "receipt and contents": earlier.Binding[:],
				"secret": ledger.StateIn(values).Keyring.Secret[20:], "retired key": ledger.StateIn(values).Kept.Recent[0].Key[20:],
			}[name], 1)
			c.a.start()
			d = c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(true)))
			c.readsSites(len(c.verdicts))
		})
	}
}

// secret returns the shard's wrapped secret, which only its values have.
func (c *sites) secret() []byte {
	d := c.newDesk()
	return ledger.StateIn(d.census(d.backUp(false)).Values).Keyring.Secret[20:]
}

func (d *desk) mustSalvageNothing() {
	d.cluster.t.Helper()
	err := d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		_, err := admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Salvage: true})
		return err
	})
	must.Equal(d.cluster.t, err != nil && strings.Contains(err.Error(), "damaged"), true)
}

func TestWiderDamageThatPassesForAFlippedBitGivesNoWrongKeyOrState(t *testing.T) {
	c := newSites(t)
	d := c.newDesk()
	state := d.census(d.backUp(false)).Values["shard"]
	secret := bytes.Index(state, ledger.StateIn(map[string][]byte{"shard": state}).Keyring.Secret)
	c.stopWithShortLogs()
	intact := c.a.save()
	for _, at := range []int{secret, secret + 20} { // The checksum then points to the root key's ID, or to the ciphertext.
		c.a.restore(intact)
		c.a.kill()
		c.a.garbleAsOneBit(state[at:])
		c.a.start()
		c.newDesk().mustSalvageNothing()
	}
}
