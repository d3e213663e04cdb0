package scenario

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestASalvageTakesTheRestOfALastStoreWithADamagedRecordOrValue(t *testing.T) {
	for _, name := range []string{"record", "value"} {
		t.Run(name, func(t *testing.T) {
			c := newSites(t)
			each(c.nodes, (*server).restart) // The logs then drop what the stores have.
			c.RunFor(patience)
			each(c.servers(), (*server).kill)
			c.a.rotInStore(map[string][]byte{"record": c.verdicts[17].Receipt.Binding[:], "value": []byte("shard")}[name])
			c.a.start()
			d := c.newDesk()
			err := d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
				b, err := admin.Backup(ctx, p.Dir(d.disk), rescue.Scope{Salvage: true})
				if err == nil && b.Parts[0].Log.LastIndex == 0 {
					err = errors.New("the salvage is empty")
				}
				return err
			})
			if name == "record" {
				must.Do(err)
				return
			}
			known.Issue(t, "last-store-damaged-salvages-nothing", err)
		})
	}
}

func TestASalvageTakesTheRestOfALastStoreWithADamagedRecordAndDroppedContents(t *testing.T) {
	c := newSites(t)
	c.dropContentsOfSite3("v2")
	d := c.newDesk()
	known.Issue(t, "last-store-damaged-salvages-nothing", d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		_, err := admin.Backup(ctx, p.Dir(d.disk), rescue.Scope{Salvage: true})
		return err
	}))
}

// Only node b has site 3's first version. Node a has damage in the contents of its second, and in a later record.
func TestASalvageKeepsAReadableVersionOfAnObjectWithADamagedHead(t *testing.T) {
	c := newSites(t)
	older := c.b.save()
	c.putAll()
	var later ledgerlock.Verdict
	for i := range 6 {
		later = c.ends(c.beginPut(c.newClient(), len(c.verdicts)+i), "v1")
	}
	read := readRequest()
	read.Object, read.GetRead().From, read.GetRead().Limit, read.GetRead().Contents = site(3), 2, 1, true
	piece := c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext
	c.retainContents(time.Minute)
	c.RunFor(10 * time.Minute)
	c.stopWithShortLogs()
	c.a.rotInStore(piece)
	c.a.rotInStore(inRecord(later.Receipt))
	c.a.start()
	c.b.restore(older)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	k := c.newClient()
	_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
		if value, err := k.Get(ctx, site(3)); err == nil {
			return value, nil
		}
		return k.GetVersion(ctx, site(3), 1)
	}).wait()
	known.Issue(t, "short-part-with-damaged-heads", err)
}
