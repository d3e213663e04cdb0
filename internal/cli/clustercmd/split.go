package clustercmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// splitOnce halves a shard, or waits for a split of it that is under way.
// A file in the state directory has the end of the shard's range until the result is printed, so that a repeated command splits no further.
func (r *resizing) splitOnce(id uint32) error {
	m, err := r.resizer.Change(r.Ctx, nil)
	if err != nil {
		return err
	} else if m.Shard(id) == nil {
		return cli.CodeNotFound.Errorf("there is no shard %d", id)
	}
	state, err := r.StateDir()
	if err != nil {
		return err
	}
	path := filepath.Join(state, fmt.Sprint("split-", id))
	last, err := rangeToSplit(path, m.Shard(id).Last)
	if err != nil {
		return err
	} else if last != m.Shard(id).Last {
		cli.Note(r.Cmd, "the split that an interrupted command began has finished. To halve shard %d once more, run this again", id)
	}
	m, err = r.follow(func(m *pb.ClusterMap) (bool, error) {
		s := m.Shard(id)
		if s.GetLast() != last {
			s = nil
		}
		return r.splitNext(m, s)
	})
	if errors.Is(err, link.ErrInvalid) { // The split was refused, so a later command is no repeat of this one.
		return errors.Join(err, os.RemoveAll(path))
	}
	if err == nil {
		err = r.printShards(m)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// rangeToSplit returns the end of the range that an earlier command has saved, or else saves this one.
func rangeToSplit(path string, last uint64) (uint64, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		if last, err = strconv.ParseUint(string(text), 10, 64); err != nil {
			return 0, fmt.Errorf("%s is damaged: see with shard list whether the last split is done, and delete the file", path)
		}
		return last, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	dir, err := host.OpenUsersDir(filepath.Dir(path))
	if err != nil {
		return 0, err
	}
	return last, host.WriteFile(dir, filepath.Base(path), strconv.AppendUint(nil, last, 10))
}
