package register

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAListOfFormerClientsCountsOnlyForTheCAThatSignedIt(t *testing.T) {
	owner, thief := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now()))
	var keys []pki.ClientKey
	for i := range 10_000 {
		keys = append(keys, pki.ClientKey{byte(i), byte(i >> 8)})
	}
	table, stolen := NewTable(), pki.ClientKey{15: 1}
	judge := func(key pki.ClientKey) (answer [2]bool) {
		answer[0], answer[1] = table.FormerClient(owner.CA.Key(), key)
		return answer
	}
	forged := ListClients(thief, []pki.ClientKey{stolen})[0]
	table.Apply(forged.CloneVT())
	forged.FormerClients.Ca = owner.CA.Key()
	table.Apply(forged)
	for _, change := range ListClients(owner, keys) {
		must.Equal(t, judge(stolen), [2]bool{false, false})
		table.Apply(change)
	}
	must.Equal(t, judge(stolen), [2]bool{false, true})
	for _, key := range keys {
		must.Equal(t, judge(key), [2]bool{true, true})
	}
}
