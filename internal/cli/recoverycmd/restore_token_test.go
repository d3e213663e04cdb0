package recoverycmd

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARestoresTokenConfirmsOnlyItsOwnSource(t *testing.T) {
	source := func(last uint64, file byte) *pb.Backup {
		return &pb.Backup{TakenMs: 5000, Parts: []*pb.Part{{Shard: &pb.ShardInfo{Id: 1}, Log: &pb.Offer{LastIndex: last}, Sha256: []byte{file}}}}
	}
	shown := source(7, 1)
	real, rehearsed := restoreToken(shown, false), restoreToken(shown, true)
	must.Equal(t, confirmsRestore(real, shown, false, false), true)
	must.Equal(t, confirmsRestore(real, source(7, 2), false, false), false)
	must.Equal(t, confirmsRestore(real, source(6, 1), true, false), false)
	must.Equal(t, confirmsRestore(rehearsed, shown, false, false), false)
	must.Equal(t, confirmsRestore(rehearsed, source(8, 1), true, true), true)
}
