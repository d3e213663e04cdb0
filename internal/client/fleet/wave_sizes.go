package fleet

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

// Wave is how many of a rollout's objects have the change when the wave ends, with those of the waves before.
// One field is set.
type Wave struct {
	Percent float64 `json:"percent,omitzero"`
	Objects int     `json:"objects,omitzero"`
	// Selector chooses the objects that the wave adds by their labels. All waves then take the objects of such waves first, in their order.
	Selector string `json:"selector,omitzero"`
}

// Size returns the wave's number of objects. A share is rounded up, so that no wave is empty. It is 0 for a selector.
func (w Wave) Size(objects int) int {
	if w.Selector != "" {
		return 0
	}
	const roundingError = 1e-9
	return min(max(w.Objects, int(math.Ceil(w.Percent*float64(objects)/100-roundingError)), 1), objects)
}

// isLike reports whether two waves are equal, but for the text of their selectors, which a selection compares.
func (w Wave) isLike(other Wave) bool {
	return w.Percent == other.Percent && w.Objects == other.Objects
}

// String writes the wave as ParseWaves reads it.
func (w Wave) String() string {
	if w.Selector != "" {
		return w.Selector
	}
	if w.Objects > 0 {
		return strconv.Itoa(w.Objects)
	}
	return strconv.FormatFloat(w.Percent, 'f', -1, 64) + "%"
}

// FormatWaves writes waves as ParseWaves reads them.
func FormatWaves(waves []Wave) string {
	items, separator := make([]string, len(waves)), ","
	for i, w := range waves {
		if items[i] = w.String(); w.Selector != "" {
			separator = ";"
		}
	}
	return strings.Join(items, separator)
}

// ParseWaves reads a list such as "5,10%,100%". A selector has commas of its own, so a list with one is written "site=ber,ring=1;10%;100%".
func ParseWaves(text string) ([]Wave, error) {
	separator := ","
	if strings.Contains(text, ";") {
		separator = ";"
	}
	var waves []Wave
	for item := range strings.SplitSeq(text, separator) {
		var w Wave
		var err error
		if number, isShare := strings.CutSuffix(strings.TrimSpace(item), "%"); isShare {
			w.Percent, err = strconv.ParseFloat(number, 64)
		} else if w.Objects, err = strconv.Atoi(number); err != nil && separator == ";" && number != "" {
			w, err = Wave{Selector: number}, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither a share, such as 10%%, nor a number of objects. With selectors, put semicolons between all waves, as in 'ring=1;10%%;100%%'", item)
		}
		waves = append(waves, w)
	}
	return waves, checkWaves(waves, 0)
}

func checkWaves(waves []Wave, maxFailed int) error {
	var most Wave
	selectors := 0
	for i, w := range waves {
		if w.Selector != "" && w.Percent == 0 && w.Objects == 0 && most.Percent < 100 {
			if _, err := label.Parse(w.Selector); err != nil {
				return fmt.Errorf("wave %d: %w", i+1, err)
			}
			selectors++
			continue
		}
		if w.Selector != "" || !(w.Objects == 0 && w.Percent > most.Percent && w.Percent <= 100 || w.Percent == 0 && w.Objects > most.Objects && most.Percent < 100) {
			return errors.New("each wave includes those before it, so they must rise, from above 0 up to 100%")
		}
		most = Wave{Percent: max(most.Percent, w.Percent), Objects: max(most.Objects, w.Objects)}
	}
	switch {
	case selectors > maxRings:
		return fmt.Errorf("at most %d waves can be selectors", maxRings)
	case len(waves) > 0 && most.Percent != 100:
		return errors.New("the last wave must be 100%")
	case maxFailed < 0 || maxFailed > 0 && len(waves) == 0:
		return errors.New("a limit on failures needs waves, and can't be negative")
	}
	return nil
}

func checkWatch(waves []Wave, watch time.Duration) error {
	if watch < 0 || watch > 0 && len(waves) == 0 {
		return errors.New("a time to watch each wave needs waves, and can't be negative")
	}
	return nil
}
