package records

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestACursorThatWouldSkipIsRefused(t *testing.T) {
	whole := []*pb.RecordsPosition{{Last: 9, Next: 5}, {First: 10, Last: math.MaxUint64, Next: 7}}
	text := must.Get(Cursor{positions: whole}.MarshalText())
	var read Cursor
	must.Do(read.UnmarshalText(append(text, "\r\n"...)))
	must.Equal(t, slices.EqualFunc(read.positions, whole, (*pb.RecordsPosition).EqualVT), true)
	for i := range len(text) - 1 {
		changed := bytes.Clone(text)
		changed[i] ^= 1
		must.Fail(t, read.UnmarshalText(changed), "damaged")
		must.Fail(t, read.UnmarshalText(text[:i]), "damaged")
	}
	for _, part := range [][]*pb.RecordsPosition{whole[:1], whole[1:]} {
		must.Fail(t, read.UnmarshalText(must.Get(Cursor{positions: part}.MarshalText())), "damaged")
	}
	_, err := read.forQuery(pki.ClusterID{1}, "")
	must.Fail(t, err, "is from cluster")
	_, err = read.forQuery(pki.ClusterID{}, "other/")
	must.Fail(t, err, "is for the prefix")
}
