// Package resume brings back a cluster whose anchors have lost their memory, as after a power cut of their hosts.
//
// A disk can't show that it is the newest, so such anchors wait for an admin's word. The node that the admin calls gathers the
// evidence (survey.go), which includes its clients' proofs (proofs.go). It judges that (plan.go, rollback.go), and passes
// the word on to the anchors (word.go) and the admin log (report.go). Evidence can only refuse the word. It never stands in for it.
//
// A node has one Service, which any goroutine may use.
package resume

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Config is what a Service runs on.
type Config struct {
	*nodeenv.Env
	Verifier *proof.Verifier
	// Cold reports whether the node waits because too few of its anchors are warm.
	Cold func() bool
	// DescribeDisk adds the node's incarnation and logs to its evidence.
	DescribeDisk func(*pb.NodeEvidence)
	// Change sends a call to the control group, and LogDir keeps it until then.
	Change func(call *pb.ControlCall, done func(*pb.Reply))
	LogDir host.Dir
}

// Service answers the calls Resume, NodeEvidence and ShowProof.
type Service struct {
	Config
	// wait numbers the node's present wait for the word. It is 0 while the node does not wait.
	wait   atomic.Uint64
	proofs proofs
}

// New returns a Service that asks no client for proofs until Run.
func New(c Config) *Service { return &Service{Config: c} }

// Run notices when the node waits for the word, until the node stops.
func (s *Service) Run() {
	s.Goroutines.Go(s.reportSaved)
	for waits := uint64(0); s.Sleep(s.Election / 2); {
		switch cold, waiting := s.Cold(), s.Waits(); {
		case cold && !waiting:
			waits++
			s.wait.Store(waits)
		case !cold && waiting:
			s.wait.Store(0)
			s.proofs.forgetClients()
		}
	}
}

// Waits reports whether the node waits for the word.
func (s *Service) Waits() bool { return s.wait.Load() != 0 }

// ShowProof takes over such a call, which has been admitted. Like the next two methods, it never waits.
func (s *Service) ShowProof(c *call.Call) {
	s.proofs.note(s.Verifier, c.Request.GetShowProof(), c.Caller.Sender().Who.Name)
	c.Answer(new(pb.Reply))
}

// NodeEvidence takes over such a call.
func (s *Service) NodeEvidence(c *call.Call) {
	s.Runtime.Go(func() { c.Answer(&pb.Reply{NodeEvidence: s.ownEvidence()}) })
}

// Resume takes over such a call.
func (s *Service) Resume(c *call.Call) {
	s.Runtime.Go(func() { s.resume(c.Caller.Sender(), c, c.Request.GetResume()) })
}

func (s *Service) resume(from *access.Sender, c *call.Call, call *pb.Resume) {
	found := s.survey()
	checked := s.Access.View().Map.Version
	switch revocable := from.Who.Revocable(); {
	case from.Revoked():
		c.Answer(from.Denial())
		return
	case found.hasNewerMap(), revocable && checked < found.Version: // It may have other anchors, or have revoked the caller.
		c.Busy("this node has not heard of the latest map")
		return
	case revocable && checked < found.anchored().mapVersion:
		c.Unavailable("no node that answers has the latest revocations, so only the first admin can resume")
		return
	}
	plan, err := found.plan(call)
	switch {
	case err != nil:
		c.Fail(pb.Reply_INVALID, "%v", err)
		return
	case plan.Token != "" && found.missingEvidence() != "": // The caller tries another node.
		c.Unavailable("%s", found.missingEvidence())
		return
	case plan.Token == "" || call.Confirm != plan.Token:
	case plan.FirstStart && !from.Who.FirstAdmin():
		c.Fail(pb.Reply_DENIED, "only the first admin, whose register records it, may start a cluster for the first time")
		return
	default:
		s.Logger.Warn("passing an admin's word on to the anchors", "admin", from.Who.Name, "first_start", plan.FirstStart, "moved", call.Moved,
			"anchors_not_restored", call.AnchorsNotRestored, "without", call.Without)
		s.giveWord(found, plan, from.Who.Name, time.Duration(call.WithinMs)*time.Millisecond)
	}
	c.Answer(&pb.Reply{ResumePlan: plan})
}
