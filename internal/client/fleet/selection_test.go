package fleet

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Every run of three rings has added some objects of each to the open wave, where all have applied the change, or has passed them before.
func TestNoWaveSpansTwoRingsAndNoRingIsSkipped(t *testing.T) {
	for i := range 27 * 8 * 3 {
		g, s := gate{sizes: []int{-1, -1, 100}, open: 2, planned: ringSet(i / 27 % 8), ring: uint8(i / 27 / 8)}, standing{}
		waveOfRing := []int{i % 3, i / 3 % 3, i / 9 % 3} // It is 0 if the ring has no commit.
		for wave := 1; wave <= 2; wave++ {
			for ring, in := range waveOfRing {
				if in == wave {
					s.add(Status{vouches: true}, wave, uint8(ring), true)
				}
			}
		}
		skips, spans := false, false
		for ring, wave := range waveOfRing[:g.ring] {
			skips, spans = skips || wave == 0 && g.planned&(1<<ring) != 0, spans || wave == g.open
		}
		if d := g.decide(s); (d == stopEmpty) != skips || spans && d == fillWave || !skips && d != fillWave && d != passWave {
			t.Errorf("%+v has decided %d for %+v", g, d, s)
		}
	}
}

func TestWavesWithSelectorsNeedSemicolons(t *testing.T) {
	const text = "1;site=ber,ring in (1,2);10%;spare;100%"
	waves := must.Get(ParseWaves(text))
	must.Equal(t, len(waves) == 5 && waves[3].Selector == "spare", true)
	must.Equal(t, FormatWaves(waves), text)
	for text, want := range map[string]string{
		"site=ber,ring=1,100%": "semicolons", "ring=1;10%,100%": "semicolons", "ring=1;;100%": "neither", "ring=1;ring=2": "last wave must be 100%",
		"100%;ring=1": "must rise", "1;ring=;100%": "wave 2: term 1", strings.Repeat("a;", maxRings+1) + "100%": "at most 31",
	} {
		_, err := ParseWaves(text)
		must.Fail(t, err, want)
	}
}
