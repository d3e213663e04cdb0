package hosting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// mapFile keeps the map beside the log, so that a node can start while the control group is away.
// It holds a CRC-32 and the map. One that is lost or old is fetched again, but the last disk of a cluster
// has nobody to ask, and its salvage needs the map. So spareMapFile holds the same.
const mapFile, spareMapFile = "0-map", "0-map-spare"

// LoadMap returns the newest map that was saved beside the log, or nil.
func LoadMap(logDir host.Dir) (newest *pb.ClusterMap, _ error) {
	for _, name := range []string{mapFile, spareMapFile} {
		m, err := readMap(logDir, name)
		if err != nil {
			return nil, err
		}
		if newest == nil || m.GetVersion() > newest.Version {
			newest = m
		}
	}
	return newest, nil
}

func readMap(logDir host.Dir, name string) (*pb.ClusterMap, error) {
	data, err := host.ReadFile(logDir, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !host.Damaged(err) { // A bad sector is damage like any other.
		return nil, fmt.Errorf("cannot read the map: %w", err)
	}
	return decodeMap(data), nil
}

// decodeMap returns nil for a file that is damaged.
func decodeMap(data []byte) *pb.ClusterMap {
	m := new(pb.ClusterMap)
	if len(data) > crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) && m.UnmarshalVT(data[crc32.Size:]) == nil {
		return m
	}
	return nil
}

func encodeMap(m *pb.ClusterMap) ([]byte, error) {
	data, err := m.MarshalVT()
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...), err
}

func (h *Host) saveMap(m *pb.ClusterMap) error {
	data, err := encodeMap(m)
	for _, name := range []string{mapFile, spareMapFile} {
		if err == nil {
			err = host.WriteFile(h.LogDir, name, data)
		}
	}
	full := host.NoRoom(err)
	if full && !h.unsaved {
		h.Logger.Warn("cannot write the map, and will try again", "error", err)
	}
	if h.unsaved = full; err != nil && !full {
		return fmt.Errorf("cannot write the map: %w", err)
	}
	return nil
}

// awaitMap waits for a newer map, or for the next try at saving one.
func (h *Host) awaitMap() {
	const retryAfter = 10 // This is in election time-outs.
	if h.unsaved {
		h.learned.Wait(h.Ctx, retryAfter*h.Election)
	} else {
		h.learned.Wait(h.Ctx, host.Forever)
	}
}

// describeMap tells an admin how old the map of a node is that has not joined its anchors, so that a salvage goes by the newest.
func (h *Host) describeMap(status *pb.NodeStatus) {
	m := h.Map()
	if !h.joined.Load() {
		status.KnownMap = new(m.Version)
	}
	if last := h.lastLogged.Load(); last >= control.NextShard(m) {
		status.UnmappedShard = last
	}
}
