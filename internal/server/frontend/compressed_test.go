package frontend

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestACompressedCommitIsChargedAndShedAsWhatItUnpacksTo(t *testing.T) {
	r := &received{Call: call.Call{Size: 500, Request: &pb.Request{Call: &pb.Request_Commit{Commit: &pb.Transaction{PlainSize: 1 << 20}}}}}
	must.Equal(t, (&payer{account: new(account)}).chargeOf(r) > 1<<20, true)
	must.Equal(t, r.Fits(60, 100), false)
}
