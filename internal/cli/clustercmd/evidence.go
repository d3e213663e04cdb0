package clustercmd

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

func shardEvidenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evidence [SHARD]",
		Short: "Show the proof on which a shard has halted",
		Long: `Show the client's proof on which each halted shard, or the named one, has stopped, beside what the shard has.
It changes nothing. No command dismisses evidence: a halt ends once the newer disks are put back, or with accept-loss or a restore.`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		shard, err := strconv.ParseUint(cmp.Or(strings.Join(args, ""), "0"), 10, 32)
		if err != nil {
			return cli.UsageErrorf("%s is not a shard's number", cli.Quote(args[0]))
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			halts, err := c.Admin().Halts(c.Ctx)
			if err != nil {
				return err
			}
			if halts = slices.DeleteFunc(halts, func(h admin.Halt) bool { return len(args) > 0 && h.Shard != uint32(shard) }); len(args) > 0 && len(halts) == 0 {
				return cli.CodeNotFound.Errorf("no node that answers reports a halt of shard %d", shard)
			}
			var texts []string
			for _, halt := range halts {
				texts = append(texts, describeHalt(halt))
			}
			return f.Print(cmd, map[string]any{"halts": halts}, cmp.Or(strings.Join(texts, "\n\n"), "No node that answers reports a halted shard."))
		})
	}
	return cmd
}

func describeHalt(h admin.Halt) string {
	text, e := fmt.Sprintf("Shard %d: %s.", h.Shard, h.Alarm), h.Evidence
	if e == nil {
		return text + "\nNo node that answers has kept the proof itself."
	}
	var t cli.Table
	t.Row("", "EPOCH", "HEAD", fmt.Sprint("HASH OF VERSION ", e.Version))
	t.Row("the proof", e.Epoch, e.Version, e.Hash)
	t.Row("the shard", e.OwnEpoch, e.OwnHead, cmp.Or(e.OwnHash, "-"))
	text += fmt.Sprintf("\n\n%s\nThe proof is of entry %d of shard %d, made at %s and signed by %s. The shard halted at %s.\n",
		&t, e.Index, e.Shard, cli.Date(e.Time), cmp.Or(cli.Harmless(e.Signer), "a node that is not recorded"), cli.Date(e.HaltedAt))
	if e.Epoch > e.OwnEpoch {
		return text + "It is from a later epoch. Either a restore of this cluster has served, or this cluster was rolled back past an accepted loss."
	}
	return text + "It is from the shard's own epoch. So the shard was rolled back, or a copy of the cluster has served beside it."
}
