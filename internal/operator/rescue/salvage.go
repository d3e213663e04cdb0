package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A salvage reads every copy of a shard: each replica's store, and the damaged ones that it has put aside. It takes
// the one that reaches furthest, and gets contents that are damaged there from the others.

// maxAsides bounds how many stores one replica is asked for, besides its own.
const maxAsides = 16

// String names the copy.
func (o offer) String() string {
	if o.Aside != 0 {
		return o.node.Name + "'s store that is aside"
	}
	return o.node.Name
}

// withAsides adds, to the replicas' offers, those of their stores that are aside.
func (a *Admin) withAsides(ctx context.Context, v view, shard *pb.ShardInfo, offers []offer) []offer {
	for _, member := range shard.Members {
		for aside, node := uint32(1), v.Map.Node(member.Node); aside <= maxAsides && v.answers(member.Node); aside++ {
			p, log, err := a.ask(ctx, node, &pb.TransferRequest{Promise: committedTo(shard.Id, math.MaxUint64), Aside: aside})
			if err != nil {
				break
			}
			if p.close(); log.Aside != aside { // A node of the first release answers for its own store.
				break
			}
			offers = append(offers, offer{node, log})
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.Commit, a.Commit) })
	return offers
}

// salvageBest saves the best of some copies. Only if it may settle for less does it go on to those that end earlier.
func (a *Admin) salvageBest(ctx context.Context, dir host.Dir, v view, part *pb.Part, copies []offer, settle bool) (*pb.Part, error) {
	var unread []string
	for _, o := range copies {
		if o.Unreadable != "" {
			unread = append(unread, link.Printable(fmt.Sprintf("%s: %s", o, o.Unreadable)))
		}
	}
	failure := error(sourceError{errors.New("no store of it opens")})
	var failed []offer
	reasons := map[offer]error{}
	for _, o := range copies {
		if o.Aside != 0 && o.Unreadable != "" || o.Commit < copies[0].Commit && !settle {
			continue
		}
		was := v.replica(o.node.Id, part.Shard.Id)
		part.Current, part.Halted = false, was.GetFigures().GetHalted() && o.Commit >= was.GetApplied()
		saved, err := a.copyFrom(ctx, dir, o, part, o.Commit, a.newMender(part.Shard.Id, copies, o))
		if errors.As(err, new(sourceError)) {
			failure, failed, reasons[o] = err, append(failed, o), err
			continue
		} else if err != nil {
			return nil, err
		}
		for _, better := range failed {
			if better.Commit > saved.Log.Commit {
				unread = append(unread, link.Printable(fmt.Sprintf("%v (it reaches entry %d)", reasons[better], better.Commit)))
			}
		}
		saved.Unread = unread
		return saved, nil
	}
	return nil, failure
}

// mender gets the contents that one copy lacks from the others.
type mender struct {
	*Admin
	shard  uint32
	others []offer // These peers have not failed to answer.
}

func (a *Admin) newMender(shard uint32, copies []offer, source offer) *mender {
	return &mender{a, shard, slices.DeleteFunc(slices.Clone(copies), func(o offer) bool { return o == source || o.Unreadable != "" })}
}

// mend replaces the placeholders among a frame's rows, where it can.
func (m *mender) mend(ctx context.Context, rows []*pb.Transfer_Row) {
	for _, row := range rows {
		for i := 0; i < len(m.others); i++ {
			chunk, lost := store.Lost(row)
			if !lost {
				break
			}
			contents, err := m.fetch(ctx, m.others[i], chunk)
			if err != nil {
				m.others, i = slices.Delete(m.others, i, i+1), i-1
			}
			store.Replace(row, contents)
		}
	}
}

func (m *mender) fetch(ctx context.Context, from offer, chunk store.Chunk) ([]*pb.Transfer_Row, error) {
	p, err := m.dial(ctx, from.node, pb.Hello_TRANSFER)
	if err != nil {
		return nil, err
	}
	defer p.close()
	m.Progress(fmt.Sprintf("shard %d: asking %s for damaged contents", m.shard, from))
	p.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: m.shard}, Chunk: uint64(chunk), Aside: from.Aside})
	var frame pb.Transfer
	err = p.receive(&frame)
	return frame.Rows, err
}
