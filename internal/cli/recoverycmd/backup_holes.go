package recoverycmd

import (
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// maxNamed bounds each list in the text. The JSON has all.
const maxNamed = 20

// holeReport is a run of entries, both ends included, of which a part may lack any record.
type holeReport struct {
	First uint64 `json:"first_entry"`
	Last  uint64 `json:"last_entry"`
}

func reportHoles(part *pb.Part) (holes []holeReport) {
	for _, hole := range part.Holes {
		first, last := store.EntriesOf(hole)
		holes = append(holes, holeReport{first, last})
	}
	return holes
}

// doubtReport is a range of names whose heads may not be the last. Until is the first name after it, or empty if it has no end.
type doubtReport struct {
	From  string `json:"from"`
	Until string `json:"until,omitempty"`
}

func reportDoubts(c rescue.Census) (ranges []doubtReport) {
	for _, doubt := range store.DoubtsIn(c.Values) {
		for _, heads := range doubt.Heads {
			from, until := heads.Names()
			ranges = append(ranges, doubtReport{from, until})
		}
	}
	return ranges
}

// describeHoles has a line for each hole, for each range of doubtful heads, and for the first of the versions that holes have taken.
func describeHoles(part *pb.Part, c rescue.Census) string {
	var b strings.Builder
	for _, hole := range reportHoles(part) {
		fmt.Fprintf(&b, "HOLE: no copy of shard %d could read the records of entries %d to %d. Their IDs become too old to tell.\n", part.Shard.GetId(), hole.First, hole.Last)
	}
	doubts := reportDoubts(c)
	for _, r := range doubts[:min(len(doubts), maxNamed)] {
		names := fmt.Sprintf("from %q", r.From)
		if before, isAfter := strings.CutSuffix(r.From, "\x00"); isAfter {
			names = fmt.Sprintf("after %q", before)
		}
		if r.Until == r.From+"\x00" {
			names = fmt.Sprintf("named %q", r.From)
		} else if r.Until != "" {
			names += fmt.Sprintf(" and before %q", r.Until)
		}
		fmt.Fprintf(&b, "NO HEAD: a salvage or a restore may have lost the last versions of shard %d's objects %s, or whole objects. "+
			"Unless it has been written since, reading one fails as damaged.\n", part.Shard.GetId(), names)
	}
	if len(doubts) > maxNamed {
		fmt.Fprintf(&b, "NO HEAD: %d more, which `backup verify --json` lists\n", len(doubts)-maxNamed)
	}
	for _, m := range c.Missing[:min(len(c.Missing), maxNamed)] {
		if m.First == m.Last {
			fmt.Fprintf(&b, "NO RECEIPT: version %d of %q\n", m.First, m.Object)
		} else {
			fmt.Fprintf(&b, "NO RECEIPT: versions %d to %d of %q\n", m.First, m.Last, m.Object)
		}
	}
	if len(c.Missing) > maxNamed {
		fmt.Fprintf(&b, "NO RECEIPT: %d more, which `backup verify --json` lists\n", len(c.Missing)-maxNamed)
	}
	return b.String()
}

// describeUnproven says what is known of the entries that a salvage has kept without a proof that they committed, if it has any.
func describeUnproven(part *pb.Part, c rescue.Census) string {
	count, last := part.Unproven(), part.Log.GetLastIndex()
	if count == 0 {
		return ""
	}
	var b strings.Builder
	fmt.Fprintf(&b, "UNKNOWN: whether entries %d to %d of shard %d ever committed. Most of its disks have them, none records that they did, and too few anchors answer. ", last-count+1, last, part.Shard.GetId())
	if len(c.Unproven) == 0 {
		return b.String() + "They are kept, and decide no ID.\n"
	}
	b.WriteString("A disk that is gone may have replaced them, so a restore or a loss leaves them out. These IDs are then too old to tell, and reading an object " +
		"that one would commit to fails as damaged until its next commit. `backup extract` gives the contents. To keep them, start the anchors, and salvage again with admin.toml:\n")
	for _, r := range c.Unproven[:min(len(c.Unproven), maxNamed)] {
		fmt.Fprintf(&b, "UNKNOWN: ID %s of %q\n", r.ID, r.Object)
	}
	if len(c.Unproven) > maxNamed {
		fmt.Fprintf(&b, "UNKNOWN: %d more, which `backup verify --json` lists\n", len(c.Unproven)-maxNamed)
	}
	return b.String()
}

// butForHoles qualifies the claim that a part has every verdict up to some time.
func butForHoles(part *pb.Part) string {
	if part.LacksRecords() {
		return " but those named below"
	}
	return ""
}
