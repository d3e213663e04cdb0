package cli

import (
	"testing"

	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type typedPeriod struct {
	Period
	typed string
}

func (p *typedPeriod) Set(text string) error {
	p.typed = text
	return p.Period.Set(text)
}

// The retention command tells 6m, which may have been meant as months, from 6m0s.
func TestAFlagThatEmbedsAPeriodGetsTheTextAsTyped(t *testing.T) {
	period := new(typedPeriod)
	flag := &pflag.Flag{Value: period}
	acceptDays(flag)
	for _, text := range []string{"6m", "0", "2d"} {
		must.Do(flag.Value.Set(text))
		must.Equal(t, period.typed, text)
	}
}
