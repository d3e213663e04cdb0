package fleet

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Wave is how many of a rollout's objects have the change when the wave ends, with those of the waves before.
// One field is set.
type Wave struct {
	Percent float64 `json:"percent,omitzero"`
	Objects int     `json:"objects,omitzero"`
}

// Size returns the wave's number of objects. A share is rounded up, so that no wave is empty.
func (w Wave) Size(objects int) int {
	const roundingError = 1e-9
	return min(max(w.Objects, int(math.Ceil(w.Percent*float64(objects)/100-roundingError)), 1), objects)
}

// String writes the wave as ParseWaves reads it.
func (w Wave) String() string {
	if w.Objects > 0 {
		return strconv.Itoa(w.Objects)
	}
	return strconv.FormatFloat(w.Percent, 'f', -1, 64) + "%"
}

// FormatWaves writes waves as ParseWaves reads them.
func FormatWaves(waves []Wave) string {
	items := make([]string, len(waves))
	for i, w := range waves {
		items[i] = w.String()
	}
	return strings.Join(items, ",")
}

// ParseWaves reads a list such as "5,10%,100%".
func ParseWaves(text string) ([]Wave, error) {
	var waves []Wave
	for item := range strings.SplitSeq(text, ",") {
		var w Wave
		var err error
		if number, isShare := strings.CutSuffix(strings.TrimSpace(item), "%"); isShare {
			w.Percent, err = strconv.ParseFloat(number, 64)
		} else {
			w.Objects, err = strconv.Atoi(number)
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither a share, such as 10%%, nor a number of objects", item)
		}
		waves = append(waves, w)
	}
	return waves, checkWaves(waves, 0)
}

func checkWaves(waves []Wave, maxFailed int) error {
	var most Wave
	for _, w := range waves {
		if !(w.Objects == 0 && w.Percent > most.Percent && w.Percent <= 100 || w.Percent == 0 && w.Objects > most.Objects && most.Percent < 100) {
			return errors.New("each wave includes those before it, so they must rise, from above 0 up to 100%")
		}
		most = Wave{max(most.Percent, w.Percent), max(most.Objects, w.Objects)}
	}
	switch {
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
