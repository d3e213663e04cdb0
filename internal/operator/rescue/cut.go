package rescue

import (
	"cmp"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// CutSeed takes out of a part's seed, which WriteSeeds has put in a place, every verdict and request that a history does not contain.
// The log keeps its length, as if those entries had decided nothing. It returns the new seed's digest.
// After store.ErrCannotCut the seed is as it was.
func CutSeed(seeds backup.Place, part *pb.Part, h History) (digest []byte, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("cannot leave out of shard %d what was given up, so use a source from after that, or an older one: %w", part.Shard.Id, err)
		}
	}()
	keeps := func(object string, shard uint32, index uint64) bool {
		at := proof.Locate(object)
		return h.Contains(at, at, cmp.Or(shard, makerOf(part, index)), index)
	}
	name, cutter := backup.PartName(part.Shard.Id), store.NewCutter(keeps)
	if err := eachFrame(seeds, name, func(frame *pb.Transfer) error { return cutter.Survey(frame.Rows) }); err != nil {
		return nil, err
	}
	return rewriteSeed(seeds, name, func(frame *pb.Transfer) (err error) {
		frame.Rows = cutter.Apply(frame.Rows, ledger.ForkCuts)
		for _, e := range frame.Entries {
			e.Data, err = replica.Without(e, func(encoded []byte) bool {
				request := new(pb.Request)
				return request.UnmarshalVTUnsafe(encoded) == nil && request.Object != "" && !keeps(request.Object, 0, e.Index)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
