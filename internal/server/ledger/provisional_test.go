package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A shard that has missed rotations goes from generation 1 by way of 2 to 5. Its client has named 2 and 3.
func TestOneRotationClosesNoProvisionalRequestOnAShardThatSkipsGenerations(t *testing.T) {
	turnedBack := "not admitted: " + ErrRewrap.Error()
	for name, test := range map[string]struct {
		emergencies []bool
		want        string
	}{
		"before the rotation": {nil, turnedBack}, // The log might put it after one.
		"after one":           {[]bool{false}, turnedBack},
		"after two":           {[]bool{false, false}, "closed key_retired"},
		"after an emergency":  {[]bool{true}, "closed key_retired"},
	} {
		t.Run(name, func(t *testing.T) {
			opened(t, func(s *shard) {
				held := s.issued[1]
				s.issued[2] = *held.Rotated()
				request, later := s.commit(tx{id: 1, by: "1a", keys: 2}), s.keyring
				rotate := func(emergency bool) *pb.Request {
					later = control.Rotation(later, roots, emergency).Rotate.To
					if later.InTurnSince = 1; emergency {
						later.InTurnSince = later.Active
					}
					return install(later)
				}
				for range 3 {
					rotate(false)
				}
				must.Do(s.apply(rotate(false)))
				must.Equal(t, [2]uint64{uint64(s.Generation()), later.Active}, [2]uint64{2, 5})
				for i, emergency := range test.emergencies {
					if i == 0 && !emergency {
						must.Do(s.apply(install(later)))
					} else {
						must.Do(s.apply(rotate(emergency)))
					}
				}
				s.want(request, test.want)
			})
		})
	}
}

func TestACommitThatWouldResealIsNotClosedByARotationBehindItsAdmission(t *testing.T) {
	s := newShard(t)
	request := s.commit(tx{id: 1, by: "1a", replacing: "0-"})
	request.WouldReseal = true
	rotateOnSchedule := func() {
		s.keyring = control.Rotation(s.keyring, roots, false).Rotate.To
		s.keyring.InTurnSince = 1
		must.Do(s.apply(install(s.keyring)))
	}
	rotateOnSchedule()
	logged := must.Get(s.Admit(request, gate))
	rotateOnSchedule()
	must.Do(s.apply(logged))
	must.Equal(t, s.describe(nil), "readmit")
}
