package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	checked := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
				return
			}
			checked++
			for _, text := range []string{"0x10", "0b1", "0o7", "1_0", ""} {
				if flag.Value.Set(text) == nil {
					t.Errorf("%s --%s takes %q", cmd.CommandPath(), flag.Name, text)
				}
			}
			for text, want := range map[string]string{"010": "10", "009": "9", "00": "0"} {
				if err := flag.Value.Set(text); err != nil || !strings.HasSuffix(strings.TrimSuffix(flag.Value.String(), "]"), want) {
					t.Errorf("%s --%s reads %s as %s (%v)", cmd.CommandPath(), flag.Name, text, flag.Value, err)
				}
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	if visit(rootCommand()); checked == 0 {
		t.Fatal("there are no integer flags")
	}
}
