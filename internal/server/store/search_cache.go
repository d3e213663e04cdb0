package store

import (
	"cmp"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A request's reads are made ahead, and then again as it is applied. Pebble's cache does not bridge that: under a load of reads that
// never repeat, it gives new blocks no room, and drops them at once. So the store remembers what its last searches of the disk have found.

// searchedHalf is how many results are kept at least, until the next checkpoint. Twice as many take about 2 MB.
const searchedHalf = 2048

// search is for an object's ID or version, among the records that Pebble holds up to an entry, and that a horizon keeps.
type search struct {
	object          string
	id              proof.ID
	version         proof.Version
	stored, horizon uint64
}

type searched struct{ newer, older map[search]*Found }

// searchFor returns a search of the store as it stands, and its result if that is known. The caller holds the lock.
func (s *recordSet) searchFor(object string, id proof.ID, version proof.Version) (search, *Found) {
	key := search{object, id, version, s.stored.Index, s.values.lockedRetention().Horizon}
	return key, cmp.Or(s.searched.newer[key], s.searched.older[key])
}

func (s *recordSet) remember(key search, found Found) {
	key.object, found.request = strings.Clone(key.object), nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.searched.newer)%searchedHalf == 0 {
		s.searched = searched{map[search]*Found{}, s.searched.newer}
	}
	s.searched.newer[key] = &found
}
