package control

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLateCallBringsNoRootKeyBack(t *testing.T) {
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer s.Close()
	apply := func(call *pb.ControlCall) *pb.Keyring { return must.Get(Apply(s, call, 0)).Keyring }
	all := seal.RootKeys{{1}, {2}, {3}}
	first := apply(Rotation(nil, all, false))
	rotation, toSecond := Rotation(first, all, false), must.Get(RootChange(first, all, all[1].ID()))
	third := apply(must.Get(RootChange(apply(toSecond), all, all[2].ID())))
	must.Equal(t, Root(third), all[2].ID())
	for _, late := range []*pb.ControlCall{rotation, toSecond, Rotation(third, all[:2], false)} {
		must.Equal(t, apply(late).EqualVT(third), true)
	}

	back := must.Get(RootChange(third, all, all[0].ID()))
	rotated := apply(Rotation(third, all, false))
	must.Equal(t, seal.RootOf(rotated.NextKey), all[2].ID())
	must.Equal(t, apply(back).EqualVT(rotated), true) // its keys are those of another generation
}

func TestARestoredClusterReusesNoGeneration(t *testing.T) {
	for least, want := range map[uint64]uint64{0: 1, 1: 1, 1000: 1000} {
		state := new(pb.ControlState)
		must.Get(Advance(state, rotationTo(least, nil, seal.RootKeys{{1}}), 0))
		must.Equal(t, state.Keyring.Active, want)
		must.Get(seal.RootKeys{{1}}.Unwrap(0, state.Keyring.Secret))
	}
}
