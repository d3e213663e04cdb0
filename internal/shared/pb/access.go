package pb

import "encoding/binary"

// ShortHash is as much of a state's hash as anchors keep. It tells the logs of two clusters with a common past apart.
func (s *AccessState) ShortHash() uint64 {
	var short [8]byte
	copy(short[:], s.GetHash())
	return binary.BigEndian.Uint64(short[:])
}

// Roster returns what a map gives a node's record: its version, the end of its access log, its sets of anchors, and the first promises of the node's replicas.
func (m *ClusterMap) Roster(node uint32) *Record {
	return &Record{MapVersion: m.Version, AccessNumber: m.Access.GetNumber(), AccessHash: m.Access.ShortHash(), SetsHash: m.SetsHash(), Promises: m.FirstPromises(node)}
}

// With returns a record of the same map, with another version and other promises.
func (r *Record) With(version *Stamp, promises []*Promise) *Record {
	return &Record{Version: version, Promises: promises, MapVersion: r.MapVersion, AccessNumber: r.AccessNumber, AccessHash: r.AccessHash, SetsHash: r.SetsHash}
}

// LongerRetention compares retentions, of which 0 is for ever.
func LongerRetention(a, b int64) int64 {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}
