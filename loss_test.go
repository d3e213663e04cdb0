package ledgerlock

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A read names version 1, and waits through a loss. Meanwhile the client got proof of a version 2, which may be gone.
func TestLateAnswerFromANewEpochHidesNoLoss(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "kept")
		var seen uint64
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if seen = request.Seen.GetVersion(); request.GetRead() == nil || seen != 1 {
				return decide()
			}
			s.nodes[node].NewSignal().Wait(s.ctx, 100*time.Millisecond)
			return s.restate(decide(), 0, func(state *proof.Statement) { state.Epoch, state.Head.Version = 1, 3 })
		}
		s.app.Go(func() { s.sleep(10 * time.Millisecond); s.put(c, "lost") })
		s.equal("the head", must.Get(c.Head(s.ctx, object)).Version, 3)
		_, _ = c.Head(s.within(time.Second), object)
		s.equal("the version that the next call asks about", seen, 2)
	})
}

// A receipt is on its way while its version is lost, and another call hears from the new epoch first.
func TestLateReceiptFromALostEpochIsAskedForAgain(t *testing.T) {
	for _, newHead := range []Version{1, 2, 3} {
		for _, cameThrough := range []bool{false, true} {
			play(t, func(s *stage) {
				c := s.client()
				s.put(c, "kept")
				s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
					switch reply := decide(); {
					case request.GetRead() != nil:
						return s.restate(reply, 0, func(state *proof.Statement) {
							if state.Epoch = 1; newHead == 1 {
								state.Head = proof.HeadOf(request.Seen)
							} else if !cameThrough {
								state.Head = Head{Version: newHead, Hash: proof.Hash{1}}
							}
						})
					case request.GetCommit() == nil:
						return reply
					case request.SeenEpoch == 0:
						s.nodes[node].NewSignal().Wait(s.ctx, 100*time.Millisecond)
						return reply
					case cameThrough:
						return reply
					}
					return &pb.Reply{Status: pb.Reply_TOO_OLD}
				}
				s.app.Go(func() { s.sleep(10 * time.Millisecond); must.Get(c.Head(s.ctx, object)) })
				if cameThrough {
					s.equal("the version", s.put(c, "kept too").Receipt.Version, 2)
				} else {
					s.is(s.expect(Unknown)(c.Put(s.within(time.Minute), object, []byte("lost"))).Cause, ErrTooOld)
				}
			})
		}
	}
}

// The control group was rolled back too, further than the new epoch could know to skip.
func TestClientTakesANewEpochsKeysEvenIfTheirGenerationIsLower(t *testing.T) {
	play(t, func(s *stage) {
		s.rotate(true)
		c := s.client()
		must.Get(c.Head(s.ctx, object))
		s.keyring = control.Rotation(nil, s.roots, false).Rotate.To
		s.wipe()
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			reply.Fence = proof.Writer{Epoch: 1}.Message()
			return reply
		}
		must.Get(c.Head(s.ctx, object))
		s.script = nil
		s.equal("the key generation", s.put(c, "a").Receipt.KeyGeneration, s.keyring.Active)
	})
}

func TestAVerdictWaitsOnlyBrieflyForALaterEpochsProof(t *testing.T) {
	play(t, func(s *stage) {
		id := s.expect(Committed)(s.client().Put(s.ctx, object, nil)).ID
		reads := 0
		s.script = func(_ string, request *pb.Request, serve func() *pb.Reply) *pb.Reply {
			if request.GetRead() != nil {
				reads++
				return nil
			}
			reply := serve()
			if reply.Fence != nil {
				reply.Fence.Epoch++
			}
			return reply
		}
		ctx := s.within(maxRenewal + time.Second)
		s.expect(Committed)(s.client().Lookup(ctx, object, id))
		s.equal("the state was asked for", reads > 0, true)
		s.equal("time is left", ctx.Err() == nil, true)
	})
}

func TestProofFromAnEarlierProcessExposesARollback(t *testing.T) {
	for name, ignoresSeen := range map[string]bool{"the shard notices": false, "the client notices": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.put(s.client(), "a")
				disk := s.NewDisk("state")
				reader := s.clientOn(disk)
				must.Get(reader.Get(s.ctx, object))
				s.is(reader.Close(), nil)
				s.wipe()
				s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
					if ignoresSeen {
						request.Seen = nil
					}
					return decide()
				}
				_, err := s.clientOn(disk).Head(s.ctx, object)
				s.is(err, ErrRolledBack)
				_, err = s.client().Head(s.ctx, object)
				s.is(err, ErrRolledBack)
			})
		})
	}
}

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

func TestAProgramIsToldOfItsLostVersionWhateverAnotherProcessHasStoredSince(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		for versions := range 4 {
			play(t, func(s *stage) {
				disk := s.provenWithoutCertificate()
				program := s.clientOn(disk)
				s.is(program.state.Ready(s.ctx), nil)
				lost, _ := program.state.Heads(object).Get()
				s.wipe()
				for range versions {
					s.put(s.client(), "another")
				}
				s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
					isEvidence := request.GetEvidence() != nil
					if isEvidence {
						request.Call = &pb.Request_Read{Read: &pb.Read{Nonce: newNonce()}}
					}
					reply := decide()
					if len(reply.Proofs) == 0 {
						return reply
					}
					return s.restate(reply, 0, func(state *proof.Statement) {
						if state.Epoch = 1; isEvidence {
							state.Kind, state.Digest, state.Head = proof.Loss, lost.Hash, Head{}
						}
					})
				}
				if wiped {
					disk.Delete("intents.log")
				}
				command := s.commandOn(disk)
				if _, err := command.Head(s.ctx, object); !wiped {
					loss, _ := errors.AsType[*LossError](err)
					s.is(command.AcknowledgeLoss(s.ctx, loss), nil)
				}
				must.Get(command.Head(s.ctx, object))
				s.is(errors.Join(command.Close(), program.state.Reread(s.ctx)), nil)

				_, err := program.Head(s.ctx, object)
				if s.is(err, ErrLost); wiped {
					loss, _ := errors.AsType[*LossError](err)
					s.is(program.AcknowledgeLoss(s.ctx, loss), nil)
				}
				s.equal("the head", must.Get(program.Head(s.ctx, object)).Version, versions)
				s.equal("the head for a program that starts now", must.Get(s.clientOn(disk).Head(s.ctx, object)).Version, versions)
			})
		}
	}
}

func TestNoCallIsServedAHistoryThatAnotherProcessHasStoredAProofAgainst(t *testing.T) {
	for name, call := range map[string]func(*stage, *Client) error{
		"Head": func(s *stage, c *Client) error { _, err := c.Head(s.ctx, object); return err },
		"Lookup": func(s *stage, c *Client) error {
			_, err := c.Lookup(s.ctx, object, must.Get(c.NewID(s.ctx)))
			return err
		},
		"Put": func(s *stage, c *Client) error { v, _ := c.Put(s.ctx, object, nil); return v.Cause },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				idle, command := s.clientOn(disk), s.commandOn(disk)
				must.Get(idle.Head(s.ctx, object))
				s.sleep(time.Second)
				s.put(command, "confirmed")
				s.is(command.Close(), nil)
				s.wipe()
				s.is(call(s, idle), ErrRolledBack)
			})
		})
	}
}

func TestARestartedClientRemembersTheEpochThatHasRepeatedItsReceipt(t *testing.T) {
	play(t, func(s *stage) {
		id, disk := s.put(s.client(), "a").ID, s.NewDisk("state")
		s.script = func(_ string, request *pb.Request, serve func() *pb.Reply) *pb.Reply {
			if request.GetRead() != nil {
				return nil
			}
			reply := serve()
			if reply.Fence != nil {
				reply.Fence.Epoch++
			}
			return reply
		}
		c := s.clientOn(disk)
		s.expect(Committed)(c.Lookup(s.ctx, object, id))
		s.is(c.Close(), nil)
		s.requests = nil
		s.expect(Committed)(s.clientOn(disk).Lookup(s.ctx, object, id))
		s.equal("the epoch that its first request names", s.requests[0].SeenEpoch, 1)
	})
}

func TestATimeOutBeforeTheShardHasJudgedAProofClaimsNoRollback(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "first")
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.GetEvidence() != nil {
				return nil
			}
			reply := decide()
			if request.GetRead() != nil {
				reply.Status = pb.Reply_DIVERGED
			}
			return reply
		}
		_, err := c.Head(s.within(time.Second), object)
		must.Fail(s.T, err, "has yet to confirm version 1")
	})
}
