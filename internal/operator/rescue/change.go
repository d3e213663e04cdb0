package rescue

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// sameLayout reports whether two maps differ in no more than their enrolments, revocations, capacities and notes of places.
// No plan depends on those, and a script may change them faster than a plan can be made.
func sameLayout(a, b *pb.ClusterMap) bool {
	layout := func(m *pb.ClusterMap) *pb.ClusterMap {
		m = m.CloneVT()
		m.Version, m.Access, m.Values = 0, nil, slices.DeleteFunc(slices.DeleteFunc(m.Values, register.Owns), pb.NamesPlace)
		m.Values = slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return v.Name == pb.CapacityName })
		return m
	}
	return a.Version == b.Version || layout(a).EqualVT(layout(b))
}

// changeLayout makes a change that was planned for one map, on any later one with the same layout. It answers as ChangeMap does.
func (a *Admin) changeLayout(ctx context.Context, planned *pb.ClusterMap, change *pb.MapChange) (*pb.ClusterMap, error) {
	for {
		m, err := manage.ChangeMap(ctx, a.pool, change)
		if err == nil || m.GetVersion() <= change.GetIfVersion() || !sameLayout(planned, m) {
			return m, err
		}
		change = control.Rebased(change, m.Version)
	}
}
