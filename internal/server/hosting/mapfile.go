package hosting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// mapFile keeps the map beside the log, so that a node can start while the control group is away.
// It holds a CRC-32 and the map. One that is lost or old is only fetched again.
const mapFile = "0-map"

// LoadMap returns the map that was saved beside the log, or nil.
func LoadMap(logDir host.Dir) (*pb.ClusterMap, error) {
	data, err := host.ReadFile(logDir, mapFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) { // A bad sector is damage like any other.
		return nil, fmt.Errorf("cannot read the map: %w", err)
	}
	m := new(pb.ClusterMap)
	if len(data) > crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) && m.UnmarshalVT(data[crc32.Size:]) == nil {
		return m, nil
	}
	return nil, nil
}

func (h *Host) saveMap(m *pb.ClusterMap) error {
	data, err := m.MarshalVT()
	if err == nil {
		err = host.WriteFile(h.LogDir, mapFile, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
	}
	if errors.Is(err, syscall.ENOSPC) {
		h.Logger.Warn("cannot write the map, and will fetch it again after a restart", "error", err)
	} else if err != nil {
		return fmt.Errorf("cannot write the map: %w", err)
	}
	return nil
}
