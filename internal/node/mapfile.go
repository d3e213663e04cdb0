package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// mapFile keeps the map beside the log, so that a node can start while the control group is away.
// It holds a CRC-32 and the map. One that is lost or old is only fetched again.
const mapFile = "0-map"

func (n *node) loadMap() error {
	n.learned = n.Runtime.NewSignal()
	n.layout.Store(n.layOut(n.Config.Map, new(layout)))
	data, err := host.ReadFile(n.LogDir, mapFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the map: %w", err)
	}
	m := new(pb.ClusterMap)
	if len(data) > crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) && m.UnmarshalVT(data[crc32.Size:]) == nil {
		n.learn(m)
	}
	return nil
}

func (n *node) saveMap(m *pb.ClusterMap) error {
	data, err := m.MarshalVT()
	if err == nil {
		err = host.WriteFile(n.LogDir, mapFile, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
	}
	if errors.Is(err, syscall.ENOSPC) {
		n.Logger.Warn("cannot write the map, and will fetch it again after a restart", "error", err)
	} else if err != nil {
		return fmt.Errorf("cannot write the map: %w", err)
	}
	return nil
}
