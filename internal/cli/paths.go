package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// resolvePaths makes a ".." mean what it does to the shell's other commands, in the paths of files that those read or write too.
// Machines' folders and state directories are left as they are, since the data that they lead to must not seem to vanish.
func resolvePaths(cmd *cobra.Command, args []string) error {
	if cmd.Name() == "id" { // Its --from is text.
		return nil
	}
	if out := cmd.Flag("out"); out != nil && out.Value.String() == "-" {
		return UsageErrorf("--out takes a path, and can't write to standard output")
	}
	for _, name := range []string{"from", "archive", "out", "export", "token-file", "cert-file"} {
		if flag := cmd.Flag(name); flag != nil && flag.Changed && !place.IsBucket(flag.Value.String()) {
			path, err := host.Resolve(flag.Value.String())
			if err != nil {
				return err
			}
			if err := flag.Value.Set(path); err != nil {
				return err
			}
		}
	}
	if cmd.HasParent() && cmd.Parent().Name() == "backup" {
		for i, name := range strings.Fields(cmd.Use)[1:] {
			if name == "FOLDER" || name == "OBJECT" || place.IsBucket(args[i]) {
				continue
			}
			var err error
			if args[i], err = host.Resolve(args[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
