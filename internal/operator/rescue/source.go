package rescue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Source is what a cluster or a shard can go on from: a backup, or an archive. One goroutine at a time may use it.
type Source interface {
	// Load returns its manifest.
	Load() (*pb.Backup, error)
	// Verify reads all of some parts of that manifest, and returns a census for each.
	Verify(ctx context.Context, p Pass) ([]Census, error)
	// VerifyAccess checks the access log, which Verify may leave out.
	VerifyAccess(b *pb.Backup) error
	// frames visits one part's frames, as a seed has them. It checks no more than it must, so it may get past damage that Verify refuses.
	frames(ctx context.Context, part *pb.Part, visit Visitor) error
	// access returns as much of the access log as is sound. Verify must have been called.
	access(b *pb.Backup) ([][]byte, error)
	// rewind goes back to the state from which a shard's epoch has been started, if it has that, and returns its manifest in any case.
	rewind(ctx context.Context, b *pb.Backup, shard *pb.ShardInfo) (*pb.Backup, error)
	// errUncovered says that no one part has all of a shard's range.
	errUncovered(ctx context.Context, shard *pb.ShardInfo) error
}

// Visitor takes the frames of one part in order, each with the part's first frame. It may change their rows' values, and keeps no row.
// A frame may be empty. The one with End comes only if no fault was found.
type Visitor func(header *pb.Part, frame *pb.Transfer) error

// Pass is work on many parts, side by side.
type Pass struct {
	Runtime host.Runtime
	Parts   []*pb.Part
	// Progress is called whenever the work has moved on, by one goroutine at a time. It may be nil.
	Progress func(step string)
	// Retention, unless it is 0, has an archive's censuses say which of the contents that the cluster had dropped are older than that.
	Retention time.Duration
	// visitors is nil, or has one for each part.
	visitors []Visitor
	// The rest is for a Planting. Count takes the place of Progress, and readBack is as for verifyFrames.
	count    func(done, total int64)
	readBack func(part int) (store.Rows, error)
	// alone says that others check the rest of the source.
	alone bool
}

// meter returns a function that reports how many bytes of a step are done, and the time left at the pace so far.
func (p Pass) meter(step string) func(done, total int64) {
	if p.count != nil {
		return p.count
	}
	if p.Progress == nil {
		return func(int64, int64) {}
	}
	began := p.Runtime.Elapsed()
	return func(done, total int64) {
		text := fmt.Sprintf("%s: %d of %d MiB", step, min(done, total)>>20, total>>20)
		if left := TimeLeft(p.Runtime.Elapsed()-began, done, total); left > 0 {
			text += fmt.Sprintf(", about %s left", left)
		}
		p.Progress(text)
	}
}

// TimeLeft goes by the pace so far, and is in whole seconds. It is 0 at the end, and for the first few bytes, which say nothing of the pace.
func TimeLeft(elapsed time.Duration, done, total int64) time.Duration {
	if done <= total/100 || done >= total {
		return 0
	}
	return time.Duration(elapsed.Seconds()*float64(total-done)/float64(done)+1) * time.Second
}

func (p Pass) visitor(part int) Visitor {
	if p.visitors == nil {
		return func(*pb.Part, *pb.Transfer) error { return nil }
	}
	return p.visitors[part]
}

// BackupIn returns the backup in a place as a Source.
func BackupIn(place backup.Place) Source { return backupSource{place} }

type backupSource struct{ place backup.Place }

func (s backupSource) Load() (*pb.Backup, error) { return Load(s.place) }

func (s backupSource) VerifyAccess(b *pb.Backup) error {
	return readAccess(s.place, b, func([]byte) {})
}

func (s backupSource) access(b *pb.Backup) ([][]byte, error) { return soundAccess(s.place, b) }

func (s backupSource) rewind(_ context.Context, b *pb.Backup, _ *pb.ShardInfo) (*pb.Backup, error) {
	return b, nil
}

func (s backupSource) errUncovered(_ context.Context, shard *pb.ShardInfo) error {
	return errUncovered(shard)
}

func (s backupSource) frames(_ context.Context, part *pb.Part, visit Visitor) error {
	name := backup.PartName(part.Shard.Id)
	r, header, err := backup.OpenPart(s.place, name)
	if err != nil {
		return fmt.Errorf("%s in %s: %w", name, s.place, err)
	}
	defer r.Close()
	for frame := new(pb.Transfer); !frame.End; {
		frame = new(pb.Transfer)
		if err := r.Read(frame); err != nil {
			return fmt.Errorf("%s in %s: %w", name, s.place, err)
		}
		store.Disinherit(frame.Rows, math.MaxUint32)
		if err := visit(header, frame); err != nil {
			return err
		}
	}
	return nil
}

// Verify has an error that names all parts that fail.
func (s backupSource) Verify(ctx context.Context, p Pass) ([]Census, error) {
	censuses, errs := make([]Census, len(p.Parts)), make([]error, len(p.Parts))
	reads := int64(2)
	if p.readBack != nil {
		reads = 1
	}
	err := p.run(ctx, s.place, "verifying", reads, func(from backup.Place, i int) error {
		var readBack func() (store.Rows, error)
		if p.readBack != nil {
			readBack = func() (store.Rows, error) { return p.readBack(i) }
		}
		seed := seedReader{next: p.visitor(i)}
		censuses[i], errs[i] = verifyFrames(p.Runtime, from, p.Parts[i], seed.visit, readBack)
		censuses[i].Seed = seed.sum
		return context.Cause(ctx)
	})
	if err != nil {
		return nil, err
	}
	return censuses, errors.Join(errs...)
}
