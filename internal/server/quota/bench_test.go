package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// BenchmarkAdmitCommit is the cost to a fleet, whose every commit has another client.
func BenchmarkAdmitCommit(b *testing.B) {
	names := make([]string, 20_000)
	for i := range names {
		names[i] = fmt.Sprint("appliance-", i)
	}
	var limits Limits
	m, cluster := new(Meter), new(pb.ClusterMap)
	for i := 0; b.Loop(); i++ {
		name := names[i%len(names)]
		w := Write{Client: name, Size: 1400, Quota: limits.Of(name, cluster, 1, 0), Now: time.Duration(i) * 30 * time.Microsecond}
		if err := m.AdmitCommit(w, noHeads{}); err != nil {
			b.Fatal(err)
		}
	}
}
