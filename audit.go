package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/fleet"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// An audit has at most this many reads under way, which ask for this many receipts between them.
// Everybody else's reads queue behind those.
const (
	auditCalls    = 256
	auditReceipts = 4096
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
}

// AuditCounts say how much an audit has checked. Only one with no error and no Findings has shown that all is sound.
type AuditCounts struct {
	Objects  int `json:"objects"` // whose check has ended
	Versions int `json:"versions"`
	Opened   int `json:"opened"`  // versions whose contents were checked too
	Dropped  int `json:"dropped"` // further versions, which a shard has signed that its retention dropped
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
	objects := fleet.Distinct(plan.Objects)
	a := &auditor{plan: plan, objects: len(objects), out: out}
	a.sweep = fleet.Sweep{Runtime: c.rt, Width: auditCalls, Patience: plan.Patience, Tick: a.progress}
	err := a.sweep.Run(ctx, len(objects), func(ctx context.Context, i int) error {
		k, err := c.begin(ctx, objects[i])
		if err == nil {
			err = a.object(ctx, &k)
		}
		if err != nil {
			return fmt.Errorf("auditing %q: %w", objects[i], err)
		}
		a.tally(AuditCounts{Objects: 1}, nil)
		return nil
	})
	return a.counts, err
}

type auditor struct {
	plan    Audit
	objects int
	sweep   fleet.Sweep
	out     *historyWriter

	mu     sync.Mutex
	counts AuditCounts
}

func (a *auditor) object(ctx context.Context, k *call) error {
	var c *chain
	for next := Version(1); c == nil || !c.complete(); next = c.last.Head.Version + 1 {
		p, err := k.read(ctx, &pb.Read{From: uint64(next), Limit: a.pageSize(), Contents: !a.plan.SkipContents, Rotations: true})
		if err == nil && c != nil && len(p.receipts) == 0 {
			err = k.brokenChain(next)
		}
		if errors.Is(err, ErrBadProof) || errors.Is(err, ErrRolledBack) {
			a.tally(AuditCounts{}, []Finding{{k.object, next, err.Error()}})
			return nil
		} else if err != nil {
			return err
		}
		if c == nil {
			c = newChain(p.state)
			a.out.statement(p.state)
		}
		if p.horizon != nil {
			dropped, err := c.skip(&p.horizon.Statement)
			if err != nil { // the head itself has been replaced and dropped since the first page
				return err
			}
			a.out.statement(p.horizon)
			a.tally(AuditCounts{Dropped: dropped}, nil)
		}
		a.page(k, c, p)
		if err := a.out.failure(); err != nil {
			return err
		}
		a.sweep.Answered()
	}
	return nil
}

// pageSize shares the receipts among the objects that are being read.
func (a *auditor) pageSize() uint32 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return uint32(min(historyPage, auditReceipts/min(auditCalls, a.objects-a.counts.Objects)))
}

func (a *auditor) page(k *call, c *chain, p page) {
	for i := range p.rotations {
		if c.addRotation(&p.rotations[i].Statement) {
			a.out.statement(&p.rotations[i])
		}
	}
	var counts AuditCounts
	var findings []Finding
	for i := 0; i < len(p.receipts) && !c.complete(); i++ {
		r := &p.receipts[i]
		problems := []error{c.add(&r.Statement)}
		a.out.receipt(r)
		if counts.Versions++; !a.plan.SkipContents {
			if value, err := k.value(p, i); err == nil {
				counts.Opened++
				a.out.contents(value.Contents)
			} else if !errors.Is(err, ErrDropped) || r.Head == p.head { // a head keeps its contents
				problems = append(problems, err)
			}
		}
		for _, problem := range problems {
			if problem != nil {
				findings = append(findings, Finding{k.object, r.Head.Version, problem.Error()})
			}
		}
	}
	a.tally(counts, findings)
}

func (a *auditor) tally(more AuditCounts, findings []Finding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.counts
	*c = AuditCounts{c.Objects + more.Objects, c.Versions + more.Versions, c.Opened + more.Opened, c.Dropped + more.Dropped, c.Findings + len(findings)}
	for i := 0; i < len(findings) && a.plan.Each != nil; i++ {
		a.plan.Each(findings[i])
	}
}

func (a *auditor) progress(int) {
	a.mu.Lock()
	counts := a.counts
	a.mu.Unlock()
	if a.plan.Progress != nil {
		a.plan.Progress(counts)
	}
}
