package hosting

import (
	"math"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// committedMap returns the last map that a replica of the control group, opened for a salvage, knows to be committed.
// With an error comes an earlier one, or nil. The node's copy of the access log gets the changes that it lacks.
func (h *Host) committedMap(r *replica.Replica) (*pb.ClusterMap, error) {
	s, entries := r.Committed()
	state, err := control.Load(s)
	if err != nil {
		return nil, err
	}
	replayed := map[uint64][]byte{}
	readRow := func(number uint64) ([]byte, error) {
		if change := replayed[number]; change != nil {
			return change, nil
		}
		return control.ReadRow(s, number)
	}
	h.Access.ReadRows(readRow, math.MaxUint64)
	for _, e := range entries {
		decoded, err := replica.Decode(e)
		if err != nil {
			return state.Map, err
		}
		for _, logged := range decoded.Requests {
			request := new(pb.Request)
			if err := request.UnmarshalVT(logged.Data); err != nil {
				return state.Map, err
			}
			if call := request.GetControl(); control.Changes(call) {
				if call, err = control.Screen(state, call, readRow); err != nil {
					return state.Map, err
				}
				rows, _ := control.Advance(state, call, decoded.TimeMillis) // A refused change leaves the map as it is.
				for _, row := range rows {
					replayed[row.Number] = row.Change
					h.Access.Take(row.Change)
				}
			}
		}
	}
	return state.Map, nil
}
