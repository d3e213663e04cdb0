package deploy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// checkGivenUp refuses a source with entries that a loss or another restore may have given up, by the admin's files and some old anchors.
func (r *Restore) checkGivenUp(old *rescue.OldMachines) error {
	if r.rehearsal {
		return nil
	}
	known, err := r.record.Read()
	if err != nil {
		return err
	}
	log, err := r.registrar.Log()
	if err != nil {
		return err
	}
	own, decided := r.Backup.Map.RestoreTag(), rescue.UpToLastVerdicts(r.Backup, r.Censuses)
	acts, unknown := rescue.WithAnchoredLosses(r.Backup.Map, r.Access.Acts, old.Records(machinesOf(own, known, old)))
	refusal := cmp.Or(unknown, rescue.CheckGivenUp(decided, acts), known.CheckGivenUp(decided))
	for _, later := range known.After(own) {
		if later.Kept == nil {
			continue
		}
		isOwn := machinesOf(later.Restore, known, old)
		if acts, err = rescue.ActsOfRestored(log, isOwn); err != nil {
			return err
		}
		acts, unknown = rescue.WithAnchoredLosses(&pb.ClusterMap{Shards: later.Kept}, acts, old.Records(isOwn))
		refusal = cmp.Or(refusal, unknown, rescue.CheckGivenUpSince(decided, later.Kept, acts))
	}
	if refusal != nil {
		return fmt.Errorf("%w. Use a source from after that, or one that ends no later, as an archive may with --up-to", refusal)
	}
	return nil
}

// machinesOf returns a test for the names in the cluster with a restore's tag. Those of the first cluster have no restore's tag.
func machinesOf(tag string, known *lineage.Lineage, old *rescue.OldMachines) func(name string) bool {
	if tag != "" {
		return func(name string) bool { return strings.HasSuffix(name, "-"+tag) }
	}
	var tags []string
	for _, c := range known.Clusters {
		tags = append(tags, c.Restore)
	}
	for _, a := range old.Anchors {
		tags = append(tags, a.Report.Retirement.GetSuccessors()...)
	}
	return func(name string) bool {
		return !slices.ContainsFunc(tags, func(other string) bool { return other != "" && strings.HasSuffix(name, "-"+other) })
	}
}
