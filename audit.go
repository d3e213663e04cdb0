package ledgerlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Audit is a check of whole histories. See [Client.Audit].
type Audit struct {
	Objects []string
	// SkipContents leaves the sealed contents unread, and checks the signed statements alone.
	SkipContents bool
	// Patience ends the audit once no read has been answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(AuditCounts)
	// Each, if set, gets every finding, one call at a time.
	Each func(Finding)
	// EachVersion, if set, gets the verdict of every version that is checked, with its Author. It takes turns with Each.
	EachVersion func(Verdict)
}

// AuditCounts say how much an audit has checked. Only one with no error and no Findings has shown that all is sound.
type AuditCounts struct {
	Objects  int `json:"objects"` // Objects counts the objects whose check has ended.
	Versions int `json:"versions"`
	Opened   int `json:"opened"`  // Opened counts the versions whose contents were checked too.
	Dropped  int `json:"dropped"` // Dropped counts further versions, which a shard has signed that its retention dropped.
	Findings int `json:"findings"`
}

// Finding is a broken promise.
type Finding struct {
	Object  string  `json:"object"`
	Version Version `json:"version"`
	Problem string  `json:"problem"`
}

func (f Finding) String() string {
	return fmt.Sprintf("version %d of %q: %s", f.Version, f.Object, f.Problem)
}

// Audit checks each object's history, up to its head as it is when its turn comes. Every version must be signed, follow
// the hash of the one before, and lie in its shard's log between the rotations that began and ended its key generation.
// Its contents, unless a retention has dropped them, must open under that generation's key, and have the receipt's digest.
// An error means that the audit did not finish, and its counts say how far it came.
func (c *Client) Audit(ctx context.Context, plan Audit) (AuditCounts, error) {
	return c.audit(ctx, plan, nil)
}

// audit also writes what it reads to out, unless that is nil.
func (c *Client) audit(ctx context.Context, plan Audit, out *historyWriter) (AuditCounts, error) {
	var turn sync.Mutex
	checked := func(receipt *fact) {
		if out.receipt(receipt); plan.EachVersion != nil {
			turn.Lock()
			defer turn.Unlock()
			plan.EachVersion(receipt.verdict())
		}
	}
	authors := out != nil || plan.EachVersion != nil
	ahead := auditsAhead{byObject: map[string]*readAhead{}}
	defer ahead.stop()
	readPage := func(within context.Context, k *call, read *pb.Read) (page, error) {
		return ahead.read(ctx, within, k, read)
	}
	counts, err := c.fleet(plan.Patience).Audit(ctx, fleet.Audit{
		Objects: plan.Objects,
		Read: func(ctx context.Context, object string, from Version, limit int) (fleet.Page, error) {
			if err := out.failure(); err != nil {
				return fleet.Page{}, err
			}
			read := &pb.Read{From: uint64(from), Limit: uint32(limit), Contents: !plan.SkipContents, Rotations: true, Authors: authors}
			return c.auditPage(ctx, object, read, readPage, out, checked)
		},
		Progress: func(counts fleet.AuditCounts) {
			if plan.Progress != nil {
				plan.Progress(AuditCounts(counts))
			}
		},
		Each: func(object string, version Version, problem error) {
			if plan.Each != nil {
				turn.Lock()
				defer turn.Unlock()
				plan.Each(Finding{object, version, problem.Error()})
			}
		},
	})
	return AuditCounts(counts), cmp.Or(err, out.failure())
}

// auditPage makes a read, and returns its verified facts in the form that package fleet judges.
func (c *Client) auditPage(ctx context.Context, object string, read *pb.Read, readPage func(context.Context, *call, *pb.Read) (page, error),
	out *historyWriter, checked func(receipt *fact)) (fleet.Page, error) {
	k, err := c.begin(ctx, object)
	if err != nil {
		return fleet.Page{}, err
	}
	statement := func(f *fact) fleet.Fact {
		return fleet.Fact{Statement: &f.Statement, Export: func() { out.statement(f) }}
	}
	p, err := readPage(ctx, &k, read)
	if missing, ok := errors.AsType[*MissingError](err); ok && missing.Last >= Version(read.From) {
		if p, err = k.read(ctx, &pb.Read{}); err == nil {
			return fleet.Page{State: statement(p.state), Missing: missing, MissingThrough: missing.Last}, nil
		}
	}
	var damaged error
	if errors.Is(err, ErrDamaged) { // The receipt is still there, and so may be the contents of the next version.
		damaged = err
		p, err = k.read(ctx, &pb.Read{From: read.From, Limit: 1, Rotations: true, Authors: read.Authors})
	}
	if err == nil && read.From > 1 && len(p.receipts) == 0 {
		err = k.brokenChain(Version(read.From))
	}
	if errors.Is(err, ErrBadProof) || errors.Is(err, ErrRolledBack) {
		return fleet.Page{Problem: err}, nil
	} else if err != nil {
		return fleet.Page{}, err
	}
	page := fleet.Page{State: statement(p.state)}
	if p.horizon != nil {
		page.Horizon = statement(p.horizon)
	}
	for i := range p.rotations {
		page.Rotations = append(page.Rotations, statement(&p.rotations[i]))
	}
	for i := range p.receipts {
		page.Receipts = append(page.Receipts, fleet.Fact{Statement: &p.receipts[i].Statement, Export: func() { checked(&p.receipts[i]) }})
	}
	for _, sealed := range p.sealed {
		page.Bytes += len(sealed.GetTransaction().GetCiphertext())
	}
	if read.Contents {
		page.Open = func(i int) (dropped bool, err error) {
			if damaged != nil {
				return false, damaged
			} else if p.receipts[i].Deletes() {
				return false, nil
			}
			value, err := k.value(p, i)
			if err == nil {
				out.contents(value.Contents)
			}
			return errors.Is(err, ErrDropped), err
		}
	}
	return page, nil
}

// auditsAhead lets a few of an audit's objects be read ahead at a time.
type auditsAhead struct {
	mu       sync.Mutex
	byObject map[string]*readAhead
}

// read makes a read of the audit that has a lifetime.
func (all *auditsAhead) read(lifetime, ctx context.Context, k *call, read *pb.Read) (page, error) {
	all.mu.Lock()
	a := all.byObject[k.object]
	if a == nil && read.From > historyPage && len(all.byObject) < objectsAhead {
		a = &readAhead{client: k.Client, object: k.object}
		all.byObject[k.object] = a
	}
	all.mu.Unlock()
	if a == nil {
		return k.read(ctx, read)
	}
	p, err := a.through(lifetime, k.read)(ctx, read)
	if len(a.pages) == 0 {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.byObject, k.object)
	}
	return p, err
}

// stop follows the last read.
func (all *auditsAhead) stop() {
	for _, object := range slices.Sorted(maps.Keys(all.byObject)) {
		all.byObject[object].stop()
	}
}
