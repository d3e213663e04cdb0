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
	return &Value{Name: RevokedPrefix + name, Data: binary.AppendUvarint(nil, max(m.Revoked(name)+1, uint64(max(unixSeconds, 0))))}
}
