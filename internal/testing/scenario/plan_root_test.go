package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAWriterElsewhereCannotTakeARolloutsID(t *testing.T) {
	r := newRegions(t)
	_, _ = r.abort(r.writerOf("depot/"), "")
	var broken error
	if n := must.Get(r.admin.rollout(r.plan("new", "site/")).wait()); n.Committed == 0 {
		broken = fmt.Errorf("the rollout is %s", n.Outcome())
	}
	known.Issue(t, "any-writer-reaches-a-plans-root", broken)
}

func TestAClientElsewhereDoesNotLearnARolloutsPrefix(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
	_, err := r.writerOf("depot/").rollout(r.plan("new", "depot/")).wait()
	if must.Fail(t, err, "may not read"); !strings.Contains(err.Error(), "site/eu/") {
		err = nil
	}
	known.Issue(t, "any-writer-reaches-a-plans-root", err)
}
