package quota

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// overdrawn returns a meter, and a call of a client that has spent its overdraft. It earns about one such call a second.
func overdrawn() (*Meter, Write) {
	m, w := new(Meter), Write{Client: "a", Size: 560, Quota: pb.Quota{Growth: 1}}
	for ; ; w.Now += 2 * slowPace {
		if m.AdmitSmall(w) != nil {
			return m, w
		}
	}
}

func TestCallersWithoutAnOverdraftAreServedInTurn(t *testing.T) {
	const callers = 8
	m, w := overdrawn()
	var began, due [callers]time.Duration
	var served [callers]uint64
	for i := range began {
		began[i] = w.Now
	}
	for end := w.Now + 10*time.Minute; w.Now < end; w.Now += time.Millisecond {
		for i := range callers {
			if w.Now < due[i] {
				continue
			}
			w.Call = served[i]*callers + uint64(i)
			if slowed, ok := errors.AsType[*SlowedError](m.AdmitSmall(w)); ok {
				due[i] = w.Now + slowed.Wait*time.Duration(callers+i)/callers // Some come back later than others.
			} else {
				served[i], began[i] = served[i]+1, w.Now
			}
			if waited := w.Now - began[i]; waited > 2*callers*time.Second {
				t.Fatalf("caller %d has waited for %v, and the callers have been served %v times", i, waited, served)
			}
		}
	}
	var all uint64
	for _, n := range served {
		all += n
	}
	must.Equal(t, all > 590 && all < 620, true)
}

func TestAbandonedCallsHoldNoPlaceForLong(t *testing.T) {
	m, w := overdrawn()
	for w.Call = 1; w.Call < 10*maxQueue; w.Call++ {
		must.Equal(t, m.AdmitSmall(w) != nil, true)
	}
	for _, a := range m.accounts {
		must.Equal(t, len(a.queue), maxQueue)
	}
	w.Now += keepPlace
	for range keepPlace/time.Second - 1 { // What was held for them is not lost.
		w.Call++
		must.Do(m.AdmitSmall(w))
	}
}
