package pb

import "encoding/binary"

// RevokedPrefix and a client's name make the name of a value in the map. The value is a number that each
// revocation raises. A certificate carries the number that its name had when it was enrolled, and is revoked
// once the map has a higher one. So no clock decides, and the name can be enrolled again.
const RevokedPrefix = "revoked/"

// Revoked returns the number of a client's last revocation, or 0.
func (m *ClusterMap) Revoked(name string) uint64 {
	number, _ := binary.Uvarint(m.Value(RevokedPrefix + name))
	return number
}

// Revocation is the value that revokes all the certificates that a client has in this map.
// Its number is the time where it can be, so that it is new even to a map that has come from a backup.
func (m *ClusterMap) Revocation(name string, unixSeconds int64) *Value {
	return &Value{Name: RevokedPrefix + name, Data: append(binary.AppendUvarint(nil, max(m.Revoked(name)+1, uint64(max(unixSeconds, 0)))), 1)}
}

// RevokedOnRecord reports whether the register would show a readmission since a name's last revocation.
// The first release recorded none, so a revocation that is known to be a later release's has one more byte after its number.
func (m *ClusterMap) RevokedOnRecord(name string) bool {
	value := m.Value(RevokedPrefix + name)
	_, size := binary.Uvarint(value)
	return size < len(value)
}

// MaxValues is the most bytes that a map's values may take, unless it has spare room.
const MaxValues = 4 << 20

// ValuesLimit is the most bytes that this map's values may take.
//
// Earlier releases know nothing of spare room, and would refuse changes that this one makes. So only a restore gives it,
// which writes every node's folder. Those releases can't start from a folder whose map has a field that they don't know.
func (m *ClusterMap) ValuesLimit() int {
	if m.Settings.GetSpareRoom() {
		return MaxValues + 512<<10
	}
	return MaxValues
}
