package pb

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
)

// The map names the admins' record in plain values, which no node acts on.
const (
	recordPrefix = "record/"
	recordPlace  = recordPrefix + "place"
	// Each mark has a name of its own, so that one which arrives late does not replace a later one.
	recordMarks = recordPrefix + "seen/"
)

// RecordPlace is the directory or the bucket that has the admins' record. It is empty until a cluster of release 0.5 is given one.
func (m *ClusterMap) RecordPlace() string { return string(m.Value(recordPlace)) }

// RecordMark returns the last entry of the record that the cluster has seen, or nil.
func (m *ClusterMap) RecordMark() (last *RecordMark) {
	for _, v := range m.ValuesUnder(recordMarks) {
		mark := new(RecordMark)
		if mark.UnmarshalVT(v.Data) == nil && mark.Compare(last) > 0 {
			last = mark
		}
	}
	return last
}

// Compare orders two marks. A nil one comes first.
func (r *RecordMark) Compare(other *RecordMark) int {
	return cmp.Or(cmp.Compare(r.GetSeries(), other.GetSeries()), cmp.Compare(r.GetNumber(), other.GetNumber()))
}

func (r *RecordMark) value() *Value {
	data, _ := r.MarshalVT() // The message has no field that can fail to encode.
	return &Value{Name: fmt.Sprintf("%s%d-%d", recordMarks, r.Series, r.Number), Data: data}
}

// MarkRecord is the change that gives the cluster a mark, in place of the earlier ones that this map has.
// Unless the place is empty, it also says where the record is from now on.
func (m *ClusterMap) MarkRecord(place string, mark *RecordMark) *MapChange {
	change := &MapChange{Values: []*Value{mark.value()}}
	for _, v := range m.ValuesUnder(recordMarks) {
		earlier := new(RecordMark)
		if earlier.UnmarshalVT(v.Data) != nil || earlier.Compare(mark) < 0 {
			change.Values = append(change.Values, &Value{Name: v.Name})
		}
	}
	if place != "" {
		change.Values = append(change.Values, &Value{Name: recordPlace, Data: []byte(place)})
	}
	return change
}

// OnlyMarksRecord reports whether a change, which may be nil, sets or deletes marks, and does nothing else.
func (c *MapChange) OnlyMarksRecord() bool {
	other := func(v *Value) bool { return !strings.HasPrefix(v.Name, recordMarks) }
	return len(c.GetValues()) > 0 && !slices.ContainsFunc(c.Values, other) && c.SizeVT() == (&MapChange{Values: c.Values}).SizeVT()
}

// SetRecord names the record in a map that no cluster has yet. With the empty place, the map names none.
func (m *ClusterMap) SetRecord(place string, mark *RecordMark) {
	m.Values = slices.DeleteFunc(m.Values, func(v *Value) bool { return strings.HasPrefix(v.Name, recordPrefix) })
	if place != "" {
		m.Values = append(m.Values, &Value{Name: recordPlace, Data: []byte(place)}, mark.value())
	}
	slices.SortFunc(m.Values, func(a, b *Value) int { return strings.Compare(a.Name, b.Name) })
}

// AddressesHash changes whenever a node or an anchor is added, removed or moved.
func (m *ClusterMap) AddressesHash() uint64 {
	hash := fnv.New64a()
	for _, n := range m.GetNodes() {
		_, _ = fmt.Fprintln(hash, "node", n.Address) // A hash never fails.
	}
	for _, a := range m.GetAnchors() {
		_, _ = fmt.Fprintln(hash, "anchor", a.Address)
	}
	return hash.Sum64()
}
