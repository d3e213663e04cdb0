package ledgerlock

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// provenWithoutCertificate returns a state directory with proof of version 1, and a damaged certificate of its signer.
func (s *stage) provenWithoutCertificate() *machine.Disk {
	disk := s.NewDisk("state")
	c := s.clientOn(disk)
	s.put(c, "lost")
	s.is(c.Close(), nil)
	disk.Damage("intents.log", func(b []byte) []byte { b[bytes.Index(b, s.signer.Certificate.Raw)+50] ^= 1; return b })
	return disk
}

// startEpoch has the shard state its heads as it would after an accepted loss.
func (s *stage) startEpoch() {
	s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
		reply := decide()
		if request.GetRead() != nil && len(reply.Proofs) > 0 {
			s.restate(reply, 0, func(state *proof.Statement) { state.Epoch = 1 })
		}
		return reply
	}
}

func TestAProofWithoutItsCertificateStillTellsALossFromARollback(t *testing.T) {
	for versions := range 3 {
		play(t, func(s *stage) {
			c := s.clientOn(s.provenWithoutCertificate())
			s.wipe()
			for range versions {
				s.put(s.client(), "another")
			}
			for range 2 {
				_, err := c.Head(s.ctx, object)
				s.is(err, ErrRolledBack)
			}

			s.startEpoch()
			_, err := c.Head(s.ctx, object)
			s.is(err, ErrLost)
			loss, _ := errors.AsType[*LossError](err)
			s.is(c.AcknowledgeLoss(s.ctx, loss), nil)
			s.equal("the head", must.Get(c.Head(s.ctx, object)).Version, versions)
		})
	}
}

func TestARunningClientHearsOfAnotherProcessesAcknowledgement(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.provenWithoutCertificate()
		gateway, program, command := s.commandOn(disk), s.clientOn(disk), s.commandOn(disk)
		s.is(errors.Join(gateway.state.Ready(s.ctx), program.state.Ready(s.ctx)), nil)
		s.wipe()
		s.startEpoch()

		_, err := command.Head(s.ctx, object)
		loss, _ := errors.AsType[*LossError](err)
		s.is(errors.Join(command.AcknowledgeLoss(s.ctx, loss), command.Close()), nil)

		_, err = gateway.Head(s.ctx, object)
		s.is(err, nil)
		_, err = program.Head(s.ctx, object) // It may have acted on the lost version, so it is told once.
		s.is(err, ErrLost)
		_, err = program.Head(s.ctx, object)
		s.is(err, nil)
	})
}

func TestASessionWithNothingToReportStillNoticesALoss(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		head := s.put(c, "a").Receipt.Head()
		session := must.Get(c.Open(s.ctx, object))
		s.startEpoch()
		_, err := versions(session.MissedSince(s.ctx, head))
		s.is(err, ErrFenced)
	})
}
