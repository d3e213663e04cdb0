package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASearchForARolloutReadsEveryPage(t *testing.T) {
	s := newShard(t)
	create := func(name string) {
		x := &pb.Transaction{Id: id(0), Expected: new(pb.Head), Writer: writer("1a"), Replaces: writer("0-")}
		keys := must.Get(seal.KeysOf(s.Keys(name, now)))
		keys.Seal(x, name, []byte("x"), new(seal.Scratch))
		s.want(&pb.Request{Object: name, Call: &pb.Request_Commit{Commit: x}}, "v1 under key 1")
	}
	isAbsent := func(rollout int, goOn bool) bool {
		listing := must.Get(s.SearchRollout(&pb.List{SearchRollout: id(rollout), Prefix: []byte(proof.NoPrefix), After: "zz", Last: math.MaxUint64}, func() bool { return goOn }))
		must.Equal(t, fmt.Sprintf("%d %q", len(listing.Entries), listing.Next), `0 ""`)
		return listing.RolloutAbsent
	}
	for i := range maxListed + 1 {
		create(fmt.Sprint("a/", i))
	}
	s.checkpoint()
	create("z/" + proof.RolloutSegmentMark(proof.ID(id(1))) + "0")
	must.Equal(t, isAbsent(1, true), false)
	must.Equal(t, isAbsent(2, true), true)
	must.Equal(t, isAbsent(1, false), false)
	must.Equal(t, isAbsent(0, true), false) // This ID has commits, and no record.

	paged := &pb.List{SearchRollout: id(1), Last: math.MaxUint64}
	for _, want := range []string{"true false true", "false true false"} {
		page := must.Get(s.SearchRollout(paged, func() bool { return false }))
		must.Equal(t, fmt.Sprint(page.RolloutAbsent, page.RolloutFound, page.Next != ""), want)
		paged.After = page.Next
	}
}
