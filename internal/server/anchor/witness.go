package anchor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An anchor notices that its directory is a copy by a witness file, which lists the identities that the file system gave
// to the directory's files, its own included. A copy has other files. Copying over the files in place keeps their
// identities, so the witness is replaced by a new file at each start, at each clean stop, and every witnessEvery.
// An older witness then lands in a file that it does not name.
//
// That is only evidence for the admin, and the witness is left as it was found until a life is warm.
const (
	witnessFile  = "witness"
	witnessEvery = time.Second
)

// Identify returns what tells a file of the anchor's directory from any copy of it. Renaming a file keeps that.
// It may be the file's number, a space and its birth time in seconds.
type Identify func(name string) (string, error)

// sameFile allows for a birth time that has become 0. Before Linux 6.17, btrfs loses it when it replays its log after a power cut.
func sameFile(left, found string) bool {
	number, unborn := strings.CutSuffix(found, " 0.000000000")
	return left == found || unborn && strings.HasPrefix(left, number+" ")
}

// witness reads and replaces the witness file. It may do so while another goroutine saves the state.
type witness struct {
	dir      host.Dir
	identify Identify // If this is nil, there is no witness.
	disk     *disk
	log      *slog.Logger
	due      host.Signal
	vouching atomic.Bool // The directory holds all that the anchor knows, so the witness may be replaced.
	exists   atomic.Bool // This process has written one.
	failing  bool
}

func newWitness(c Config, d *disk) *witness {
	return &witness{dir: c.Dir, identify: c.Identify, disk: d, log: c.Logger, due: c.Runtime.NewSignal()}
}

// identities lists those of the files of records, and of a witness file.
func (w *witness) identities(witnessName string) (all []string, _ error) {
	for _, name := range []string{slotName(0), slotName(1), witnessName} {
		identity, err := w.identify(name)
		if err != nil {
			return nil, err
		}
		all = append(all, identity)
	}
	return all, nil
}

// judge says whether the directory is as the anchor left it. One that has never had a witness tells nothing: see judgeDisk.
func (w *witness) judge(state *pb.AnchorState) (pb.DiskEvidence, error) {
	if w.identify == nil {
		return pb.DiskEvidence_DISK_OWN, nil
	}
	data, err := host.ReadFile(w.dir, witnessFile)
	if host.Damaged(err) {
		data, err = host.ReadFile(w.dir, witnessFile)
	}
	var found []string
	if err == nil {
		found, err = w.identities(witnessFile)
	}
	left := new(pb.AnchorWitness)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && !state.Witnessed:
		return pb.DiskEvidence_DISK_OWN, nil
	case host.Damaged(err):
		return pb.DiskEvidence_DISK_UNREADABLE, nil
	case err != nil && !missing:
		return 0, err
	case missing || left.UnmarshalVT(data) != nil || !slices.EqualFunc(left.Files, found, sameFile) || state.Sequence < left.Sequence:
		return pb.DiskEvidence_DISK_COPY, nil
	}
	return pb.DiskEvidence_DISK_OWN, nil
}

func (w *witness) replace() error {
	const temporary = witnessFile + ".tmp"
	return host.Replace(w.dir, witnessFile, temporary, func(f host.File) error {
		files, err := w.identities(temporary)
		if err != nil {
			return err
		}
		data, err := (&pb.AnchorWitness{Files: files, Sequence: w.disk.durable.Load()}).MarshalVT()
		if err == nil {
			_, err = f.WriteAt(data, 0)
		}
		return err
	})
}

// vouch says whether the witness may be replaced. The state that allows it must have been saved.
func (w *witness) vouch(may bool) {
	if w.vouching.Swap(may) != may && may {
		w.due.Notify()
	}
}

// renew replaces the witness if it may. One that can't be replaced, as on a full disk, stays valid, so that does not stop the anchor.
func (w *witness) renew() {
	if w.identify == nil || !w.vouching.Load() {
		return
	}
	err := w.replace()
	if err == nil {
		w.exists.Store(true)
	} else if !w.failing {
		w.log.Warn("cannot replace the witness file", "error", err)
	}
	w.failing = err != nil
}

// keepFresh renews the witness until ctx ends, and once more then.
func (w *witness) keepFresh(ctx context.Context) {
	for last := w.identify == nil; !last; {
		w.due.Wait(ctx, witnessEvery)
		last = ctx.Err() != nil
		w.renew()
	}
}
