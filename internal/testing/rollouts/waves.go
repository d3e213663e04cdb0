package rollouts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
)

// Fate is what becomes of an appliance in a rollout.
type Fate string

// The fates. The late ones come soon after the appliance has reported the change as applied.
const (
	Applies          Fate = "applies"
	Confirms         Fate = "confirms for a while, and applies"
	IsCutOffOnTrial  Fate = "is cut off while it confirms"
	IsStillOnTrial   Fate = "first ends the trial of the version before, and then confirms"
	WaitsForWindow   Fate = "waits for its window, and applies"
	FailsInWindow    Fate = "waits for its window, and fails"
	IsCutOffInWindow Fate = "waits for its window, and is cut off"
	IsOff            Fate = "is off"
	IsHeld           Fate = "is held"
	Fails            Fate = "fails"
	RollsBack        Fate = "rolls back"
	IsCutOff         Fate = "is cut off"
	RollsBackLate    Fate = "rolls back late"
	IsCutOffLate     Fate = "is cut off late"
)

func (f Fate) succeeds() bool {
	return f == Applies || f == Confirms || f == IsStillOnTrial || f == WaitsForWindow
}

// reports are what a rollout may say of an appliance that it has reached. A run that stops during a watch sees no late silence.
var reports = map[Fate][]ledgerlock.RolloutState{
	Applies: {ledgerlock.RolloutApplied}, IsOff: {ledgerlock.RolloutOff}, IsHeld: {ledgerlock.RolloutHeld},
	Confirms: {ledgerlock.RolloutApplied}, IsStillOnTrial: {ledgerlock.RolloutApplied}, IsCutOffOnTrial: {ledgerlock.RolloutSilent},
	Fails: {ledgerlock.RolloutFailed}, RollsBack: {ledgerlock.RolloutFailed}, RollsBackLate: {ledgerlock.RolloutFailed},
	IsCutOff: {ledgerlock.RolloutSilent}, IsCutOffLate: {ledgerlock.RolloutSilent, ledgerlock.RolloutApplied},
}

// Trial is a rollout in waves to appliances whose fates are known beforehand.
type Trial struct {
	Fates     []Fate // These are in the order of the objects.
	Waves     []ledgerlock.RolloutWave
	MaxFailed int
	// MaxSilent is negative if the silent count as failed.
	MaxSilent int
	// Watched means that each wave is watched for longer than a late fate takes.
	Watched bool
	// Rings, if set, has each object's value of the label ring. The waves select 0 and 1.
	Rings []int
}

// NewTrial draws one at random.
func NewTrial(random *rand.Rand) Trial {
	first := 1 + random.IntN(3)
	trial := Trial{
		Waves:     []ledgerlock.RolloutWave{{Objects: first}, {Objects: first + 2 + random.IntN(2)}, {Percent: 100}},
		MaxFailed: random.IntN(4), Watched: random.IntN(2) == 0,
	}
	mishaps := []Fate{IsOff, IsOff, IsOff, IsHeld, Fails, RollsBack, IsCutOff, IsCutOff, Confirms, IsCutOffOnTrial}
	if trial.Watched {
		mishaps = append(mishaps, RollsBackLate, IsCutOffLate, IsCutOffLate)
	}
	for range 9 {
		fate := Applies
		if random.IntN(2) == 0 {
			fate = mishaps[random.IntN(len(mishaps))]
		}
		trial.Fates = append(trial.Fates, fate)
	}
	trial.MaxSilent = random.IntN(7) - 3
	return trial
}

// SetTerms gives a rollout the trial's waves and limits.
func (trial Trial) SetTerms(spec *ledgerlock.Rollout) {
	spec.Waves, spec.MaxFailed = trial.Waves, trial.MaxFailed
	if trial.MaxSilent >= 0 {
		spec.MaxSilent = &trial.MaxSilent
	}
}

// InRings returns the trial with appliances in rings at random, and with selectors among its waves.
func (trial Trial) InRings(random *rand.Rand) Trial {
	trial.Rings = []int{0, 1, 2}
	for len(trial.Rings) < len(trial.Fates) {
		trial.Rings = append(trial.Rings, min(random.IntN(4), 2))
	}
	random.Shuffle(len(trial.Rings), func(i, j int) { trial.Rings[i], trial.Rings[j] = trial.Rings[j], trial.Rings[i] })
	trial.Waves = []ledgerlock.RolloutWave{{Selector: "ring=0"}, {Selector: "ring in (0, 1)"}, {Percent: 100}}
	if at := random.IntN(4); at < 3 {
		trial.Waves = slices.Insert(trial.Waves, at, ledgerlock.RolloutWave{Objects: 1 + random.IntN(7)})
	}
	return trial
}

// order returns the objects in the order in which they are to commit, and the places at which a wave ends.
func (trial Trial) order() (objects, ends []int) {
	for i := range trial.Fates {
		objects = append(objects, i)
	}
	if trial.Rings != nil {
		slices.SortStableFunc(objects, func(a, b int) int { return trial.Rings[a] - trial.Rings[b] })
	}
	inRings := 0
	for _, wave := range trial.Waves {
		if wave.Selector != "" {
			ring := trial.Rings[objects[inRings]]
			inRings = slices.IndexFunc(objects, func(i int) bool { return trial.Rings[i] > ring })
		}
		ends = append(ends, max(inRings, wave.Size(len(objects))))
	}
	slices.Sort(ends)
	return objects, slices.Compact(ends)
}

// end returns the bounds, in that order, of the first wave that must not pass, or else of the last wave.
func (trial Trial) end() (from, to int, stops bool) {
	objects, ends := trial.order()
	var fates []Fate
	for _, i := range objects {
		fates = append(fates, trial.Fates[i])
	}
	failed, silent := 0, 0
	for _, end := range ends {
		from, to = to, end
		for _, fate := range fates[from:to] {
			switch {
			case fate.succeeds() || fate == IsOff || fate == IsHeld:
			case reports[fate][0] == ledgerlock.RolloutSilent && trial.MaxSilent >= 0:
				silent++
			default:
				failed++
			}
		}
		if failed > trial.MaxFailed || silent > max(trial.MaxSilent, 0) || !slices.ContainsFunc(fates[from:to], Fate.succeeds) {
			return from, to, true
		}
	}
	return from, to, false
}

// Judge checks the states of the objects after a last run, which has stopped or not. Any runs before it may have been killed,
// or have overlapped. The rollout may stop early only for an appliance of which the nodes could not say that it was off.
func (trial Trial) Judge(t *testing.T, objects []ledgerlock.RolloutStatus, stopped, nodesForgot bool) {
	t.Helper()
	committed, doubted := 0, false
	for i, o := range objects {
		if o.State != ledgerlock.RolloutCommitted {
			continue
		}
		committed++
		switch fate := trial.Fates[i]; {
		case fate == IsOff && nodesForgot && o.Silence == "maybe_off":
			doubted = true
		case !slices.Contains(reports[fate], o.Report) || o.RolledBack != (fate == RollsBack || fate == RollsBackLate):
			t.Errorf("in %+v, the appliance that %s is shown as %+v", trial, fate, o)
		}
	}
	from, to, stops := trial.end()
	order, _ := trial.order()
	if slices.ContainsFunc(order[to:], func(i int) bool { return objects[i].State == ledgerlock.RolloutCommitted }) {
		t.Errorf("%+v has committed outside the waves that end at %d: %+v", trial, to, objects)
	}
	if committed > to || stops && !stopped {
		t.Errorf("%+v has passed the wave that ends at %d: %d have committed", trial, to, committed)
	} else if !doubted && (committed <= from || stopped != stops) {
		t.Errorf("%+v has stopped for no reason, after %d objects", trial, committed)
	}
}
