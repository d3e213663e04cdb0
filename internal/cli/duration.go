package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Lifetime is a flag's duration, which may be in days.
type Lifetime time.Duration

const Day, maxDays = 24 * time.Hour, 36500

func AddLifetimeFlag(cmd *cobra.Command) *Lifetime {
	l := Lifetime(pki.Lifetime)
	cmd.Flags().Var(&l, "valid-for", "how long the certificate lasts, such as 90d or 12h")
	return &l
}

func (l *Lifetime) Set(text string) error {
	d, err := topology.ParseDuration(text)
	if err != nil || d < time.Second || d > maxDays*Day {
		return errors.New("it must be from 1s to 36500d, with its unit")
	}
	*l = Lifetime(d)
	return nil
}

func (l *Lifetime) String() string { return fmt.Sprintf("%dd", time.Duration(*l)/Day) }

func (l *Lifetime) Type() string { return "duration" }

func (l *Lifetime) End() time.Time {
	return time.Now().Add(time.Duration(*l)).UTC().Truncate(time.Second)
}

// Period is a lifetime, or 0 for ever.
type Period struct{ Lifetime }

func (p *Period) Duration() time.Duration { return time.Duration(p.Lifetime) }

func (p *Period) String() string {
	if p.Lifetime == 0 {
		return "0" // The help leaves out a default of 0.
	}
	return p.Lifetime.String()
}

func (p *Period) Set(text string) error {
	if p.Lifetime = 0; text == "0" {
		return nil
	}
	return p.Lifetime.Set(text)
}

// durationValue is one of pflag's durations, which also takes days.
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	d, err := topology.ParseDuration(text)
	if err != nil {
		return errors.New("it must be a time with its unit, such as 30s, 10m, 12h or 2d")
	}
	return v.Value.Set(d.String())
}

// takesDays marks a Lifetime, and every flag that embeds one. Those must get the text as it was typed.
func (*Lifetime) takesDays() {}

func acceptDays(flag *pflag.Flag) {
	if _, takes := flag.Value.(interface{ takesDays() }); takes {
		return
	}
	if flag.Value = (durationValue{flag.Value}); flag.DefValue == "0s" {
		flag.DefValue = "0" // The help leaves out a default of 0.
	}
}
