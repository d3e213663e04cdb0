package sim

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/admin"
)

// checkAdminLog requires that each confirmed revocation is listed once, under the officer's name, however often its call was sent.
// No split may be listed twice, and no change of the root key to the one in use.
func checkAdminLog(ctx context.Context, c *caller, revoked []string) error {
	listed, rootKey := map[string]int{}, ""
	for e, err := range c.library.Admin().Log(ctx, admin.LogQuery{}) {
		if err != nil {
			return err
		}
		what := fmt.Sprint(e.Author, " ", e.Action, " ", e.Subject, e.Details["new_shard"])
		if listed[what]++; e.Action == "split_shard" && listed[what] > 1 || e.Action == "rotated_root_key" && e.Subject == rootKey {
			return fmt.Errorf("the admin log repeats %q", what)
		} else if e.Action == "rotated_root_key" {
			rootKey = e.Subject
		}
	}
	for _, name := range revoked {
		if times := listed["officer revoked "+name]; times != 1 {
			return fmt.Errorf("the admin log lists the revocation of %.30s %d times", name, times)
		}
	}
	return nil
}
