package pb

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// The map has some plain values that no node acts on, and that only a recovery reads.
const (
	archivePrefix = "archive/"
	idCeilingName = "id-ceiling"
	// MaxArchives and MaxArchivePlace bound what archivers can add to the map. The second is in bytes.
	MaxArchives, MaxArchivePlace = 16, 1024
)

// ArchiveValue says in the map that an archiver writes to a place.
func ArchiveValue(place string) *Value {
	return &Value{Name: fmt.Sprintf("%s%.8x", archivePrefix, sha256.Sum256([]byte(place))), Data: []byte(place)}
}

// ArchivePlaces returns those that archivers have named.
func (m *ClusterMap) ArchivePlaces() (places []string) {
	for _, v := range m.ValuesUnder(archivePrefix) {
		places = append(places, string(v.Data))
	}
	slices.Sort(places)
	return places
}

// NamesArchive reports whether a value is an ArchiveValue.
func NamesArchive(v *Value) bool { return strings.HasPrefix(v.Name, archivePrefix) }

// NamesPlace reports whether a value is about an archive or the admins' record.
func NamesPlace(v *Value) bool { return NamesArchive(v) || strings.HasPrefix(v.Name, recordPrefix) }

// Places returns a map with only the settings, and the values that say where the record and the archives are.
func (m *ClusterMap) Places() *ClusterMap {
	return &ClusterMap{Settings: m.Settings, Values: slices.Concat(m.ValuesUnder(archivePrefix), m.ValuesUnder(recordPrefix))}
}

// IDCeilingValue keeps, in the map, the ceiling of the IDs that some anchors knew of when they were removed.
func IDCeilingValue(millis int64) *Value {
	return &Value{Name: idCeilingName, Data: binary.AppendVarint(nil, millis)}
}

// IDCeiling returns that ceiling, or 0.
func (m *ClusterMap) IDCeiling() int64 {
	millis, _ := binary.Varint(m.Value(idCeilingName))
	return millis
}

// IDInRequest returns the ID of an encoded Commit or Resolve, or nil. It decodes nothing else, since every replica calls it for every request.
func IDInRequest(encoded []byte) []byte {
	const commit, resolve, id = 8, 10, 1
	return fieldOf(fieldOf(encoded, commit, resolve), id, id)
}

// fieldOf returns the bytes of a message's first field that has one of two numbers, or nil.
func fieldOf(message []byte, one, other protowire.Number) []byte {
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return nil
		}
		if kind == protowire.BytesType && (number == one || number == other) {
			value, _ := protowire.ConsumeBytes(message[n:])
			return value
		}
		size := protowire.ConsumeFieldValue(number, kind, message[n:])
		if size < 0 {
			return nil
		}
		message = message[n+size:]
	}
	return nil
}
