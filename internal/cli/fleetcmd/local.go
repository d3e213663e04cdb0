package fleetcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/agent"
)

func LocalCommand() *cobra.Command {
	return cli.ParentCommand("local", "Hold or release an agent's file, or retry a rejected version, on the appliance",
		localFileCommand("hold", "Make the agent leave its file alone",
			`Make the agent leave PATH alone, so that you can edit it. The agent writes nothing and starts no command, and reports "held".
That lasts through restarts, until "local release".`,
			func(path string) (string, error) { return "is held", agent.Hold(path) }),
		localFileCommand("release", "Give a held file back to the agent",
			"Give PATH back to the agent, which replaces your edits by the version that it should hold, and runs the hook.",
			func(path string) (string, error) {
				if held, err := agent.Release(path); !held {
					return "was not held", err
				} else if err != nil {
					return "", err
				}
				return "is released", nil
			}),
		localFileCommand("retry", "Make the agent try a rejected version again",
			`Make the agent of PATH try the version that it has rejected again, within a second, or at its next start.
To do that from afar, commit the same contents again.`,
			func(path string) (string, error) { return "will get a rejected head again", agent.Retry(path) }),
	)
}

// localFileCommand makes a command that needs neither a profile nor the cluster.
func localFileCommand(name, short, long string, do func(path string) (result string, _ error)) *cobra.Command {
	cmd := &cobra.Command{Use: name + " PATH", Short: short, Long: long, Example: "  ledgerlock local " + name + " /etc/app.toml", Args: cli.Arguments("PATH")}
	output := cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		result, err := do(args[0])
		if err != nil {
			return err
		}
		seen, text := agent.IsKept(args[0]), fmt.Sprint(cli.Quote(args[0]), " ", result)
		if !seen {
			text += ", but no running agent is known to keep that file: check the path"
		}
		return output.Print(cmd, map[string]any{"file": args[0], "result": result, "agent_seen": seen}, text)
	}
	return cmd
}
