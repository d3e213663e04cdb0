package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config says what a follower archives, and where.
type Config struct {
	Runtime host.Runtime
	// Pool has an archiver's or an admin's credentials, and was made with Verifier.
	Pool     *link.Pool
	Verifier *proof.Verifier
	Store    backup.Store
	Logger   *slog.Logger
	// Place is where an admin finds Store. The follower has the map name it, unless it is empty.
	Place string
	// Keep is how long a base stays once a later one is ready.
	Keep time.Duration
	// BaseEvery is the time from one base to the next. If it is 0, that follows the cluster's retentions.
	BaseEvery time.Duration
	// NewBase starts one at once.
	NewBase bool
	// PageBytes is the size that it asks of a page. A test lowers it, so that a small shard is read ahead and has annexes too.
	PageBytes int
	// LeastChanges is how many bytes never outweigh a base. A test lowers it.
	LeastChanges int64
}

// Follower keeps an archive current. Any number may run, and any may be killed at any moment.
type Follower struct {
	Config
	source
	progress
	// changed wakes Run, and claimed wakes readBack, whenever a writer reports its tip.
	changed, claimed host.Signal
	// damaged has the bases that can't be restored to their end. It belongs to Run.
	damaged []baseID
	// spared has the old bases that stay for what the base sparedFor lacks. Both belong to tend.
	spared    []baseID
	sparedFor baseID
}

// NewFollower does no I/O.
func NewFollower(c Config) *Follower {
	c.PageBytes, c.LeastChanges = cmp.Or(c.PageBytes, pageBytes), cmp.Or(c.LeastChanges, leastChanges)
	return &Follower{Config: c, source: source{store: c.Store, verifier: c.Verifier}, changed: c.Runtime.NewSignal(), claimed: c.Runtime.NewSignal()}
}

// fatalError is one that no later try would get past.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isFatal(err error) bool {
	denied := errors.Is(err, link.ErrDenied) && !transport.IsRefusal(err) // A refused certificate may be renewed in place.
	return errors.As(err, new(fatalError)) || denied || errors.Is(err, link.ErrInvalid) || errors.Is(err, place.ErrUnconditional)
}

// refusal makes the store's refusal of the credentials fatal, unless they have worked before.
func (f *Follower) refusal(err error) error {
	if errors.Is(err, fs.ErrPermission) && !f.admitted.Load() {
		return fatalError{err}
	}
	return err
}

// Run follows until the context ends, and then returns nil. It outlasts any outage of the cluster or the store,
// and fails only if one of them refuses it, or the archive is not this cluster's to write.
func (f *Follower) Run(ctx context.Context) error {
	for {
		err := f.follow(ctx)
		switch damage, damaged := errors.AsType[*DamagedError](err); {
		case ctx.Err() != nil:
			return nil
		case isFatal(err):
			return err
		case damaged:
			f.giveUp(damage)
		case errors.Is(err, errLaterEpoch), errors.Is(err, errLaterBase):
			f.Logger.Info(err.Error())
		default:
			f.complain(ctx, err)
		}
		host.Sleep(ctx, f.Runtime, interval)
	}
}

func (f *Follower) giveUp(damage *DamagedError) {
	base, _, _ := parseName(damage.Segment)
	f.damaged = append(f.damaged, base)
	f.forget(base)
	f.Logger.Error("a base is damaged", "base", base, "error", damage)
}

// follow finds where the archive stands, and goes on from base to base until something calls for another look.
func (f *Follower) follow(ctx context.Context) error {
	ready, next, err := f.survey(ctx)
	if err != nil {
		return f.refusal(err)
	}
	readyBytes, err := f.bytesWhenReady(ctx, ready)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	tasks := host.NewGroup(f.Runtime)
	defer tasks.Wait()
	defer stop(nil)
	start := func(task func(context.Context) error) {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				stop(err)
			}
		})
	}
	var current, building *writer
	if ready != nil {
		current = f.newWriter(ready, nil)
		f.Logger.Info("going on with a base", "base", ready.base(), "whole_until", dateOf(wholeUntil(ready.state)))
		start(current.run)
	}
	start(f.announce)
	start(f.tend)
	start(f.readBack)
	start(f.watchBegun)
	for ; ctx.Err() == nil; f.changed.Wait(ctx, host.Forever) {
		if building != nil && building.tip.Load().ready() {
			t := building.tip.Load()
			f.Logger.Info("the base is ready", "base", t.base(), "bytes", t.BaseBytes, "whole_until", dateOf(wholeUntil(t.state)))
			current, building, next, readyBytes = building, nil, emptyTip(baseID{t.Epoch, t.Base + 1}), t.BaseBytes
		}
		if building == nil {
			if building = f.nextWriter(current, next, readyBytes); building != nil {
				start(building.run)
			}
		}
	}
	return context.Cause(ctx)
}

// bytesWhenReady returns the size of a base as of its first segment that was ready. The tip may be nil.
func (f *Follower) bytesWhenReady(ctx context.Context, t *tip) (int64, error) {
	if t == nil {
		return 0, nil
	}
	first, err := f.read(ctx, t.base(), t.ReadyIn, headerOnly)
	if err != nil {
		return 0, err
	}
	return first.BaseBytes, nil
}

// nextWriter returns the writer of the next base, or nil if that is not due. The current writer may be nil.
func (f *Follower) nextWriter(current *writer, next *tip, readyBytes int64) *writer {
	reason, h := "this epoch has none", (*handover)(nil)
	if current != nil {
		reason, h = f.outdated(current.tip.Load(), readyBytes), &handover{old: current}
	}
	if next.Number > 0 {
		reason = cmp.Or(reason, "it has been begun")
	} else if current != nil && next.Base > current.tip.Load().Base+1 {
		reason = cmp.Or(reason, "a restore would find a later one, which is damaged")
	}
	if reason == "" {
		return nil
	}
	f.NewBase = false
	f.Logger.Info("making a base", "base", next.base(), "reason", reason)
	return f.newWriter(next, h)
}

// survey returns the newest sound base of the cluster's epoch that is ready, if any, and the one to follow it, which may have been begun.
func (f *Follower) survey(ctx context.Context) (ready, next *tip, _ error) {
	epoch, _, err := f.askEpoch(ctx)
	if err != nil {
		return nil, nil, err
	}
	bases, err := listBases(ctx, f.Store)
	if err == nil && len(bases) == 0 {
		err = f.checkNoBackup(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	next = emptyTip(baseID{epoch, 1})
	for _, id := range slices.Concat(bases, f.damaged) {
		if id.epoch == epoch && id.number >= next.Base {
			next = emptyTip(baseID{epoch, id.number + 1})
		}
	}
	for i, id := range slices.Backward(bases) {
		newest := i == len(bases)-1
		if !newest && id.epoch != epoch {
			break
		}
		t, err := f.lastTip(ctx, id)
		switch damage, damaged := errors.AsType[*DamagedError](err); {
		case slices.Contains(f.damaged, id):
		case errors.Is(err, errForeign), errors.Is(err, errFormat):
			return nil, nil, fatalError{fmt.Errorf("%s: %w. Follow into another place", f.Store, err)}
		case id.epoch > epoch:
			return nil, nil, f.errReplaced(ctx, id)
		case damaged:
			f.giveUp(damage)
		case err != nil:
			return nil, nil, err
		case id.epoch < epoch:
		case t.ready() && next.Number == 0 && next.Base > id.number+1: // It follows one that has been given up.
			next, err = f.emptyTipByShard(ctx, next.base())
			return t, next, err
		case t.ready():
			return t, next, nil
		case newest:
			next = t
		}
	}
	if next.Number == 0 && len(bases) > 0 {
		next, err = f.emptyTipByShard(ctx, next.base())
	} else if len(bases) > 1 {
		next, err = f.replaceUnreadable(ctx, next, bases[len(bases)-2].epoch)
	}
	return nil, next, err
}

// replaceUnreadable starts another base in place of one that was begun beside a base which has been given up since. No reader would lay it over that.
func (f *Follower) replaceUnreadable(ctx context.Context, begun *tip, epochBefore uint32) (*tip, error) {
	if may, err := f.mayLieOver(ctx, begun, epochBefore, false); may || err != nil {
		return begun, err
	}
	next, err := f.emptyTipByShard(ctx, baseID{begun.Epoch, begun.Base + 1})
	if len(next.FirstBounds) == 0 { // A base of one shard is ready with its first cut.
		return begun, err
	}
	return next, err
}

// emptyTipByShard starts a base that may be read before it is ready (layers.go). Otherwise only a shard's page says where the next shard starts.
func (f *Follower) emptyTipByShard(ctx context.Context, base baseID) (*tip, error) {
	p, err := f.askControl(ctx, &pb.ReadControl{AccessAfter: math.MaxUint64})
	var bounds []uint64
	for _, shard := range p.control.GetMap().GetShards() {
		if shard.First > 0 && !shard.Unborn {
			bounds = append(bounds, shard.First)
		}
	}
	slices.Sort(bounds)
	return emptyTip(base, slices.Compact(bounds)...), err
}

// announce has the map name the archive's place, so that resume compares the disks with it. It never fails.
func (f *Follower) announce(ctx context.Context) error {
	for pause := interval / 10; f.Place != ""; pause = min(2*pause, time.Minute) {
		p, _ := f.askControl(ctx, &pb.ReadControl{AccessAfter: math.MaxUint64, ArchivePlace: f.Place}) // The writers report a cluster that does not answer.
		m := cmp.Or(p.control.GetMap(), new(pb.ClusterMap))
		if slices.Contains(m.ArchivePlaces(), f.Place) {
			break
		}
		if len(m.ArchivePlaces()) >= pb.MaxArchives || len(f.Place) > pb.MaxArchivePlace {
			f.Logger.Warn("resume will not read this archive unasked, since its place is too long, or the cluster names too many: see backup forget")
			break
		}
		if !host.Sleep(ctx, f.Runtime, pause) {
			break
		}
	}
	return nil
}

// askEpoch needs no control group. If the node is behind, the first page from one that is not makes the follower ask again.
func (f *Follower) askEpoch(ctx context.Context) (epoch uint32, confirmed *pb.ControlPage_Confirmation, _ error) {
	p, err := f.askControl(ctx, &pb.ReadControl{MapVersion: new(uint64(math.MaxUint64)), AccessAfter: math.MaxUint64, Confirm: true})
	return p.control.GetEpoch(), p.control.GetConfirmation(), err
}

// checkNoBackup refuses a place that holds a backup, since no command reads one that is beside an archive.
func (f *Follower) checkNoBackup(ctx context.Context) error {
	for object, err := range f.Store.List(ctx, backup.Manifest, "") {
		if err != nil {
			return err
		} else if object.Name == backup.Manifest {
			return fatalError{fmt.Errorf("%s holds a backup, which an archive would hide: follow into another place", f.Store)}
		}
	}
	return nil
}

// errReplaced is fatal if the control group confirms that the archive has a later epoch than the cluster. A restore would take that one.
func (f *Follower) errReplaced(ctx context.Context, later baseID) error {
	err := fmt.Errorf("%s has %s, which is from a later epoch than this cluster's. If this is the cluster to keep, follow into another place", f.Store, later)
	if epoch, confirmed, unheard := f.askEpoch(ctx); unheard == nil && confirmed != nil && epoch < later.epoch {
		return fatalError{err}
	}
	return err
}

func dateOf(millis int64) time.Time { return time.UnixMilli(millis).UTC() }
