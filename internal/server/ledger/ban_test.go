package ledger

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (s *shard) banID(prefix string, n int, byAdmin bool) pb.Reply_Status {
	must.Do(s.apply(must.Get(s.admitBan(&pb.List{Prefix: []byte(prefix), Last: math.MaxUint64, Ban: id(n), ByAdmin: byAdmin}))))
	return s.last.Status
}

func TestABanClosesItsIDOnlyUnderItsPrefixAndKeepsVerdicts(t *testing.T) {
	opened(t, func(s *shard) {
		s.startLevel2()
		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
		s.banID(object[:1], 1, false)
		s.banID(object[:1], 2, false)
		s.banID(object+"/below", 3, false)
		s.restart()
		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 2, attempt: 1, on: 1, by: "1a"}), "closed resolved")
		s.want(lookup(2), "closed resolved")
		s.want(s.commit(tx{id: 3, on: 1, by: "1a"}), "v2 under key 1")
	})
}

func TestBansAreBoundedAndEndAtTheFloor(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	for n := range maxBans {
		must.Equal(t, s.banID(object, n, false), pb.Reply_OK)
	}
	must.Equal(t, s.banID(object, 1, false), pb.Reply_OK)
	must.Equal(t, s.banID(object, maxBans, false), pb.Reply_INVALID)
	must.Equal(t, s.banID(object, maxBans, true), pb.Reply_OK)
	s.edit(func(state *pb.ShardState) { state.Floor = id(10) })
	must.Equal(t, s.banID(object, maxBans+1, false), pb.Reply_OK)
}

func TestABanOutlastsASplit(t *testing.T) {
	opened(t, func(s *shard) {
		s.startLevel2()
		s.banID(object, 1, false)
		s.splitOff(false)
		c := s.child(s.emptyStore())
		c.want(c.commit(tx{id: 1, by: "1a"}), "closed resolved")
	})
}
