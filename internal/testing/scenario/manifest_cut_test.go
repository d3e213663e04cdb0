package scenario

import (
	"encoding/binary"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestEveryManifestMayBeCutBetweenRecordsOrDeleted(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		c := newCluster(t)
		c.sealedVersions(40, 1500)
		each(c.nodes, (*server).kill)
		for _, s := range c.nodes {
			name := s.manifest("store/shard-1")
			s.rewrite(name, func(b []byte) []byte { // Each record has a header of 7 bytes, with its length.
				second := 7 + binary.LittleEndian.Uint16(b[4:])
				return b[:second+7+binary.LittleEndian.Uint16(b[second+4:])]
			})
			if deleted {
				s.move("store/shard-1/"+name, "gone")
			}
		}
		each(c.nodes, (*server).start)
		each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
		c.eachHasAll(40)
	}
}
