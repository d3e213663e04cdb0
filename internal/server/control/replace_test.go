package control

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNoReplacementFollowsAChangeFromAfterItsExpiry(t *testing.T) {
	const expiry = 1000
	state := &pb.ControlState{Map: &pb.ClusterMap{Access: &pb.AccessState{Number: 1}}}
	join := &pb.Certified{Terms: &pb.Enrolment{Names: []string{"a"}, Enrolled: 1}, Keys: [][]byte{new(pki.ClientKey)[:]}, Joins: true, ReplacesUntilMs: expiry}
	call := &pb.ControlCall{Issuer: &pb.IssuerChange{Certified: []*pb.Certified{join}, UsesLeft: []uint64{1}}}
	for unseenAt, kept := range map[int64]int{expiry: 1, expiry + 1: 0} {
		screened := must.Get(Screen(state, call, func(uint64) ([]byte, error) { return (&pb.AccessChange{TimeMs: unseenAt}).MarshalVT() }))
		must.Equal(t, len(screened.Issuer.Certified), kept)
	}
}
