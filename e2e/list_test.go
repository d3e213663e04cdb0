package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// fill commits to each object.
func fill(t *testing.T, client *ledgerlock.Client, names []string) {
	ctx := patient(t)
	var writers sync.WaitGroup
	for some := range slices.Chunk(names, len(names)/128+1) {
		writers.Go(func() {
			for _, name := range some {
				if v, err := client.Put(ctx, name, nil); v.Outcome != ledgerlock.Committed {
					t.Error(v, err)
				}
			}
		})
	}
	writers.Wait()
}

func TestListingIsCompleteAndInOrderThoughShardsSplitAndANodeDiesBetweenItsPages(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2})
	client := c.client()
	var names, listed []string
	for i := range 2400 { // with names so long, each shard has three pages
		names = append(names, fmt.Sprintf("site/%04d/%0490d", i, 0))
	}
	fill(t, client, append([]string{"site", "site.", "site0"}, names...))
	must(client.Open(patient(t), "site/opened, and never written"))

	for entry, err := range client.List(patient(t), "site/") {
		check(t, err)
		if listed = append(listed, entry.Object); len(listed) == 1 {
			c.resize(ok, "shard", "split", "--to", "5")
			check(t, c.Kill("node-1"))
		}
		if len(listed)%500 == 0 && entry.Head != must(client.Head(patient(t), entry.Object)) {
			t.Errorf("%+v is not the head", entry)
		}
	}
	if !slices.Equal(listed, names) {
		t.Errorf("listed %d objects, want the %d that were committed, in order", len(listed), len(names))
	}
}

func TestListCommandPagesQuotesAndKeepsToThePermissions(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	fill(t, c.client(), []string{"a/1", "a/2", "a/2/x", "a/3", "a/4\n\x1b[2J", "b/1", "c/1"})
	profile := t.TempDir() + "/reader.toml"
	c.admin().run(ok, "enroll", "reader", "--read", "a/2", "--write", "a/2/", "--read", "c/", "--out", profile)
	admin, reader := c.admin(), newShell(t, profile)
	for _, test := range []struct {
		who        shell
		args, want string
	}{
		{admin, "", `a/1 a/2 a/2/x a/3 $'a/4\012\033[2J' b/1 c/1`},
		{admin, "a/ --after a/1 --limit 2", "a/2 a/2/x"},
		{admin, "a/ --after b", ""},
		{admin, "nothing", ""},
		{reader, "", "a/2 a/2/x c/1"},
		{reader, "a/", "a/2 a/2/x"},
	} {
		out := test.who.run(ok, append([]string{"list"}, strings.Fields(test.args)...)...).stdout.String()
		if got := strings.Join(strings.Fields(out), " "); got != test.want {
			t.Errorf("list %s printed %q, want %q", test.args, got, test.want)
		}
	}
	reader.run(ok, "list", "c/", "--json").says(`{"object":"c/1","head":{"version":1,"hash":"`)
	reader.run(failed, "list", "b/").says("may read nothing")
	admin.run(failed, "list", strings.Repeat("x", 513)).says("512")
}
