package ledger

import (
	"bytes"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A ban closes an ID on every object under a prefix, even on those that don't exist yet. It is how a rollout is aborted
// once its plan is lost, and with it the names that it was to create. A split gives it to both halves, and it ends
// once the floor has passed its ID, which any loss of this shard also brings about.

// A shard takes bans from any writer until it has maxBans, and from admins until it has maxAdminBans.
const maxBans, maxAdminBans = 64, 256

func (l *Ledger) admitBan(list *pb.List) (*pb.Request, error) {
	_, err := proof.IDOf(list.Ban)
	logged := &pb.List{Prefix: list.Prefix, First: list.First, Last: list.Last, Ban: list.Ban, ByAdmin: list.ByAdmin}
	return &pb.Request{Call: &pb.Request_List{List: logged}}, err
}

func (l *Ledger) ban(s *state, list *pb.List, result *Result) error {
	result.Readmit = !s.covers(list.First)
	if result.Status, result.Detail = s.refuses(result.Readmit); result.Status != pb.Reply_OK {
		return nil
	}
	hasEnded := func(b *pb.ShardState_Ban) bool { return bytes.Compare(b.Id, s.Floor) < 0 }
	ban := &pb.ShardState_Ban{Id: list.Ban, Prefix: list.Prefix}
	if hasEnded(ban) || s.bans(string(ban.Prefix), ban.Id) {
		return nil
	}
	next := s.CloneVT()
	next.Bans = append(slices.DeleteFunc(next.Bans, hasEnded), ban.CloneVT())
	if len(next.Bans) > maxAdminBans || len(next.Bans) > maxBans && !list.ByAdmin {
		result.Status, result.Detail = pb.Reply_INVALID, "the shard has banned too many IDs"
		return nil
	}
	return l.save(next)
}

// bans reports whether an ID is banned on an object.
func (s *state) bans(object string, id []byte) bool {
	return slices.ContainsFunc(s.Bans, func(b *pb.ShardState_Ban) bool {
		return bytes.Equal(b.Id, id) && strings.HasPrefix(object, string(b.Prefix))
	})
}
