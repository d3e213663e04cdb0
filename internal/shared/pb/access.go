package pb

import (
	"cmp"
	"encoding/binary"
	fmt "fmt"
	"slices"
)

// ShortHash is as much of a state's hash as anchors keep. It tells the logs of two clusters with a common past apart.
func (s *AccessState) ShortHash() uint64 {
	var short [8]byte
	copy(short[:], s.GetHash())
	return binary.BigEndian.Uint64(short[:])
}

// Anchored names the last change that a restore must have to prove its access current. Acts change no access.
func (s *AccessState) Anchored() *AccessState { return cmp.Or(s.GetBeforeActs(), s) }

// OnlyActs reports whether a change has acts, and does nothing else.
func (c *AccessChange) OnlyActs() bool {
	bare := AccessChange{Number: c.Number, Previous: c.Previous, TimeMs: c.TimeMs, Author: c.Author, Acts: c.Acts, ReportedActs: c.ReportedActs}
	return len(c.Acts)+len(c.ReportedActs) > 0 && c.SizeVT() == bare.SizeVT()
}

// NewAct takes an act's details as pairs of a name and a value.
func NewAct(kind string, subject any, details ...any) *Act {
	act := &Act{Kind: kind, Subject: fmt.Sprint(subject)}
	for pair := range slices.Chunk(details, 2) {
		act.Details = append(act.Details, &Value{Name: fmt.Sprint(pair[0]), Data: fmt.Append(nil, pair[1])})
	}
	return act
}

const (
	// ReleasePrefix and a shard's ID name the map's value that lets that shard serve after a loss.
	ReleasePrefix = "release/"
	// SettledCA names a map's value: the ID of the last CA whose predecessor has been retired.
	SettledCA = "settled-ca"
)

// Roster returns what a map gives a node's record: its version, the end of its access log, its sets of anchors,
// what a restore must not undo, and the first promises of the node's replicas.
func (m *ClusterMap) Roster(node uint32) *Record {
	access := m.Access.Anchored()
	r := &Record{MapVersion: m.Version, AccessNumber: access.GetNumber(), AccessHash: access.ShortHash(), SetsHash: m.SetsHash(), Promises: m.FirstPromises(node)}
	r.SettledCa = m.Value(SettledCA)
	for _, s := range m.Shards {
		if s.Loss == nil {
			continue
		}
		if r.LastHeir = max(r.LastHeir, s.Id); m.Value(fmt.Sprint(ReleasePrefix, s.Id)) == nil {
			r.HeldHeirs = append(r.HeldHeirs, s.Id)
		}
	}
	return r
}

// With returns a record of the same map, with another version and other promises.
func (r *Record) With(version *Stamp, promises []*Promise) *Record {
	return &Record{
		Version: version, Promises: promises, MapVersion: r.MapVersion, AccessNumber: r.AccessNumber, AccessHash: r.AccessHash, SetsHash: r.SetsHash,
		LastHeir: r.LastHeir, HeldHeirs: r.HeldHeirs, SettledCa: r.SettledCa, IdCeilingMs: r.IdCeilingMs,
	}
}

// WithIDCeiling returns the record, or a copy of it with a higher ceiling.
func (r *Record) WithIDCeiling(millis int64) *Record {
	if millis <= r.IdCeilingMs {
		return r
	}
	raised := r.With(r.Version, r.Promises)
	raised.IdCeilingMs = millis
	return raised
}

// LongerRetention compares retentions, of which 0 is for ever.
func LongerRetention(a, b int64) int64 {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}
