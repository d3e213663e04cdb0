package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The entries that are in no access log are kept as a map's values, in the file in which the previous release keeps the whole register.

// maxRegister leaves most of the room of a map from before register.Level for revocations.
const maxRegister = 1 << 20

// exchangeMaps takes the cluster's map. If the register is still in that, it gives the cluster what it lacks, and takes what it has.
func (r *Registrar) exchangeMaps(ctx context.Context) error {
	m, err := r.pool.ChangeMap(ctx, new(pb.MapChange))
	for err == nil {
		if r.cluster, r.settings = m, settingsOf(m); r.hasLog() {
			return nil
		}
		missing := register.Missing(m, r.inMap)
		change := &pb.MapChange{IfVersion: new(m.Version), Values: fitting(m, missing)}
		if len(change.Values) == 0 {
			if len(missing) > 0 {
				r.note("the cluster's register is full until its upgrade is finished, so only %s knows of the newest names", profile.RegisterDir)
			}
			r.inMap.Values = register.With(slices.DeleteFunc(slices.Clone(m.Values), func(v *pb.Value) bool { return !register.Owns(v) }), missing)
			return nil
		}
		// A refusal comes with the map. If that is newer, another change got in first, or the first copy of this one.
		if m, err = r.pool.ChangeMap(ctx, change); m.GetVersion() > *change.IfVersion {
			err = nil
		}
	}
	return err
}

// fitting returns as many values as one change takes, and the map has room for.
func fitting(m *pb.ClusterMap, values []*pb.Value) (some []*pb.Value) {
	room, size := maxRegister-(&pb.ClusterMap{Values: m.ValuesUnder(register.Prefix)}).SizeVT(), 0
	room = min(room, m.RoomForNames())
	for _, v := range values {
		growth := 0
		if register.IsPage(v) {
			growth = len(v.Data) - len(m.Value(v.Name))
		}
		if size+v.SizeVT() <= register.MaxChange && growth <= max(room, 0) {
			some, size, room = append(some, v), size+v.SizeVT()+4, room-growth
		}
	}
	return some
}

// savedMap returns an empty map if there is no file.
func (r *Registrar) savedMap() (*pb.ClusterMap, error) {
	const maxCopy = 64 << 20
	return readMap(r.copyPath(), maxCopy, "the cluster's copy will replace it")
}

// readMap returns the map in a file, or an empty one if there is no file. Advice says what follows
// from deleting a damaged one.
func readMap(path string, limit int64, advice string) (*pb.ClusterMap, error) {
	saved := new(pb.ClusterMap)
	data, err := profile.ReadFile(path, limit)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return nil, err
	}
	if err := register.Unpack(data, saved); err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): delete it, and %s", path, err, advice)
	}
	return saved, nil
}

func (r *Registrar) readMapCopy() error {
	saved, err := r.savedMap()
	if err == nil {
		r.inMap.Values = register.With(r.inMap.Values, register.Missing(r.inMap, saved))
	}
	return err
}

// writeMapCopy needs the directory's lock.
func (r *Registrar) writeMapCopy(dir host.Dir) error {
	if err := r.readMapCopy(); err != nil {
		return err
	}
	name := filepath.Base(r.copyPath())
	return host.WriteUsersFile(dir, name, name+".tmp", register.Pack(r.inMap))
}

// dropMapCopy deletes the file once the access log has its entries, unless another command has added some meanwhile.
// It needs the directory's lock.
func (r *Registrar) dropMapCopy(dir host.Dir) error {
	saved, err := r.savedMap()
	if err != nil || len(register.Missing(r.inMap, saved)) > 0 {
		return err
	}
	if err := dir.Remove(filepath.Base(r.copyPath())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.inMap = new(pb.ClusterMap)
	return nil
}

// Unlogged returns the entries that are in no access log.
func (r *Registrar) Unlogged() *register.Table { return register.TableOf(r.inMap) }
