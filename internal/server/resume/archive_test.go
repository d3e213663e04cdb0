package resume

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func withArchive(epoch, shard uint32, index uint64) *pb.Resume {
	return &pb.Resume{Archive: &pb.ArchiveReach{Epoch: epoch, Logs: []*pb.ArchiveReach_Log{{Epoch: epoch, Shard: shard, Index: index}}}}
}

func TestAnArchiveBeyondTheAnchorsVetoesTheWord(t *testing.T) {
	for want, call := range map[string]*pb.Resume{
		"111":                   withArchive(0, 1, lastIndex),
		"shard 1 has gone back": withArchive(0, 1, lastIndex+1),
		"shard 0 has gone back": withArchive(0, 0, lastIndex+1),
		"shard 2 has gone back": withArchive(0, 2, lastIndex-1),
		"the later epoch 1":     withArchive(1, 1, 1),
	} {
		expect(t, call, surveyOf("ccc"), call, want)
	}
}

func TestTheArchiveOfAReplacedClusterIsNoEvidence(t *testing.T) {
	v := surveyOf("ccc")
	v.Settings.FirstEpoch = 9
	_, err := v.plan(withArchive(8, 1, 1))
	must.Equal(t, err, errEarlierArchive)
}
