package folder

import (
	"errors"
	"io/fs"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// AddressesFile is in a node's folder once machines have moved. It holds the change of the map that records where to.
const AddressesFile = "addresses.json"

// ReadAddresses returns none if the folder at a path has no such file.
func ReadAddresses(path string) (pb.Addresses, error) {
	change, err := parseFile(path, AddressesFile, func(data []byte) (*pb.MapChange, error) {
		change := new(pb.MapChange)
		return change, protojson.Unmarshal(data, change)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return change.GetReaddress(), err
}

// MarshalAddresses returns the contents of that file.
func MarshalAddresses(all pb.Addresses) ([]byte, error) {
	return protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(&pb.MapChange{Readdress: all})
}
