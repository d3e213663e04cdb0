package lineage

import (
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAChangeReachesEveryDirectoryThatIsLeft(t *testing.T) {
	ca := must.Get(pki.NewIssuer(time.Now())).CA
	original, first, gone := File{t.TempDir(), ca}, File{t.TempDir(), ca}, File{t.TempDir(), ca}
	known := &Lineage{Clusters: []*Cluster{{Dir: original.Dir}, {Restore: "gone", Dir: gone.Dir}, {Restore: "first", Dir: first.Dir}}}
	must.Do(original.Write(known))
	must.Do(first.Write(known))
	must.Get(original.Change(t.Context(), func(l *Lineage) error {
		l.Replace(&Cluster{Restore: "second"}, "older", []string{"anchor-1"}, time.Now())
		return nil
	}))
	for _, f := range []File{original, first} {
		l := must.Get(f.Read())
		must.Equal(t, len(l.Clusters), 5)
		for _, c := range l.Clusters {
			must.Equal(t, c.Ended.IsZero(), c.Restore == "second")
		}
	}
	must.Equal(t, len(must.Get(os.ReadDir(gone.Dir))), 0)
}

func TestAFileThatCannotBeUnderstoodIsRefused(t *testing.T) {
	f := File{t.TempDir(), must.Get(pki.NewIssuer(time.Now())).CA}
	must.Do(f.Write(new(Lineage)))
	for text, why := range map[string]string{"": "is damaged", `{"format": 1, "clusters": [null]}`: "is damaged", `{"format": 2}`: "has format 2"} {
		must.Do(os.WriteFile(f.Path(), []byte(text), 0o600))
		_, err := f.Read()
		must.Fail(t, err, why)
	}
}
