package hosting

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// committedMap returns the last map that a replica of the control group, opened for a salvage, knows to be committed.
// With an error comes an earlier one, or nil.
func committedMap(r *replica.Replica) (*pb.ClusterMap, error) {
	s, entries := r.Committed()
	state, err := control.Load(s)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		requests, err := replica.RequestsIn(e)
		if err != nil {
			return state.Map, err
		}
		for _, logged := range requests {
			request := new(pb.Request)
			if err := request.UnmarshalVT(logged.Data); err != nil {
				return state.Map, err
			}
			if call := request.GetControl(); control.Changes(call) {
				_ = control.Advance(state, call, 0) // A refused change leaves the map as it is, and no map depends on the time.
			}
		}
	}
	return state.Map, nil
}
