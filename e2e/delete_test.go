package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// shows requires the JSON lines of versions to have these authors, each followed by " deleted" if it is a deletion.
func (c *command) shows(want ...string) *command {
	c.t.Helper()
	var got []string
	for line := range strings.Lines(c.stdout.String()) {
		var v struct {
			Author  string `json:"author"`
			Receipt *struct {
				Deleted bool `json:"deleted"`
			} `json:"receipt"`
		}
		if check(c.t, json.Unmarshal([]byte(line), &v)); v.Receipt != nil && v.Receipt.Deleted {
			got = append(got, v.Author+" deleted")
		} else if v.Receipt != nil {
			got = append(got, v.Author)
		}
	}
	if !slices.Equal(got, want) {
		c.t.Errorf("the versions are %q, want %q: %s", got, want, c)
	}
	return c
}

func TestDeleteThroughTheCommand(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, reader := c.admin(), c.admin().enroll("reader", "--read", "site/")
	first := sh.with("one").run(ok, "commit", "site/a", "-", "--json").verdict("committed")
	sh.with("other").run(ok, "commit", "site/b", "-")

	sh.run(failed, "delete", "site/misspelt").says("nothing was sent", "no version yet")
	sh.run(failed, "delete", "site/misspelt", "--id", sh.newID(), "--expect", "0").says("nothing was sent")
	reader.run(failed, "delete", "site/a").says("may not write")
	sh.run(closed, "delete", "site/a", "--expect", "7").says("head_moved")
	sh.run(reused, "delete", "site/a", "--id", first.ID)

	id := sh.newID()
	deletion := sh.run(ok, "delete", "site/a", "--id", id, "--expect", "1", "--json").shows(" deleted")
	sh.with(deletion.stdout.String()).run(ok, "verify", "-", "--ca", c.Path("ca.pem")).says("version 2, a deletion")
	sh.with(strings.Replace(deletion.stdout.String(), `"deleted":true,`, "", 1)).run(failed, "verify", "-", "--ca", c.Path("ca.pem"))
	sh.with(deletion.stdout.String()).run(failed, "verify", "-", "--ca", c.Path("ca.pem"), "--contents", file(t, nil))
	isGone := func() {
		t.Helper()
		if get := sh.run(failed, "get", "site/a").says("was deleted"); get.stdout.String() != "" {
			t.Errorf("get printed contents: %s", get)
		}
		if list := sh.run(ok, "list", "site/"); list.stdout.String() != "site/b\n" {
			t.Errorf("the listing is wrong: %s", list)
		}
		sh.run(ok, "list", "site/", "--deleted").says("site/a  # deleted\nsite/b\n")
		sh.run(ok, "get", "site/a", "--version", "1").says("one")
		sh.run(ok, "lookup", "site/a", first.ID)
		sh.run(ok, "audit", "site/").says("sound: 2 objects")
	}
	isGone()
	sh.run(ok, "rollout", file(t, []byte("new")), "--prefix", "site/", "--id", sh.newID())
	sh.run(failed, "delete", "site/a").says("nothing was sent", "was deleted")
	sh.with("").run(reused, "commit", "site/a", "-", "--allow-empty", "--id", id)
	sh.with("again").run(closed, "commit", "site/a", "-", "--expect", "0")
	c.each(c.Nodes(), c.Stop)
	c.each(c.Nodes(), c.restart)
	isGone()

	sh.with("three").run(ok, "commit", "site/a", "-").says("version 3")
	retried := c.admin().run(ok, "delete", "site/a", "--id", id, "--json").verdict("committed")
	if !reflect.DeepEqual(retried.Receipt, deletion.verdict("committed").Receipt) {
		t.Errorf("the retry has the receipt %+v", retried.Receipt)
	}
	sh.run(ok, "get", "site/a").says("three")
	sh.run(ok, "list", "site/").says("site/a\nsite/b\n")
	export := filepath.Join(t.TempDir(), "history")
	sh.run(ok, "audit", "site/a", "--export", export, "--with-contents")
	sh.run(ok, "verify", export, "--ca", c.Path("ca.pem")).says("3 versions (2 with their contents)")
}

func TestDeleteThroughTheLibrary(t *testing.T) {
	t.Parallel()
	client, ctx := start(t, local.Options{Nodes: 1}).client(), patient(t)
	session := must(client.Open(ctx, "a"))
	check(t, must(session.Commit(ctx, session.Head(), []byte("one"))).Err())
	deletion := must(session.Delete(ctx, session.Head()))
	value, err := client.Get(ctx, "a")
	if !errors.Is(err, ledgerlock.ErrNotFound) || !errors.Is(err, ledgerlock.ErrDeleted) || value.Head() != deletion.Receipt.Head() {
		t.Fatalf("got %+v, %v", value, err)
	}
	check(t, must(session.Commit(ctx, session.Head(), nil)).Err()) // The fence has stayed.
	check(t, must(client.Delete(ctx, "a")).Err())
	check(t, must(client.Update(ctx, "a", []byte("revive"), func(current ledgerlock.Value) ([]byte, error) {
		return fmt.Appendf(current.Contents, "after %d", current.Head().Version), nil
	})).Err())
	pipeline := client.Pipeline(ledgerlock.PipelineLimits{})
	check(t, pipeline.Delete(ctx, "a", func(ledgerlock.Verdict, error) {}))
	pipeline.Wait()

	var seen []string
	for value, err := range client.Watch(ctx, "a", ledgerlock.Head{}, ledgerlock.WithAuthors()) {
		if errors.Is(err, ledgerlock.ErrDeleted) && !errors.Is(err, ledgerlock.ErrNotFound) {
			value.Contents, err = []byte("deleted"), nil
		}
		if check(t, err); value.Verdict.Author != "admin" {
			t.Errorf("the author is %q", value.Verdict.Author)
		}
		if seen = append(seen, string(value.Contents)); len(seen) == 6 {
			break
		}
	}
	if want := []string{"one", "deleted", "", "deleted", "after 4", "deleted"}; !slices.Equal(seen, want) {
		t.Errorf("the watch saw %q, want %q", seen, want)
	}
}

func TestAuthorsThroughTheCommand(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 4})
	admin := c.admin()
	appliance, alice := admin.enroll("a17", "--write", "site/a17/"), admin.enroll("alice smith", "--role", "admin")
	const object = "site/a17/config"
	first := appliance.with("one").run(ok, "commit", object, "-", "--json").shows("").verdict("committed")
	watch := admin.spawn("watch", object, "--json", "--count", "3").willSay("a17")
	alice.with("one").run(ok, "commit", object, "-", "--id", first.ID) // A retry changes no author.
	alice.with("two").run(ok, "commit", object, "-")
	admin.run(ok, "delete", object)

	authors := []string{"a17", "alice smith", "admin deleted"}
	watch.exits(ok).shows(authors...)
	line, _, _ := strings.Cut(appliance.run(ok, "log", object, "--json").shows(authors...).stdout.String(), "\n")
	admin.run(ok, "log", object).says("author a17\n", "author 'alice smith'\n", "author admin  deleted\n")
	admin.run(ok, "audit", "site/", "--versions", "--json").shows(authors...)
	admin.run(ok, "audit", "site/").says("authors: a17 (1 version), admin (1 version), 'alice smith' (1 version)")
	export := filepath.Join(t.TempDir(), "history")
	admin.run(ok, "audit", object, "--export", export)

	verify := func(code int, text string) *command {
		t.Helper()
		return admin.with(text).run(code, "verify", "-", "--ca", c.Path("ca.pem"), "--json")
	}
	history := string(must(os.ReadFile(export)))
	verify(ok, line).shows("a17")
	verify(ok, history)
	verify(failed, strings.Replace(line, `"author":"a17"`, `"author":"a18"`, 1)).says("author")
	verify(failed, strings.Replace(history, `"author":"a17"`, `"author":"a18"`, 1)).says("author")
	var swapped, other map[string]any
	check(t, json.Unmarshal([]byte(line), &swapped))
	check(t, json.Unmarshal([]byte(admin.run(ok, "log", object, "--json", "--from", "3").stdout.String()), &other))
	swapped["author"], swapped["author_proof"] = other["author"], other["author_proof"]
	verify(failed, string(must(json.Marshal(swapped)))).says("about another receipt")
}
