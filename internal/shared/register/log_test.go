package register

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// fleet has enrolled names, of which every fifth is revoked.
func fleet(count int) (entries []Entry) {
	for i := range count {
		name := fmt.Sprintf("appliance-%07d", i)
		entries = append(entries, Entry{Identity: client(name, 0, "fleet/"+name+"/")})
		if i%5 == 0 {
			entries[i].Revoked = uint64(1 + i%3)
		}
	}
	return entries
}

func logOf(entries []Entry, limit int) (changes [][]byte, state *pb.AccessState) {
	for change := range Batches(slices.Values(entries), limit) {
		var encoded []byte
		encoded, state = Append(state, change)
		changes = append(changes, encoded)
	}
	return changes, state
}

func TestALogOfBoundedChangesAddsUpToItsEntries(t *testing.T) {
	entries := append(fleet(20_000), Entry{Identity: Named("b").Identity, Revoked: 7, Unsure: true}, Entry{Identity: Named("c").Identity, Connected: true})
	changes, end := logOf(entries, MaxChange)
	table, state := NewTable(), (*pb.AccessState)(nil)
	for _, encoded := range changes {
		must.Equal(t, len(encoded) <= MaxChange+100, true)
		change, next, err := Follow(state, encoded)
		must.Do(err)
		table.Apply(change)
		state = next
	}
	must.Equal(t, state.EqualVT(end) && len(changes) > 1, true)
	must.Equal(t, fmt.Sprint(slices.Collect(table.Entries("", ""))) == fmt.Sprint(entries), true)
	for _, e := range entries {
		must.Equal(t, table.Lookup(e.Name).Includes(e) && e.Includes(table.Lookup(e.Name)), true)
	}
	must.Equal(t, len(slices.Collect(table.Entries("appliance-00001", "appliance-0000149"))), 50)
	must.Equal(t, len(slices.Collect(table.Revocations("appliance-", ""))), 4000)
	must.Equal(t, table.CutBy("fleet/appliance-001"), "fleet/appliance-0010000/")
	must.Equal(t, table.CutBy("fleet/appliance-002")+table.CutBy("shared/v1"), "")
}

func TestAChangeFollowsOnlyItsOwnLog(t *testing.T) {
	changes, _ := logOf(fleet(30), 200)
	other, _ := logOf(fleet(30)[1:], 200)
	_, first, _ := Follow(nil, changes[0])
	for _, wrong := range [][]byte{changes[0], changes[2], other[1], {0xff}} {
		_, _, err := Follow(first, wrong)
		must.Equal(t, errors.Is(err, ErrNotNext), true)
	}
}

func TestASnapshotMissesLaterChanges(t *testing.T) {
	table, entries := NewTable(), fleet(1000)
	for _, e := range entries {
		table.Add(e)
	}
	before, who := table.Snapshot(), entries[1].Identity
	table.Add(entries[1].Revoking(5))
	must.Equal(t, [2]bool{before.Ends(&who), table.Ends(&who)}, [2]bool{false, true})
}

func TestARecordOfAConnectionEndsNoCertificate(t *testing.T) {
	table, wide := NewTable(), client("a", 0, "")
	table.Apply(&pb.AccessChange{Connected: []string{"a"}})
	must.Equal(t, table.Lookup("a").Issued() && !table.Ends(&wide), true)
	table.Add(Entry{Identity: client("a", 0, "a/")})
	must.Equal(t, table.Ends(&wide), true)
}

func TestAFileYieldsOnlyWhatIsSound(t *testing.T) {
	dir := must.Get(host.OpenDir(t.TempDir()))
	changes, end := logOf(fleet(12), 150)
	must.Do(WriteFile(dir, "log", changes))
	whole := must.Get(host.ReadFile(dir, "log"))
	read := func(data []byte) (found [][]byte, last *pb.AccessState, err error) {
		f := must.Get(dir.Create("copy"))
		defer f.Close()
		must.Get(f.WriteAt(data, 0))
		err = ReadLog(f, func(_ *pb.AccessChange, encoded []byte, state *pb.AccessState) {
			found, last = append(found, encoded), state
		})
		return found, last, err
	}
	found, last, err := read(whole)
	must.Do(err)
	must.Equal(t, len(found) == len(changes) && last.Number == end.Number && bytes.Equal(last.Hash, end.Hash), true)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 0x10
		found, _, err := read(flipped)
		must.Equal(t, err != nil && shared(found, changes) == len(found) && len(found) < len(changes), true)

		found, _, err = read(whole[:at])
		must.Equal(t, shared(found, changes), len(found))
		sound := len(Heading)
		for _, change := range found {
			sound += int(FrameSize(change))
		}
		must.Equal(t, err == nil, at == sound)
	}
	_, _, err = read(bytes.Replace(whole, []byte(Heading), []byte(headingOf(2)), 1))
	must.Equal(t, errors.Is(err, ErrNewerFormat), true)
}

func shared(one, other [][]byte) (count int) {
	for count < min(len(one), len(other)) && bytes.Equal(one[count], other[count]) {
		count++
	}
	return count
}
