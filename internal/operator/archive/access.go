package archive

import (
	"bytes"
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// AccessLog returns the changes up to the last that the map names. It bisects the base, and reads only the segments that have any.
// The headers only lead the way: the changes are a chain of hashes, which must end with the map's.
func (b *Base) AccessLog(ctx context.Context) ([][]byte, error) {
	var changes [][]byte
	var state *pb.AccessState
	goal, id := b.Backup.Map.Access, b.tip.base()
	// search reads the segments from one to another, at whose end the log has a number.
	var search func(from, to, number uint64) error
	search = func(from, to, number uint64) error {
		number = min(number, goal.GetNumber())
		if state.GetNumber() >= number {
			return nil
		}
		if from == to {
			_, err := b.findPage(ctx, id, from, controlPages, func(p page) bool {
				for _, change := range p.control.GetAccessChanges() {
					if _, next, err := register.Follow(state, change); err == nil && next.Number <= number {
						changes, state = append(changes, change), next
					}
				}
				return false
			})
			return err
		}
		middle, err := b.tipAt(ctx, id, from+(to-from)/2)
		if err == nil {
			err = search(from, middle.Number, middle.state.Access.GetNumber())
		}
		if err != nil {
			return err
		}
		return search(middle.Number+1, to, number)
	}
	err := search(1, b.tip.Number, goal.GetNumber())
	if err == nil && !bytes.Equal(state.GetHash(), goal.GetHash()) {
		err = b.tip.damaged(errOtherControl)
	}
	if err != nil {
		return nil, b.explain(ctx, err)
	}
	return changes, nil
}
