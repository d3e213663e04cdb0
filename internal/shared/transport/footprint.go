package transport

import (
	"crypto/tls"
	"reflect"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Footprint is the memory that a socket's reads and writes touch. It is only a hint for host.Prefetch, and may be empty or out of date.
type Footprint struct {
	Reading, Writing [2]host.Region
	Both             [3]host.Region
}

// cipherRegions returns the nonce's mask and the key schedule of one direction of a connection, "in" or "out".
// TestTheFootprintHasBothCiphers fails if a release of Go moves them.
func cipherRegions(conn *tls.Conn, direction string) (regions [2]host.Region) {
	holder := reflect.ValueOf(conn).Elem().FieldByName(direction)
	for i, name := range []string{"cipher", "aead"} {
		if holder.Kind() != reflect.Struct {
			break
		}
		field := holder.FieldByName(name)
		if field.Kind() != reflect.Interface || field.Elem().Kind() != reflect.Pointer {
			break
		}
		holder = field.Elem().Elem()
		regions[i] = host.RegionAt(field.Elem().UnsafePointer(), holder.Type().Size())
	}
	return regions
}
