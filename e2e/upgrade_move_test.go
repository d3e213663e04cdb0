package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestAMoveThatTheSecondReleaseConfirmedIsNoCopy(t *testing.T) {
	t.Parallel()
	released, _ := secondRelease.build(t)
	c := start(t, local.Options{Nodes: 1})
	c.each(c.Machines(), c.Stop)
	data := c.Path("anchor-1/data")
	check(t, os.Rename(data, data+".old"))
	check(t, local.CopyDir(data+".old", data))
	c.admin().using(released).run(ok, "anchor", "confirm-move", c.Path("anchor-1"))
	check(t, c.Restart("anchor-1"))
	eventually(t, "the anchor serves again", func() bool { return strings.Count(c.Log("anchor-1"), "anchor is serving") == 2 })
	if strings.Contains(c.Log("anchor-1"), "is a copy") {
		t.Error("the anchor takes its confirmed move for a copy")
	}
}
