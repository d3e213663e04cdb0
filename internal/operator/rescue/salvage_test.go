package rescue

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASalvageNamesALeftOutEntryWhoseHolderHasSinceVoted(t *testing.T) {
	part := &pb.Part{Log: &pb.Offer{LastIndex: 1, LastTerm: 1}}
	ends := []*pb.Promise{{Term: 2, LastIndex: 2, LastTerm: 2}, {Term: 3, LastIndex: 2, LastTerm: 2}, {Term: 2, LastIndex: 1, LastTerm: 1}}
	must.Equal(t, reached(part, nil, ends), 2)
}
