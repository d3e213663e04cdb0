package accesslog

import (
	"encoding/binary"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheRevocationsOfAnOldMapHoldUntilItIsRaised(t *testing.T) {
	revocation := &pb.Value{Name: pb.RevokedPrefix + "stolen", Data: binary.AppendUvarint(nil, 100)}
	v := View{Table: register.NewTable(), Map: &pb.ClusterMap{Values: []*pb.Value{revocation}}}
	must.Equal(t, v.Ends(&pki.Identity{Role: pki.Client, Name: "stolen"}), true)
	must.Equal(t, v.Ends(&pki.Identity{Role: pki.Client, Name: "other"}), false)
}
