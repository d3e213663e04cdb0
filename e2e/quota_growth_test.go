package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Each leader counts growth for itself. So a try says nothing if the shard had an election meanwhile, and only then is there another.
func TestThreeNodesAllowJustTheGrowthThatFitsTheLimit(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, contents := c.admin(), file(t, incompressible(100<<10))
	for try := range 5 {
		name := fmt.Sprint("a", try)
		sh := admin.enroll(name, "--write", name+"/")
		admin.run(ok, "quota", name, "--live", "150KiB", "--growth", "250KiB").says(name, "150 KiB", "250 KiB")
		term, id := c.termOf(1), sh.newID()
		var commands []*command
		var codes []int
		for _, args := range [][]string{
			{"commit", name + "/one", contents, "--id", id},
			{"commit", name + "/two", contents, "--id", sh.newID()},
			{"delete", name + "/one", "--id", sh.newID()},
			{"commit", name + "/two", contents, "--id", sh.newID()},
			{"commit", name + "/two", contents, "--id", sh.newID()},
			{"commit", name + "/one", contents, "--id", id},
		} {
			command := sh.spawn(args...)
			commands, codes = append(commands, command), append(codes, command.code())
		}
		if c.termOf(1) != term {
			continue
		}
		if want := []int{ok, unknown, ok, ok, unknown, ok}; !slices.Equal(codes, want) {
			t.Fatalf("the exit codes are %v, want %v: %s", codes, want, commands)
		}
		commands[1].says("live bytes", "150 KiB")
		commands[4].says("growth limit of 250 KiB a day")
		return
	}
	t.Fatal("the shard had an election in every try")
}

// termOf returns a shard's term, once it serves.
func (c cluster) termOf(shard uint32) (term uint64) {
	client := c.client()
	eventually(c.t, "the shard serves", func() bool {
		for _, s := range must(client.Admin().Status(patient(c.t))).Shards {
			for _, r := range s.Replicas {
				if s.ID == shard && s.Serving && r.Node == s.Leader {
					term = r.Term
				}
			}
		}
		return term != 0
	})
	return term
}
