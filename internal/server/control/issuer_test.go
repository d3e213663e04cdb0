package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAJoinIsLeftOutIfAChangeThatItsNodeLackedBearsOnIt(t *testing.T) {
	joins := func(name, token, prefix string) []*pb.Certified {
		terms := register.Template(pki.Identity{Write: []string{prefix}})
		terms.Names = []string{name}
		return []*pb.Certified{{Terms: terms, Keys: [][]byte{make([]byte, 16)}, Token: token, Joins: true}}
	}
	for what, unseen := range map[string]*pb.AccessChange{
		"nothing":       {Certified: joins("b", "other", "fleet/{name}/")},
		"its use":       {Certified: joins("b", "token", "fleet/{name}/")},
		"its name":      {Connected: []string{"X1"}},
		"its prefix":    {Certified: joins("1", "other", "fleet/x{name}/")},
		"its token":     {RevokedTokens: []string{"token"}},
		"its admin":     {Revocations: []*pb.AccessChange_Revocation{{Names: []string{"alice"}, Number: 1}}},
		"a lost change": nil,
	} {
		state := &pb.ControlState{Map: &pb.ClusterMap{Access: &pb.AccessState{Number: 8}}}
		call := &pb.ControlCall{Issuer: &pb.IssuerChange{Seen: 7, Certified: joins("x1", "token", "fleet/{name}/"), UsesLeft: []uint64{1}}}
		screened := must.Get(control.Screen(state, call, func(uint64) ([]byte, error) { return unseen.MarshalVT() }))
		must.Equal(t, fmt.Sprint(what, len(screened.Issuer.Certified) == 1), fmt.Sprint(what, what == "nothing"))
	}
}

// A restore takes a new CA's list for proof that no token has replaced a name since.
func TestAReplacementIsLeftOutOnceANewCAHasEndedItsToken(t *testing.T) {
	list := register.ListClients(must.Get(pki.NewIssuer(time.Now())), nil)[0]
	terms := register.Template(pki.Identity{Write: []string{"fleet/{name}/"}})
	terms.Names = []string{"x"}
	replaces := []*pb.Certified{{Terms: terms, Keys: [][]byte{make([]byte, 16)}, Token: "token", Joins: true, ReplacesUntilMs: 1}}
	for level, kept := range map[uint32]int{pb.Level4: 1, pb.Level5: 0} {
		state := &pb.ControlState{Map: &pb.ClusterMap{Access: &pb.AccessState{Number: 8}, Values: pb.LevelValues(level)}}
		call := &pb.ControlCall{Issuer: &pb.IssuerChange{Seen: 7, Certified: replaces, UsesLeft: []uint64{1}}}
		screened := must.Get(control.Screen(state, call, func(uint64) ([]byte, error) { return list.MarshalVT() }))
		must.Equal(t, len(screened.Issuer.Certified), kept)
	}
}
