// Package scrub finds and mends the damage in a replica's store that no caller is waiting on. It runs
// in a goroutine of the node's.
//
// Contents are mended in place: from a peer (mend.go), from an ancestor's or a former replica's store
// (other_stores.go), or from the node's own log (own_log.go). Those that nobody has are remembered (lost.go).
// Other damage takes a new store, but that waits while a peer is copying this one:
// the peer's own may be damaged too, and need what is left here.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	maxUnmended = 1 << 15 // This counts chunks. The next scrub finds the rest.
	// mendStep is the most chunks that a replica mends in one election time-out.
	mendStep = 128
	// These are in election time-outs.
	MendAgainAfter, ServingGrace     = 10, 10
	firstScrubAfter, scrubAgainAfter = 10, 12000
	// scrubStep is what a node reads in one election time-out.
	scrubStep = 1 << 20
)

// DamageTimeout is how many election time-outs a replica lives with damage that no peer could mend.
const DamageTimeout = 200

// Replica is what a Scrubber needs of its replica.
type Replica interface {
	// Store returns the store that is in use. A repair may replace it at any time.
	Store() *store.Store
	// Shard returns the group as the newest map has it, and Peers its other members.
	Shard() *pb.ShardInfo
	Peers() []*pb.Member
	// Joined reports whether the replica is taking part in Raft.
	Joined() bool
	// KeepsQuorum reports whether the group would lose its majority without the replica.
	KeepsQuorum() bool
	// Flush asks for a checkpoint, and reports whether the store now has all that the replica had applied.
	Flush(context.Context) bool
	// ReportDamage asks the replica to replace its store.
	ReportDamage(error)
	// ConfirmRetention lets the replica ask its peers which retention is in force.
	ConfirmRetention()
	NewAsker() Asker
	// RequestsIn decodes an entry of the log.
	RequestsIn(*raftpb.Entry) ([]store.Request, error)
}

// Asker asks nodes for chunks. It belongs to one goroutine, which must close it.
type Asker interface {
	// Ask sends a node a request, and returns the answer.
	Ask(ctx context.Context, node uint32, request *pb.TransferRequest) (*pb.Transfer, error)
	Close()
}

// Config is what a Scrubber runs on.
type Config struct {
	Runtime         host.Runtime
	Logger          *slog.Logger
	Log             *anchoredlog.Log
	Background      *background.Share
	ElectionTimeout time.Duration
	ShardID         uint32
	Replica         Replica
}

// Scrubber looks after one replica's store. One goroutine calls Scrub and the Mend methods, and any
// may call the others.
type Scrubber struct {
	Config
	// searchedAt is when MendFromOtherStores last had work. It belongs to the goroutine that mends.
	searchedAt time.Duration
	// logIsOlder belongs to the replica's goroutine, and only that one changes owed.
	logIsOlder bool

	mu            sync.Mutex
	noting        sync.Mutex // Whoever saves the list of unmended chunks holds this. It is taken before mu.
	unmended      []unmended
	owed          []store.Chunk     // These keep the replica out of its group (owed.go). They are in order.
	logSearch     *logSearch        // This is nil unless the node's log is held for a search.
	found         error             // This is damage that only a new store can repair.
	foundIn       *store.Store      // This is the store in which that damage was found.
	notBefore     time.Duration     // The replica does not act on that damage before this time.
	foundAt       time.Duration     // This is when that damage was found.
	sent          map[uint64]uint64 // This is the furthest that each peer has come in copying the store since then.
	neededUntil   time.Duration     // A peer has asked for contents, and may ask again until this time.
	nextScrub     time.Duration     // This is 0 at first.
	nextComplaint time.Duration     // No failed read is logged before this time.
	nextRepeat    time.Duration     // No chunk is asked for again before this time, unless there is a reason.
	checks        checks
	sources       sources
	counts        struct{ scrubs, mended uint64 }
}

type unmended struct {
	chunk    store.Chunk
	count    int
	retry    time.Duration
	imported bool          // The chunk arrived as a placeholder.
	askedAt  time.Duration // The last attempt to mend it ended then. This is 0 before the first.
	unheard  bool          // Some peer could not say then whether it has the contents.
	changes  int           // That attempt began after so many changes of the sources (lost.go).
	search
}

// elections returns the time that is n election time-outs from now.
func (sc *Scrubber) elections(n int) time.Duration {
	return sc.Runtime.Elapsed() + time.Duration(n)*sc.ElectionTimeout
}

// TakesOn reports whether an error is damage that can be mended in place, and if so queues that.
func (sc *Scrubber) TakesOn(err error) bool {
	damage, ok := errors.AsType[*store.ContentsError](err)
	if ok {
		sc.toMend(unmended{chunk: damage.Chunk})
	}
	return ok
}

// Found takes on some chunks with damaged contents.
func (sc *Scrubber) Found(damaged []store.Chunk) {
	for _, chunk := range damaged {
		sc.toMend(unmended{chunk: chunk})
	}
}

// Imported takes on a chunk that a copy has brought with a placeholder.
func (sc *Scrubber) Imported(chunk store.Chunk) { sc.toMend(unmended{chunk: chunk, imported: true}) }

// NoteAsked records that a peer has just asked for contents.
func (sc *Scrubber) NoteAsked() {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.neededUntil = sc.elections(2 * MendAgainAfter)
}

// NeededUntil is the time until which that peer may ask again.
func (sc *Scrubber) NeededUntil() time.Duration {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.neededUntil
}

// toMend puts a chunk first in line, since a caller may be waiting for it. It reports whether the line has room for more.
func (sc *Scrubber) toMend(u unmended) (room bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if i := slices.IndexFunc(sc.unmended, func(other unmended) bool { return other.chunk == u.chunk }); i >= 0 {
		known := sc.unmended[i]
		known.retry, known.imported = 0, u.imported
		u = known
		sc.unmended = slices.Delete(sc.unmended, i, i+1)
	}
	sc.unmended = slices.Insert(sc.unmended[:min(len(sc.unmended), maxUnmended-1)], 0, u)
	return len(sc.unmended) < maxUnmended
}

// Opened looks, in a store that has just been opened, for the damage that should not wait for a scrub.
func (sc *Scrubber) Opened(s *store.Store) error {
	damaged, unsure, err := sc.FindOwed(s)
	if err != nil {
		return err
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.unmended, sc.checks.done = nil, nil
	for _, chunk := range damaged[:min(len(damaged), maxUnmended)] {
		sc.unmended = append(sc.unmended, unmended{chunk: chunk})
	}
	sc.beginLogSearch(s, unsure)
	return nil
}

// Note takes the outcome of a read that was for a scrub or a peer.
func (sc *Scrubber) Note(s *store.Store, err error, forPeer bool) {
	if s != sc.Replica.Store() {
		return
	}
	damaged := errors.Is(err, store.ErrCorrupt) && !sc.TakesOn(err)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	switch {
	case damaged && sc.foundIn != s:
		sc.Logger.Error("found a damaged store", "error", err)
		sc.foundAt, sc.sent = sc.Runtime.Elapsed(), map[uint64]uint64{}
	case FailedToRead(err) && sc.Runtime.Elapsed() >= sc.nextComplaint:
		sc.Logger.Error("cannot read the store, and will try again", "error", err)
		sc.nextComplaint = sc.elections(MendAgainAfter)
	}
	if forPeer || damaged && sc.foundIn != s {
		// At random, since replicas that give up their stores together have nothing to copy.
		sc.notBefore = max(sc.notBefore, sc.elections(ServingGrace+int(host.Random()%(4*ServingGrace))))
	}
	if damaged {
		sc.found, sc.foundIn = err, s
	}
}

// Advances reports whether a frame takes a peer further than it has come before. One that only tries again must not
// keep a damaged store in its place for ever.
func (sc *Scrubber) Advances(s *store.Store, peer uint64, p *pb.Progress) bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if sc.foundIn != s {
		return true
	}
	before := sc.sent[peer]
	sc.sent[peer] = max(before, p.Contents+p.Records)
	return sc.sent[peer] > before
}

// FailedToRead reports whether an error is the machine's, such as a lack of file descriptors, and says nothing of the store.
func FailedToRead(err error) bool {
	return err != nil && !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrClosed) && !errors.Is(err, store.ErrSpent)
}

// Scrub reads a little more of the store, and reports whether that was due.
func (sc *Scrubber) Scrub() bool {
	if sc.nextScrub == 0 {
		sc.nextScrub = sc.elections(firstScrubAfter)
	}
	if sc.Runtime.Elapsed() < sc.nextScrub {
		return false
	}
	s := sc.Replica.Store()
	began := sc.Runtime.Elapsed()
	step, err := s.Scrub(scrubStep)
	sc.nextScrub = sc.Runtime.Elapsed() + sc.Background.NewJob().Charge(background.Routine, sc.Runtime.Elapsed()-began)
	sc.Note(s, err, false)
	sc.Found(step.Damaged)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if step.Finished {
		sc.counts.scrubs, sc.nextScrub = sc.counts.scrubs+1, sc.elections(scrubAgainAfter)
		for i := range sc.unmended {
			sc.unmended[i].begun = false
		}
		if sc.found != nil { // The damaged store may be reinstated, and must then be scrubbed again.
			sc.nextScrub = sc.elections(DamageTimeout)
		}
	}
	return true
}

// DescribeStore adds the scrub's metrics.
func (sc *Scrubber) DescribeStore(status *pb.StoreStatus) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	status.Scrubs, status.Mended, status.Mending = sc.counts.scrubs, sc.counts.mended, len(sc.unmended) > 0
	status.Checks = sc.checks.done // The slice is replaced, and never changed.
	if sc.found != nil && sc.foundIn == sc.Replica.Store() {
		status.Damage = sc.found.Error()
	}
	for _, u := range sc.unmended {
		status.Unmended += uint64(u.count)
		status.Seeking = status.Seeking || !u.peersAnswered || !u.othersAnswered || sc.logSearch != nil && sc.logSearch.untried > 0
	}
}
