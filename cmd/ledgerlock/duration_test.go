package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryDurationFlagTakesDays(t *testing.T) {
	checked := 0
	for left := []*cobra.Command{rootCommand()}; len(left) > 0; left = append(left[1:], left[0].Commands()...) {
		left[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "duration" {
				return
			}
			checked++
			if err := flag.Value.Set("2d"); err != nil || flag.Value.String() != "2d" && flag.Value.String() != "48h0m0s" {
				t.Errorf("%s --%s reads 2d as %s (%v)", left[0].CommandPath(), flag.Name, flag.Value, err)
			}
		})
	}
	if checked == 0 {
		t.Fatal("there are no duration flags")
	}
}
