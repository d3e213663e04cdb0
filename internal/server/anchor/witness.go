package anchor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An anchor notices that its directory is a copy by a witness file, which lists the identities that the file system gave
// to the directory's files, its own included. A copy has other files. Copying over the files in place keeps their
// identities, so the witness is replaced by a new file at each start, at each clean stop, and every witnessEvery.
// An older witness then lands in a file that it does not name. The counter covers the time in between: see counter.go.
//
// The record of each node in a copy is marked, until that node writes again. See tally.sufficient for what nodes make of that.
const (
	witnessFile  = "witness"
	witnessEvery = time.Second
)

// Identify returns what tells a file of the anchor's directory from any copy of it. Renaming a file keeps that.
type Identify func(name string) (string, error)

// witness reads and replaces the witness file. It may do so while another goroutine saves the state.
type witness struct {
	dir      host.Dir
	identify Identify
	disk     *disk
}

// identities lists those of the files of records, and of a witness file.
func (w witness) identities(witnessName string) (all []string, _ error) {
	for _, name := range []string{slotName(0), slotName(1), witnessName} {
		identity, err := w.identify(name)
		if err != nil {
			return nil, err
		}
		all = append(all, identity)
	}
	return all, nil
}

// isCopy reports whether the directory is other than the anchor left it. One that has never had a witness tells nothing.
// It also reports whether the witness was made by a release that keeps no counter.
func (w witness) isCopy() (copied, inherited bool, _ error) {
	data, err := host.ReadFile(w.dir, witnessFile)
	if errors.Is(err, syscall.EIO) {
		data, err = host.ReadFile(w.dir, witnessFile)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return w.disk.state.Witnessed, false, nil
	case errors.Is(err, syscall.EIO): // A bad sector is damage like any other, and a damaged witness vouches for nothing.
		return true, false, nil
	case err != nil:
		return false, false, err
	}
	found, err := w.identities(witnessFile)
	left := new(pb.AnchorWitness)
	intact := left.UnmarshalVT(data) == nil
	return !intact || !slices.Equal(left.Files, found) || w.disk.state.Sequence < left.Sequence, intact && !left.Counted, err
}

// check marks a copy, and then has the counter follow every save. It must come before the witness is replaced.
func (w witness) check() (copied bool, err error) {
	c := &counter{dir: w.dir, identify: w.identify}
	copied, inherited, err := w.isCopy()
	if !copied && err == nil {
		copied, err = c.showsCopy(w.disk, inherited)
	}
	if copied && err == nil {
		err = w.markCopy()
	}
	if err != nil {
		return false, err
	}
	w.disk.counter = c
	if err := c.reset(w.disk); err != nil || !inherited {
		return copied, err
	}
	// While this witness stays valid, it would also excuse the counter of a copy that is put back in place.
	if err := w.replace(); err != nil {
		return false, fmt.Errorf("the witness file of an earlier release must be replaced, which needs a few KiB of free space: %w", err)
	}
	return copied, nil
}

// markCopy durably marks every record.
func (w witness) markCopy() error {
	w.disk.state.UnconfirmedCopy = true
	for _, node := range w.disk.state.Nodes {
		if node.Record != nil {
			node.Copies++
		}
	}
	return w.disk.save()
}

func (w witness) replace() error {
	const temporary = witnessFile + ".tmp"
	return host.Replace(w.dir, witnessFile, temporary, func(f host.File) error {
		files, err := w.identities(temporary)
		if err != nil {
			return err
		}
		data, err := (&pb.AnchorWitness{Files: files, Sequence: w.disk.durable.Load(), Counted: true}).MarshalVT()
		if err == nil {
			_, err = f.WriteAt(data, 0)
		}
		return err
	})
}

// start checks the directory, and then keeps its witness fresh until stop is called.
// A witness that can't be replaced, as on a full disk, stays valid. So that does not stop the anchor, whose writes need no space.
func (w witness) start(ctx context.Context, rt host.Runtime, log *slog.Logger) (stop func(), err error) {
	if copied, err := w.check(); err != nil {
		return nil, err
	} else if copied {
		log.Warn("the data directory is a copy, so this anchor counts against anchor_budget until every node has written to it")
	}
	failing := false
	renew := func(w witness) {
		err := w.replace()
		if err != nil && !failing {
			log.Warn("cannot replace the witness file", "error", err)
		}
		failing = err != nil
	}
	if renew(w); !failing {
		w.disk.state.Witnessed = true // The next save stores this.
	}
	ctx, cancel := context.WithCancel(ctx)
	goroutines := host.NewGroup(rt)
	goroutines.Go(func() {
		for host.Sleep(ctx, rt, witnessEvery) {
			renew(witness{unsynced{w.dir}, w.identify, w.disk})
		}
	})
	return func() {
		cancel()
		goroutines.Wait()
		renew(w)
	}, nil
}

// unsynced is the directory while the anchor serves. Only the counter syncs it then: a failed sync may lose every new name,
// and reports that once. If the witness got that error, the anchor would answer on a counter that is not durable.
type unsynced struct{ host.Dir }

func (unsynced) SyncDir() error { return nil }

// ConfirmMove takes an admin's word that the directory of a stopped anchor holds all that the anchor ever stored, though it is a copy.
// That covers the latest copying, or with earlier set, every one. It returns the nodes whose records are still marked.
func ConfirmMove(dir host.Dir, identify Identify, earlier bool) (marked []string, err error) {
	d, err := openDisk(dir)
	if err != nil {
		return nil, err
	}
	defer d.close()
	w := witness{dir, identify, d}
	if !slices.ContainsFunc(d.state.Nodes, func(n *pb.AnchorState_Node) bool { return n.Record != nil }) {
		return nil, errors.New("it holds no record, so it can't be the anchor's data")
	}
	if _, err := w.check(); err != nil {
		return nil, err
	}
	if err := w.replace(); err != nil {
		return nil, err
	}
	for _, node := range d.state.Nodes {
		if earlier {
			node.Copies = 0
		} else if d.state.UnconfirmedCopy && node.Copies > 0 {
			node.Copies--
		}
		if node.Copies > 0 {
			marked = append(marked, node.Name)
		}
	}
	d.state.UnconfirmedCopy, d.state.Witnessed = false, true
	return marked, d.save()
}
