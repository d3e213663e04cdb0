package rescue

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAPlanFromTheManifestAloneNeedsTheSourcesRootKey(t *testing.T) {
	w := newWorld().then("")
	w.logAccess(&pb.AccessChange{RootKey: "later"})
	e := w.evidence(0, allEvidence)
	e.Censuses, e.RootKeys = UnreadCensuses(e.Source), []string{"later"}
	if _, err := Decide(e); err == nil || !strings.Contains(err.Error(), "lacks the root key key") {
		t.Fatalf("without the source's key: %v", err)
	}
	e.RootKeys = []string{"key", "later"}
	must.Equal(t, len(must.Get(Decide(e)).SpareRootKeys), 0)
}
