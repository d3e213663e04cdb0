package fleet

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sameContents is a cluster in which every object holds the same bytes.
type sameContents struct {
	Client
	data []byte
}

func (c sameContents) Read(context.Context, string, proof.Version) ([]byte, error) {
	return c.data, nil
}

func TestARecordOrPlanThatIsDamagedOrOfANewerFormatIsRefused(t *testing.T) {
	var newer bytes.Buffer
	w := gzip.NewWriter(&newer)
	must.Get(fmt.Fprintf(w, `{"format":%d}`, planFormat+1))
	must.Do(w.Close())
	for problem, data := range map[string][]byte{fmt.Sprint("format ", planFormat+1): newer.Bytes(), "gzip": []byte("not a record at all")} {
		cluster, r := sameContents{data: data}, newRecord("fleet/", proof.ID{})
		must.Fail(t, r.read(t.Context(), cluster, func() bool { return r.segments > 0 }, func() {}), problem)
		_, _, err := readPage[header](t.Context(), cluster, new(plan), 0)
		must.Fail(t, err, problem)
	}
}
