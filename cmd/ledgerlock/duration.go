package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// lifetime is a flag's duration, which may be in days.
type lifetime time.Duration

const day, maxDays = 24 * time.Hour, 36500

func addLifetimeFlag(cmd *cobra.Command) *lifetime {
	l := lifetime(pki.Lifetime)
	cmd.Flags().Var(&l, "valid-for", "how long the certificate lasts, such as 90d or 12h")
	return &l
}

func (l *lifetime) Set(text string) error {
	d, err := topology.ParseDuration(text)
	if err != nil || d < time.Second || d > maxDays*day {
		return errors.New("it must be from 1s to 36500d, with its unit")
	}
	*l = lifetime(d)
	return nil
}

func (l *lifetime) String() string { return fmt.Sprintf("%dd", time.Duration(*l)/day) }

func (l *lifetime) Type() string { return "duration" }

func (l *lifetime) end() time.Time {
	return time.Now().Add(time.Duration(*l)).UTC().Truncate(time.Second)
}

// period is a lifetime, or 0 for ever.
type period struct{ lifetime }

func (p *period) Duration() time.Duration { return time.Duration(p.lifetime) }

func (p *period) String() string {
	if p.lifetime == 0 {
		return "0" // The help leaves out a default of 0.
	}
	return p.lifetime.String()
}

func (p *period) Set(text string) error {
	if p.lifetime = 0; text == "0" {
		return nil
	}
	return p.lifetime.Set(text)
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

func acceptDays(flag *pflag.Flag) {
	switch flag.Value.(type) {
	case *lifetime, *period:
	default:
		if flag.Value = (durationValue{flag.Value}); flag.DefValue == "0s" {
			flag.DefValue = "0" // The help leaves out a default of 0.
		}
	}
}
