package contact

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// An inquiry makes work for every node. So a node makes only a few at once for one name, and for all the names of a role.
const maxOfName, maxOfRole = 2, 8

// Service answers the clients' questions about agents.
type Service struct {
	*nodeenv.Env
	ask func(node uint32, call *pb.SightingsCall) *pb.Sightings

	mu       sync.Mutex
	underWay map[pki.Role][]string // These are the callers' names, one for each inquiry.
}

// NewService returns a node's service. Ask is cluster.Cluster.SightingsAt.
func NewService(env *nodeenv.Env, ask func(node uint32, call *pb.SightingsCall) *pb.Sightings) *Service {
	return &Service{Env: env, ask: ask, underWay: map[pki.Role][]string{}}
}

// Serve takes over a Contacts call that has been admitted. It never waits.
func (s *Service) Serve(c *call.Call) {
	who, call := &c.Caller.Sender().Who, c.Request.GetContacts()
	if !s.enter(who) {
		c.Busy("too many inquiries about agents are under way")
		return
	}
	s.Runtime.Go(func() {
		reply := s.answer(who, call)
		s.leave(who)
		c.Answer(reply)
	})
}

func (s *Service) enter(who *pki.Identity) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	names, own := s.underWay[who.Role], 0
	for _, name := range names {
		if name == who.Name {
			own++
		}
	}
	if len(names) == maxOfRole || own == maxOfName {
		return false
	}
	s.underWay[who.Role] = append(names, who.Name)
	return true
}

func (s *Service) leave(who *pki.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.underWay[who.Role], who.Name)
	s.underWay[who.Role] = slices.Delete(s.underWay[who.Role], i, i+1)
}

func (s *Service) answer(who *pki.Identity, call *pb.ContactsCall) *pb.Reply {
	markers, err := call.Names()
	if err != nil {
		return &pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}
	}
	if slices.ContainsFunc(markers, func(marker string) bool { return !who.CanSee(marker) }) {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: who.String() + " may ask only about agents whose reports it may read"}
	}
	q := inquiry{Service: s, nodes: s.Map().Nodes, unanswered: slices.Clone(call.GetSkip())}
	return &pb.Reply{Contacts: q.contacts(markers)}
}

// inquiry is one call's questions to the nodes.
type inquiry struct {
	*Service
	nodes      []*pb.NodeInfo
	unanswered []uint32 // These nodes are not asked again.
}

// contacts asks about the agents, and then about their names. An agent is cloned if it runs in two processes,
// and so is a name that is used on two machines.
func (q *inquiry) contacts(markers []string) *pb.Contacts {
	agents, names, places := new(pb.SightingsCall), new(pb.SightingsCall), map[string]int{}
	for _, marker := range markers {
		key := keyOf(marker)
		agents.Agents = append(agents.Agents, key[:]...)
	}
	began, contacts := q.Runtime.Elapsed(), make([]*pb.Contact, len(markers))
	ofAgent, all := q.gather(agents, len(markers))
	for i, sightings := range ofAgent {
		contacts[i] = judge(sightings, all)
		if last := contacts[i].Last; last != nil {
			last.Stamp = stampOf(uint64(all.stamp + all.heard[i]))
			if _, asked := places[last.Name]; !asked {
				places[last.Name], names.Names = len(names.Names), append(names.Names, last.Name)
			}
		}
	}
	ofName, _ := q.gather(names, len(names.Names))
	spread := q.Runtime.Elapsed() - began
	found := new(pb.SightingsCall)
	for i, c := range contacts {
		var overlaps []*pb.Overlap
		c.Clones, overlaps = findClones(ofAgent[i], (*pb.Place).GetProcess, spread)
		if c.SharesReport = c.Clones != nil; !c.SharesReport && c.Last != nil {
			c.Clones, overlaps = findClones(ofName[places[c.Last.Name]], (*pb.Place).GetMachine, spread)
		}
		if c.Clones == nil && len(c.Last.GetOverlaps()) > 0 && len(q.unanswered) > 0 {
			c.Detail = cmp.Or(c.Detail, "it has had a clone, which may be at a node that does not answer")
		}
		found.Overlaps = append(found.Overlaps, overlaps...)
	}
	q.gather(found, len(found.Overlaps)) // The nodes learn of a clone before the caller does, so its next inquiry finds it too.
	return &pb.Contacts{Agents: contacts, Unanswered: q.unanswered}
}

// gather puts a call about so many subjects to every node, and returns the sightings of each subject.
func (q *inquiry) gather(call *pb.SightingsCall, subjects int) ([][]*pb.Sighting, coverage) {
	if subjects == 0 {
		return nil, coverage{}
	}
	answers, asking := make([]*pb.Sightings, len(q.nodes)), host.NewGroup(q.Runtime)
	for i, node := range q.nodes {
		if !slices.Contains(q.unanswered, node.Id) {
			asking.Go(func() { answers[i] = q.ask(node.Id, call) })
		}
	}
	asking.Wait()
	sightings, all := make([][]*pb.Sighting, subjects), coverage{completeForMs: math.MaxUint64, heard: make([]uint32, subjects)}
	q.unanswered = nil
	for i, answer := range answers {
		if node := q.nodes[i]; answer == nil {
			all.unanswered, q.unanswered = node.Name, append(q.unanswered, node.Id)
		} else if answer.CompleteForMs < all.completeForMs {
			all.completeForMs, all.shortest = answer.CompleteForMs, node.Name
		}
		all.stamp += answer.GetRecordStamp()
		latest := map[uint32]*pb.Sighting{}
		for _, s := range answer.GetSightings() {
			if int(s.Index) >= subjects {
				continue
			}
			sightings[s.Index] = append(sightings[s.Index], s)
			if other := latest[s.Index]; other == nil || s.HeardAgoMs < other.HeardAgoMs {
				all.heard[s.Index] += s.Stamp - other.GetStamp()
				latest[s.Index] = s
			}
		}
	}
	return sightings, all
}
