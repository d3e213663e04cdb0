package recoverycmd

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func says(t *testing.T, text string, all ...string) {
	t.Helper()
	for _, want := range all {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in: %s", want, text)
		}
	}
}

func TestASalvageSaysWhatIsKnownOfItsUnprovenEntries(t *testing.T) {
	part := &pb.Part{Shard: &pb.ShardInfo{Id: 2}, Log: &pb.Offer{LastIndex: 9}, Inferred: 2}
	must.Equal(t, describeUnproven(part, rescue.Census{}), "")
	part.Unanchored = true
	says(t, describeUnproven(part, rescue.Census{}), "UNKNOWN: whether entries 8 to 9 of shard 2", "decide no ID")

	id := proof.ID{1}
	census := rescue.Census{Unproven: []rescue.Request{{Object: "config\n", ID: id}}}
	says(t, describeUnproven(part, census), "leaves them out", "too old to tell", "ID "+id.String()+` of "config\n"`)
	says(t, string(must.Get(json.Marshal(reportPart(part, census)))), `"unproven_entries":2,"unproven_ids":[{"object":"config\n","id":"`+id.String())
}

func TestASalvageNamesTheRangesOfItsDoubtfulHeads(t *testing.T) {
	holes := store.Holes{{From: 1, To: 2}}
	heads := []store.HeadRange{{From: store.HeadKey("a\x00"), Until: store.HeadKey("c")}, {From: store.HeadKey("x"), Until: store.PastHeads}}
	census := rescue.Census{Census: store.Census{Values: map[string][]byte{}}}
	store.NoteValue(census.Values, store.DoubtRow(9, heads, holes, holes))
	says(t, describeGaps(&pb.Part{Shard: &pb.ShardInfo{Id: 2}}, census), `shard 2's objects after "a" and before "c",`, `objects from "x", or whole objects`)
}
