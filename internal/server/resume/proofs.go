package resume

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// proofs is what clients have shown this node. Only verified proofs are kept, so there are no more than the cluster has had shards and epochs.
type proofs struct {
	mu      sync.Mutex
	latest  map[log]*pb.NodeEvidence_Position
	clients map[string]bool // These have been asked during the present wait.
}

// log names one shard's log in one epoch.
type log struct{ epoch, shard uint32 }

// AskForProofs asks the caller for its latest proofs, once on each connection for each wait. It runs on the call's event loop.
func (s *Service) AskForProofs(from *session.Session) {
	wait := s.wait.Load()
	if wait == 0 || wait == from.AskedForProofs {
		return
	}
	from.AskedForProofs = wait
	from.Notify(&pb.Reply{WantsProofs: true})
	s.proofs.mu.Lock()
	defer s.proofs.mu.Unlock()
	if s.proofs.clients == nil {
		s.proofs.clients = map[string]bool{}
	}
	s.proofs.clients[from.Who.Name] = true
}

// note keeps a proof's position if that is the latest of its log. It verifies only such a proof, so a fleet's proofs cost little.
func (p *proofs) note(verifier *proof.Verifier, shown *pb.Proof, client string) {
	claimed, err := proof.Parse(shown.GetStatement(), verifier.CA().Cluster)
	if err != nil || !p.keep(&claimed, nil) {
		return
	}
	if _, err := verifier.VerifyExported(shown); err != nil {
		return
	}
	if certificate, err := x509.ParseCertificate(shown.Certificate); err == nil {
		signer, _ := pki.IdentityOf(certificate) // The verifier has checked it.
		p.keep(&claimed, &pb.NodeEvidence_Position{
			Epoch: claimed.Epoch, Shard: claimed.Shard, Index: claimed.Index, TimeMs: claimed.TimeMillis, Signer: strings.Clone(signer.Name), Client: client,
		})
	}
}

// keep reports whether a statement is the latest of its log. If so, it keeps the position, unless that is nil.
func (p *proofs) keep(s *proof.Statement, position *pb.NodeEvidence_Position) (latest bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := log{s.Epoch, s.Shard}
	if latest = s.Index > p.latest[key].GetIndex(); latest && position != nil {
		if p.latest == nil {
			p.latest = map[log]*pb.NodeEvidence_Position{}
		}
		p.latest[key] = position
	}
	return latest
}

func (p *proofs) forgetClients() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clients = nil
}

func (p *proofs) describe(e *pb.NodeEvidence) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e.Clients = uint64(len(p.clients))
	e.Proofs = slices.SortedFunc(maps.Values(p.latest), func(a, b *pb.NodeEvidence_Position) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Shard, b.Shard))
	})
}
