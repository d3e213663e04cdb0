package quota

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Twins finds the names whose hash another registered name has too. The zero value is ready.
type Twins struct{ latest atomic.Pointer[hashedNames] }

// hashedNames are the registered names of one map, by hash.
type hashedNames struct {
	from   *pb.ClusterMap
	byHash map[uint32][]string
}

// Has reports whether a name has a twin. The hash must be the same in every call. The first for a map reads its whole register.
func (t *Twins) Has(name string, m *pb.ClusterMap, hash func(string) uint32) bool {
	known := t.latest.Load()
	if known == nil || known.from != m {
		known = &hashedNames{m, map[uint32][]string{}}
		for _, id := range register.All(m) {
			known.byHash[hash(id.Name)] = append(known.byHash[hash(id.Name)], id.Name)
		}
		t.latest.Store(known)
	}
	names := known.byHash[hash(name)]
	return len(names) > 1 || len(names) == 1 && names[0] != name
}
