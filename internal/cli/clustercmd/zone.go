package clustercmd

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func ZoneCommand() *cobra.Command {
	return cli.ParentCommand("zone", "Say which site machines are in, or where the leaders should be", zoneSetCommand(), zonePreferCommand())
}

func zoneSetCommand() *cobra.Command {
	return resizeCommand(&cobra.Command{
		Use:   "set ZONE NAME...",
		Short: "Record that nodes and anchors are in a zone",
		Long:  `Record that nodes and anchors are in a zone. Replicas then move by themselves, wherever a shard can span more zones.`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cli.Arguments("ZONE", "NAME")(cmd, args[:min(len(args), 2)])
		},
	}, func(r *resizing, args []string) error {
		zone, names, change := args[0], args[1:], new(pb.MapChange)
		m, err := r.resizer.Change(r.Ctx, nil)
		if err != nil {
			return err
		}
		err = topology.Of(m).CheckZone(zone)
		for _, name := range names {
			err = cmp.Or(err, topology.CheckRenamed(m, name))
			change.Zones = append(change.Zones, &pb.MapChange_Zone{Name: name, Zone: zone})
		}
		if err == nil {
			m, err = r.resizer.Change(r.Ctx, change)
		}
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return m.InLeaderZone(n.Id) }) {
			cli.Note(r.Cmd, "no node is left in the leader zone %s. To choose another, run: ledgerlock zone prefer ZONE", cli.Quote(m.Settings.LeaderZone))
		}
		return r.Print(r.Cmd, map[string]any{"zone": zone, "machines": names},
			fmt.Sprintf("The zone %s now has %s. status shows what the loss of each zone would leave.", cli.Quote(zone), strings.Join(names, ", ")))
	})
}

func zonePreferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prefer {ZONE | --none}",
		Short: "Keep the leaders in a zone",
		Long: `Keep the leaders in a zone, whose clients then save a round trip between sites. They move there within seconds.
A shard is led from elsewhere while it has no healthy replica in that zone.`,
	}
	none := cmd.Flags().Bool("none", false, "spread the leaders over all zones")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *none {
			return cli.Arguments()(cmd, args)
		}
		return cli.Arguments("ZONE")(cmd, args)
	}
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		zone, text := "", "The leaders now spread over all zones."
		if !*none {
			if zone, text = args[0], "The leaders now move to the zone "+cli.Quote(args[0])+"."; zone == "" {
				return cli.UsageErrorf("ZONE is empty")
			}
		}
		_, err := r.resizer.Change(r.Ctx, nil)
		if err == nil {
			_, err = r.resizer.Change(r.Ctx, &pb.MapChange{LeaderZone: &zone})
		}
		if err != nil {
			return err
		}
		return r.Print(r.Cmd, map[string]any{"leader_zone": zone}, text)
	})
}
