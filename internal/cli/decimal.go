package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag that is read in base 10. Package pflag would take 010 for 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	parts := regexp.MustCompile(`^([-+]?)0*([0-9]+)$`).FindStringSubmatch(text)
	if parts == nil {
		return errors.New("it is not a whole decimal number")
	}
	return v.Value.Set(parts[1] + parts[2])
}

// UseDecimalFlags makes a decimalValue of every integer flag of a command, and of the commands under it. It also lets each duration be in days.
func UseDecimalFlags(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int8", "int16", "int32", "int64", "uint", "uint8", "uint16", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		case "duration":
			acceptDays(flag)
		}
	})
	for _, child := range cmd.Commands() {
		UseDecimalFlags(child)
	}
}
