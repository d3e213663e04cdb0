package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The second release's records don't say whether their run was the first, and leave deleted objects out.
func TestARolloutWithARecordOfTheSecondReleaseFinishes(t *testing.T) {
	r := newRegions(t)
	remove := func(name string) {
		get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, name) })
	}
	r.admin.putTo("site/eu/gone", "old")
	remove("site/eu/gone")
	r.RunFor(time.Second)
	r.id = r.newID()
	r.admin.putTo("site/eu/1", "changed between the ID and the first run")

	var segment bytes.Buffer
	w := gzip.NewWriter(&segment)
	must.Get(fmt.Fprintf(w, `{"format":1,"change":{"digest":"%x"},"entries":[{"object":"1","start":2},{"object":"2","start":1}],"complete":true}`,
		sha256.Sum256([]byte("new"))))
	must.Do(w.Close())
	r.admin.putTo("site/eu/"+proof.RolloutRecordMark+r.id.String()+"/0", segment.String())
	r.admin.putTo("site/eu/2", "hotfix")
	r.admin.putTo("site/eu/later", "made and deleted since")
	remove("site/eu/later")

	n := must.Get(r.eu.rollout(r.plan("new", "site/eu/")).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Moved, " ", r.contentsOf("site/eu/2")), "1 1 hotfix")
	r.refuses(r.eu, r.plan("new", "site/eu/", "site/eu/later"), laterThanID)
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/gone"), 1)
}
