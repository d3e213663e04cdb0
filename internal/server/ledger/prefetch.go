package ledger

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file foresees what Apply will read. It only decides which goroutine applies a request, and what is in the store's
// caches by then, so a wrong guess costs time and changes no answer.

// NeedsDisk reports whether applying a request now may read the disk or use keys. A new commit on the head, and a read
// by a client that has seen the head, do neither.
func (l *Ledger) NeedsDisk(request *pb.Request) bool {
	if request.Object == "" || request.GetEvidence() != nil {
		return request.GetProbe() == nil
	}
	for _, opener := range openers(request) {
		if !l.store.InMemory(opener) {
			return true
		}
	}
	object, cached := l.store.Cached(request.Object)
	seen := proof.Version(request.Seen.GetVersion())
	id, hasID := idIn(request)
	return !cached || seen != 0 && seen < object.Head.Version || hasID && object.MayHave(id)
}

// oldID is the age from which an ID's record has left the store's memory, and may have left every cache.
const oldID = 30 * time.Second

// ReadsFirst reports whether a request should have its reads made before it is admitted. An ID from the future is admitted only
// if it has a record. An old ID's record would otherwise be read as its entry is applied, while every later commit waits.
func (l *Ledger) ReadsFirst(request *pb.Request, latestID int64) bool {
	id, hasID := idIn(request)
	if !hasID {
		return false
	}
	date := id.Time().UnixMilli()
	// A later attempt follows a refusal that was just made, and may hold its object's turn.
	old := date < latestID-(proof.MaxIDLead+oldID).Milliseconds() && request.GetCommit().GetAttempt() == 0
	return (old || date > latestID) && l.NeedsDisk(request)
}

// idIn returns the ID whose record a request is about.
func idIn(request *pb.Request) (_ proof.ID, ok bool) {
	var id []byte
	switch call := request.Call.(type) {
	case *pb.Request_Commit:
		id = call.Commit.GetId()
	case *pb.Request_Resolve:
		id = call.Resolve.GetId()
	case *pb.Request_Lookup:
		id = call.Lookup.GetId()
	}
	if len(id) != len(proof.ID{}) {
		return proof.ID{}, false
	}
	return proof.ID(id), true
}

// Prefetch gathers the reads of requests that are about to be applied.
type Prefetch struct {
	// Reads may run in any goroutines, at once. They drop their errors, which Apply will meet again.
	Reads  []func()
	ledger *Ledger
	added  map[string]bool // These objects have had a request.
}

// NewPrefetch returns an empty one.
func (l *Ledger) NewPrefetch() *Prefetch { return &Prefetch{ledger: l, added: map[string]bool{}} }

// Add takes the next request. Its object's name must stay valid until the reads have run.
func (p *Prefetch) Add(request *pb.Request) {
	// Of two requests on one object, such as a commit and its retry, the second may find its head replaced.
	name, seen := request.Object, proof.Version(request.Seen.GetVersion())
	second := p.added[name] && seen != 0
	if p.added[name] = true; name == "" || !second && !p.ledger.NeedsDisk(request) {
		return
	}
	id, hasID := idIn(request)
	s, openers := p.ledger.store, openers(request)
	p.Reads = append(p.Reads, func() {
		object, _ := s.Object(name)
		if second || seen < object.Head.Version {
			_, _ = s.ByVersion(name, seen)
		}
		for _, opener := range openers {
			_, _ = s.Object(opener)
		}
		if hasID {
			_, _ = s.ByID(name, id)
		}
	})
}
