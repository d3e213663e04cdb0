package scenario

import (
	"context"
	"errors"
	"testing"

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
