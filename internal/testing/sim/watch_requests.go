package sim

import (
	"bytes"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// requestWatcher checks that a commit leaves a client only after its intent is synced,
// and that nothing is stated before its entry is committed.
// It also follows what statements say and the library doesn't report: fences' nonces, and refusals.
type requestWatcher struct {
	fences   map[fenceNumber]proof.Writer
	attempts map[proof.ID]attempts
	openWatcher
}

type fenceNumber struct {
	object string
	epoch  uint32
	number uint64
}

// attempts are an ID's highest that was refused, and the one that committed. Each is one more than its number, or 0.
type attempts struct{ refused, committed uint32 }

type applianceSeen struct {
	durable  [][]byte // every file that this process has found durable, even if it has replaced it since
	resolved []proof.ID
}

func (s *sim) startRequestWatcher() {
	s.fences, s.attempts = map[fenceNumber]proof.Writer{}, map[proof.ID]attempts{}
	s.startOpenWatcher()
}

func (p *program) keepDurable() {
	for _, name := range p.data.disk.Names() {
		if file := p.data.disk.Durable(name); len(file) > 0 {
			shorter := func(old []byte) bool { return &old[0] == &file[0] }
			p.durable = append(slices.DeleteFunc(p.durable, shorter), file)
		}
	}
}

func (s *sim) request(at scene, request *pb.Request) {
	if request.GetInstallKeys() != nil || request.GetControl().GetRotate() != nil {
		s.reach(keysSent, at)
	}
	if request.GetSplit() != nil {
		s.reach(splitAsked, at)
	}
	if at.actor.Role != pki.Client {
		return
	}
	switch call := request.Call.(type) {
	case *pb.Request_Commit:
		// A client keeps one intent for an ID, so of two calls with one ID, either may stand for both.
		// It needs none for an ID that it has resolved.
		id, intent := proof.ID(call.Commit.Id), call.Commit.Ciphertext
		if s.writes[id] > 1 {
			intent = id[:]
		}
		holds := func(file []byte) bool { return bytes.Contains(file, intent) }
		if !slices.ContainsFunc(at.actor.durable, holds) && !slices.Contains(at.actor.resolved, id) {
			s.failf("%s sent ID %s before its intent was durable", at.actor, id)
		}
		if seal.IsProvisional(call.Commit) {
			s.counts["provisional requests"]++
		}
		s.countCompression(call.Commit)
		if call.Commit.Attempt > 1 { // So the shard has answered the write.
			s.sawSent(at.actor.credentials.Identity.Name, request, id)
		}
		s.reach(commitSent, at)
	case *pb.Request_Resolve:
		at.actor.resolved = append(at.actor.resolved, proof.ID(call.Resolve.Id))
		s.reach(callSent, at)
	case *pb.Request_Open, *pb.Request_Read:
		if open := request.GetOpen(); open != nil {
			s.sawSent(at.actor.credentials.Identity.Name, request, proof.ID(open.Nonce))
		}
		s.sawRead(proof.ID(slices.Concat(request.GetOpen().GetNonce(), request.GetRead().GetNonce())))
		s.reach(callSent, at)
	}
}

func (s *sim) reply(at scene, reply *pb.Reply) {
	if reply.MoveAfterMs != 0 && at.other.Role == pki.Client {
		s.counts["invitations to move"]++
	}
	s.countTurnsAndQuotas(at, reply)
	s.countForms(reply)
	s.countCredits(reply)
	if len(reply.Proofs) == 0 && len(reply.Contents) > 0 {
		s.counts["provisional requests overtaken"]++
	}
	if len(reply.Proofs) == 0 {
		s.judgeOpens(reply, nil)
		return
	}
	stated, err := proof.Parse(reply.Proofs[0].Statement, s.issuer.CA.Cluster)
	s.must(err)
	l := s.logs[stated.Shard]
	if !l.majority(point{index: stated.Index}, func(p *pb.Promise) bool { return p.GetLastIndex() >= stated.Index }) {
		s.failf("%s signed a statement at entry %d of shard %d, and the anchored promises are %v", at.actor, stated.Index, l.id, l.promises)
	}
	s.sawAnswer(at, &stated, reply.Proofs[0])
	l.highest = max(l.highest, stated.Index)
	s.sawStatement(&stated)
	s.judgeOpens(reply, &stated)
	s.reach(proofSent, at)
}

func (s *sim) sawStatement(stated *proof.Statement) {
	number := fenceNumber{stated.Object, stated.Fence.Epoch, stated.Fence.Number}
	if other, ok := s.fences[number]; ok && other != stated.Fence {
		s.failf("%s has had both the fences %+v and %+v", stated.Object, other, stated.Fence)
	}
	s.fences[number] = stated.Fence
	a := s.attempts[stated.ID]
	if stated.Kind == proof.Refusal {
		a.refused = max(a.refused, stated.Attempt+1)
	}
	if stated.Kind == proof.Receipt {
		a.committed = stated.Attempt + 1
	}
	if s.attempts[stated.ID] = a; a.committed != 0 && a.committed <= a.refused {
		s.failf("attempt %d of ID %s committed, and attempt %d was refused", a.committed-1, stated.ID, a.refused-1)
	}
	if stated.Kind == proof.Closure || stated.Kind == proof.Refusal {
		s.counts["stated: "+stated.Reason.String()]++
	}
}
