package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An audit has at most this many reads under way, which ask for this many receipts between them, and for this many each.
// Everybody else's reads queue behind those.
const (
	auditCalls    = 1024
	auditReceipts = 4096
	auditPage     = 256
	// leastAuditPage is what a read asks for at least. So only short histories can have all the reads under way.
	leastAuditPage = 16
)

// Audit is a check of whole histories.
type Audit struct {
	Objects []string
	// Read returns a page of an object's history, with up to limit receipts from a version on.
	Read     func(ctx context.Context, object string, from proof.Version, limit int) (Page, error)
	Progress func(AuditCounts)
	// Each gets every finding, one call at a time.
	Each func(object string, version proof.Version, problem error)
}

// AuditCounts say how much an audit has checked. The library's type of that name describes them.
type AuditCounts struct{ Objects, Versions, Opened, Dropped, Findings int }

// Page is a part of an object's history, whose proofs have been verified.
type Page struct {
	// Problem is set, and nothing else, if the answer itself breaks a promise, or the shard can't vouch for the head.
	Problem error
	// State is that of the head. Horizon has no statement unless a retention has dropped the version that was asked for.
	State, Horizon      Fact
	Rotations, Receipts []Fact
	// Missing is set, in place of any receipts, if damage has taken those from the first that was asked for up to MissingThrough.
	Missing        error
	MissingThrough proof.Version
	// Bytes is the size of the sealed contents.
	Bytes int
	// Open checks the contents of one of the receipts. It is nil if they were not fetched.
	Open func(i int) (dropped bool, err error)
}

// Fact is a verified statement.
type Fact struct {
	*proof.Statement
	// Export is called when the statement takes its place in the history.
	Export func()
}

type auditor struct {
	Audit
	sweep *sweep

	mu     sync.Mutex
	counts AuditCounts
}

// Audit judges each object's history by the rules of Chain, up to its head as it is when its turn comes.
// An error means that it did not finish.
func (f Fleet) Audit(ctx context.Context, plan Audit) (AuditCounts, error) {
	plan.Objects = distinct(plan.Objects)
	a := &auditor{Audit: plan}
	a.sweep = f.sweep(auditCalls, func(int) { plan.Progress(a.soFar()) })
	a.sweep.holdsContents, a.sweep.leastWidth = true, auditReceipts/leastAuditPage
	var first error // After a time-out, this names an object that got no answer, and says what its shard last said.
	var once sync.Once
	err := a.sweep.run(ctx, len(plan.Objects), func(ctx context.Context, i int) error {
		if err := a.checkObject(ctx, plan.Objects[i]); err != nil {
			err = fmt.Errorf("auditing %q: %w", plan.Objects[i], err)
			once.Do(func() { first = err })
			return err
		}
		a.add(AuditCounts{Objects: 1})
		return nil
	})
	if errors.Is(first, err) {
		err = first
	}
	return a.counts, err
}

func (a *auditor) checkObject(ctx context.Context, object string) error {
	var c *Chain
	for next := proof.Version(1); c == nil || !c.Complete(); next = c.Reached() + 1 {
		p, err := a.Read(ctx, object, next, a.pageSize())
		if err != nil {
			return err
		} else if p.Problem != nil {
			a.find(object, next, p.Problem)
			return nil
		}
		if c == nil {
			c = NewChain(p.State.Statement)
			p.State.Export()
		}
		if p.Horizon.Statement != nil {
			dropped, err := c.Skip(p.Horizon.Statement)
			if err != nil { // The head itself has been replaced and dropped since the first page.
				return err
			}
			p.Horizon.Export()
			a.add(AuditCounts{Dropped: dropped})
		}
		if p.Missing != nil {
			a.find(object, next, p.Missing)
			c.SkipMissing(p.MissingThrough)
		}
		a.checkPage(object, c, p)
		a.sweep.holdsBytes(max(p.Bytes, len(p.Receipts)*(MaxBytes/auditReceipts)))
		a.sweep.answered()
	}
	return nil
}

// pageSize shares the receipts among the objects that are being read.
func (a *auditor) pageSize() int {
	return min(auditPage, max(leastAuditPage, auditReceipts/(len(a.Objects)-a.soFar().Objects)))
}

func (a *auditor) checkPage(object string, c *Chain, p Page) {
	for _, r := range p.Rotations {
		if c.AddRotation(r.Statement) {
			r.Export()
		}
	}
	var counts AuditCounts
	for i := 0; i < len(p.Receipts) && !c.Complete(); i++ {
		r := p.Receipts[i]
		if err := c.Add(r.Statement); err != nil {
			a.find(object, r.Head.Version, err)
		}
		r.Export()
		counts.Versions++
		if p.Open == nil {
			continue
		}
		if dropped, err := p.Open(i); err == nil {
			counts.Opened++
		} else if !dropped || r.Head == p.State.Head { // A head keeps its contents.
			a.find(object, r.Head.Version, err)
		}
	}
	a.add(counts)
}

func (a *auditor) find(object string, version proof.Version, problem error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.counts.Findings++
	a.Each(object, version, problem)
}

func (a *auditor) add(more AuditCounts) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.counts
	c.Objects, c.Versions, c.Opened, c.Dropped = c.Objects+more.Objects, c.Versions+more.Versions, c.Opened+more.Opened, c.Dropped+more.Dropped
}

func (a *auditor) soFar() AuditCounts {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.counts
}
