package fleet

import (
	"cmp"
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// stageSize is how many objects are in each stage of a wave. What the nodes have said of an agent is at most two stages old at its commit.
const stageSize = batchSize / 2

// commitInStages is commitNext for a wave. While one batch commits, the next enters the wave, and the reports on earlier ones are read.
// A batch commits only once its record is stored. Between two batches only the reading goes on, which shares nothing that changes.
func (w *waves) commitInStages(ctx context.Context, n int) error {
	ahead := w.newReadAhead(ctx)
	defer ahead.stop()
	var entered []target
	inRing := filter(w.rest(), func(t target) bool { return w.rings.ofEntry(t.entry) == w.ring })
	for batch := range firstOf(inRing, n, stageSize) {
		var enterErr, commitErr error
		entering := host.NewGroup(w.Runtime)
		entering.Go(func() { enterErr = w.enter(ctx, batch) })
		if len(entered) > 0 {
			commitErr = w.commitBatch(ctx, entered)
		}
		entering.Wait()
		if err := cmp.Or(commitErr, enterErr); err != nil {
			return err
		}
		entered = append(entered[:0], batch...)
		ahead.advance()
	}
	return w.commitBatch(ctx, entered)
}
