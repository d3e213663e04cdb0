package recoverycmd

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// folders lists those of some machines, as text and for JSON.
func (f *restoreFlags) folders(machines []topology.Machine) (_ string, list []map[string]string) {
	var table cli.Table
	for _, m := range machines {
		path := filepath.Join(f.layout.Dir, m.Name)
		table.Row(cli.Quote(path), m.Address)
		list = append(list, map[string]string{"name": m.Name, "address": m.Address, "folder": path})
	}
	return table.String(), list
}

// askForNodes says what the command is about to wait for.
func (f *restoreFlags) askForNodes(cmd *cobra.Command, t *topology.Topology) {
	table, _ := f.folders(t.Nodes)
	cli.Note(cmd, "the nodes' folders are ready. Leave this command running, copy each to its host, and start it there with: ledgerlock serve FOLDER")
	fmt.Fprint(cmd.ErrOrStderr(), table)
}

// report says what is left to do once the folders are whole.
func (f *restoreFlags) report(cmd *cobra.Command, t *topology.Topology) error {
	if !f.fetch {
		return f.layout.Report(cmd, f.ClientFlags, t)
	}
	table, anchors := f.folders(t.Anchors)
	_, nodes := f.folders(t.Nodes)
	next := "The nodes have their shards, and wait for these anchors. Copy each folder to its host, and start it there with: ledgerlock serve FOLDER"
	if !t.Development {
		next += "\nOnce they all run, start the cluster with: " + cli.CommandLine("resume", nil, []string{"--profile", f.layout.AdminProfile()})
	}
	return f.Print(cmd, map[string]any{"profile": f.layout.AdminProfile(), "machines": append(nodes, anchors...)},
		fmt.Sprintf("%s\n%s\nThe admin's profile is %s. The CA's key is beside it, in ca.key.", table, next, cli.Quote(f.layout.AdminProfile())))
}

// describeFetchedGaps says what the nodes have found the source to lack, which its manifest does not show.
func describeFetchedGaps(r *deploy.Restore) string {
	if r.Fetched == nil {
		return ""
	}
	var damaged, missing int64
	for _, shard := range r.Fetched.Shards {
		damaged, missing = damaged+shard.DamagedVersions, missing+shard.MissingRuns
	}
	if damaged+missing == 0 {
		return ""
	}
	return fmt.Sprintf("DAMAGED: the old cluster had lost the contents of %s, and the receipts of %s of versions. `ledgerlock backup verify` names them",
		cli.Plural(int(damaged), "version"), cli.Plural(int(missing), "run"))
}
