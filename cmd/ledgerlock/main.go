// Command ledgerlock runs a Ledgerlock cluster, and commits to it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/cli/clustercmd"
	"github.com/ledgerlock/ledgerlock/internal/cli/fleetcmd"
	"github.com/ledgerlock/ledgerlock/internal/cli/identitycmd"
	"github.com/ledgerlock/ledgerlock/internal/cli/objectcmd"
	"github.com/ledgerlock/ledgerlock/internal/cli/recoverycmd"
	"github.com/ledgerlock/ledgerlock/internal/server/daemon"
	"github.com/ledgerlock/ledgerlock/internal/server/monitor"
	"github.com/ledgerlock/ledgerlock/internal/shared/logqueue"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		daemon.RestartWithTimerSlack()
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal kills the process.
	code := cli.Run(ctx, rootCommand())
	logqueue.Flush()
	os.Exit(int(code))
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "ledgerlock",
		Short: "A commit authority that proves whether a change happened",
		Long: `Ledgerlock is a commit authority that proves whether a change happened.

Exit codes: 0 committed or done, 1 error, 2 usage, 3 closed, 4 unknown, 5 reused, 6 rollout stopped.`,
		Version:       monitor.Release(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Running a cluster:", clustercmd.DemoCommand(), clustercmd.InitCommand(), clustercmd.ServeCommand(), clustercmd.UpCommand(), clustercmd.ResumeCommand())
	group("Administration:", clustercmd.StatusCommand(), clustercmd.PageCommand(), identitycmd.KeysCommand(), identitycmd.RecordCommand(), clustercmd.FinishUpgradeCommand())
	group("Storage and disasters:", clustercmd.RetentionCommand(), clustercmd.QuotaCommand(), recoverycmd.BackupCommand(), recoverycmd.AcceptLossCommand(), recoverycmd.RestoreCommand(), recoverycmd.AcknowledgeCommand())
	group("Identity:", identitycmd.TokenCommand(), identitycmd.JoinCommand(), identitycmd.IssuerCommand(), identitycmd.EnrollCommand(), identitycmd.RequestCommand(), identitycmd.RenewCommand(), identitycmd.RevokeCommand(), identitycmd.ClientsCommand(), identitycmd.LabelCommand(), identitycmd.RevocationsCommand())
	group("Growing and shrinking:", clustercmd.NodeCommand(), clustercmd.ShardCommand(), clustercmd.AnchorCommand(), clustercmd.ZoneCommand(), clustercmd.MoveCommand())
	group("Objects:", objectcmd.IDCommand(), objectcmd.CommitCommand(), objectcmd.DeleteCommand(), objectcmd.LookupCommand(), objectcmd.ResolveCommand(), objectcmd.ReconcileCommand(), objectcmd.GetCommand(), objectcmd.LogCommand(), objectcmd.VerifyCommand())
	group("Following objects:", objectcmd.ListCommand(), objectcmd.WatchCommand(), fleetcmd.AgentCommand(), fleetcmd.LocalCommand())
	group("Many objects:", fleetcmd.RolloutCommand(), fleetcmd.RolloutsCommand(), fleetcmd.ApproveCommand(), fleetcmd.FleetCommand(), fleetcmd.AuditCommand())
	group("For programs in other languages:", fleetcmd.GatewayCommand())
	root.AddCommand(clustercmd.BenchCommand(), versionCommand())
	cli.UseDecimalFlags(root)
	return root
}
