package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	checker "github.com/ledgerlock/ledgerlock/internal/testing/check"
)

func (c cluster) follower(prefix string) shell {
	profile := filepath.Join(c.t.TempDir(), "profile")
	c.admin().run(ok, "enroll", "follower", "--follow", prefix, "--out", profile)
	return newShell(c.t, profile)
}

// into returns a shell whose commands write their standard output to a file.
func (s shell) into(path string) shell {
	s.wrapper = []string{"sh", "-c", `exec "$@" > "$0"`, path}
	return s
}

// throughFile returns a shell whose commands write to a file, which is printed once they have ended.
func (s shell) throughFile() shell {
	s.wrapper = []string{"sh", "-c", `"$@" > "$0"; code=$?; cat "$0"; exit $code`, filepath.Join(s.t.TempDir(), "output")}
	return s
}

func TestAPrefixWatchMissesNothingAcrossCrashesAndASplit(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2})
	follower, cursor, l := c.follower("load/"), filepath.Join(t.TempDir(), "cursor"), c.startLoad()
	c.admin().put("other", "unseen")
	args := []string{"watch", "--prefix", "load/", "--cursor", cursor, "--json"}
	feed, mayRepeat := checker.Feed{Prefix: "load/"}, map[string]bool{}
	output := filepath.Join(t.TempDir(), "output")
	startWatch := func() *command {
		check(t, os.WriteFile(output, nil, 0o600))
		watch := follower.into(output).spawn(args...)
		for ctx := patient(t); !strings.Contains(textOf(output), "load/7"); time.Sleep(10 * time.Millisecond) {
			check(t, ctx.Err())
		}
		return watch
	}
	take := func(crashed bool) {
		for line := range strings.Lines(textOf(output)) {
			if strings.Contains(line, `"id"`) {
				t.Fatal("a follower was given IDs")
			}
			if !mayRepeat[line] && strings.HasSuffix(line, "\n") {
				var v ledgerlock.Change
				check(t, json.Unmarshal([]byte(line), &v))
				check(t, feed.Take(ledgerlock.Batch{Changes: []ledgerlock.Change{v}}))
			}
			mayRepeat[line] = crashed
		}
	}
	watch := startWatch()
	follower.throughFile().run(failed, args...).says("in_use")
	c.admin().run(ok, "shard", "split", "1")
	l.progress()
	check(t, watch.Signal(syscall.SIGKILL))
	watch.code()
	take(true)

	watch = startWatch()
	check(t, c.Kill("node-1"))
	l.progress()
	check(t, c.Restart("node-1"))
	watch.terminate()
	take(false)
	l.stop()
	follower.into(output).run(ok, append(args, "--once")...)
	take(false)
	for i := range l.writers {
		object := l.writers[i].object
		check(t, feed.Compare(object, c.client().HistoryWithAuthors(patient(t), object, 1)))
	}
	follower.run(failed, "get", "load/0").says("denied")
	watch = follower.into(output).spawn(args...)
	c.admin().run(ok, "revoke", "follower")
	watch.exits(failed).says("revoked")
}

func TestAPrefixWatchKeepsItsCursorUnlessItsLinesAreWritten(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, cursor := c.admin().throughFile(), filepath.Join(t.TempDir(), "cursor")
	args := []string{"watch", "--prefix", "a/", "--cursor", cursor, "--once", "--from-now"}
	admin.put("a/old", "1")
	admin.run(ok, args...)
	admin.put("a/new\x1b", "1")
	saved := string(read(cursor))

	admin.run(failed, "watch", "--prefix", "b/", "--cursor", cursor).says(`is for the prefix "a/"`)
	start(t, local.Options{Nodes: 1}).admin().throughFile().run(failed, args...).says("is from cluster")
	admin.run(failed, "watch", "--prefix", "a/", "--cursor", file(t, []byte(saved[:len(saved)/2]))).says("damaged")
	if string(read(cursor)) != saved {
		t.Fatal("a run that was refused has changed the cursor")
	}
	unwritable := must(os.Open(os.DevNull))
	defer unwritable.Close()
	mute := exec.CommandContext(patient(t), must(local.Binary()), append(args, "--profile", c.Path("admin.toml"), "--state", t.TempDir())...)
	if mute.Stdout = unwritable; mute.Run() == nil {
		t.Error("the watch succeeded, though it could write nothing")
	}
	if out := admin.run(ok, args...).says(`version 1  $'a/new\033'`); out.said("a/old") || admin.run(ok, args...).said("version") {
		t.Error("a version came twice, or from before the cursor")
	}
}

func TestAPrefixWatchLeavesItsCursorToTheReaderOfAPipe(t *testing.T) {
	t.Parallel()
	admin, cursor := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "cursor")
	admin.put("a/old", "1")
	admin.run(usage, "watch", "--prefix", "a/", "--cursor", cursor, "--once").says("--after FILE")
	// The reader deals with the lines, and returns the last cursor among them.
	follow := func(want ...string) (last []byte) {
		t.Helper()
		var objects []string
		for line := range strings.Lines(admin.run(ok, "watch", "--prefix", "a/", "--after", cursor, "--from-now", "--once", "--json").stdout.String()) {
			var got struct{ Object, Cursor string }
			check(t, json.Unmarshal([]byte(line), &got))
			if last = []byte(got.Cursor); got.Cursor == "" {
				objects = append(objects, got.Object)
			}
		}
		if !slices.Equal(objects, want) || len(last) == 0 {
			t.Fatalf("got %q, and then the cursor %q; want %q", objects, last, want)
		}
		return last
	}
	check(t, os.WriteFile(cursor, follow(), 0o600))
	admin.put("a/new", "1")
	follow("a/new") // This reader crashes before it has stored the cursor.
	check(t, os.WriteFile(cursor, follow("a/new"), 0o600))
	follow()
}

func TestGatewayWatchesAPrefix(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 2})
	g := c.follower("a/").gateway(socketPath(t))
	var last struct{ Cursor string }
	c.admin().put("a/1", "one")
	check(t, json.Unmarshal([]byte(g.curl("/v1/watch?prefix=a/").is(200, `"object":"a/1"`, `"more":false`).body), &last))
	g.curl("/v1/watch?prefix=a/&wait=1&cursor="+last.Cursor).is(200, `"versions":[]`)
	commit := c.admin().with("two").spawn("commit", "a/2", "-", "--id", c.admin().newID())
	if a := g.curl("/v1/watch?prefix=a/&wait=25", "--data-binary", last.Cursor).is(200, `"object":"a/2"`); strings.Contains(a.body, `"a/1"`) {
		t.Error(a.body)
	}
	commit.exits(ok)
	g.curl("/v1/watch?prefix=a/*").is(400, "leave out the *")
	g.curl("/v1/watch?prefix=a/2&cursor="+last.Cursor).is(400, "is for the prefix")
	g.curl("/v1/watch").is(403, "may not follow")
}

func TestAGatewaysWatchBringsACommitWhileAnotherShardIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 2, Shards: 4, Replicas: 1})
	client, g := c.client(), c.follower("a/").gateway(socketPath(t), "--timeout", patience.String())
	objects := map[uint32]string{}
	for i := 0; len(objects) < 4; i++ {
		object := fmt.Sprint("a/", i)
		objects[must(client.Put(patient(t), object, nil)).Receipt.Shard] = object
	}
	var last struct{ Cursor string }
	check(t, json.Unmarshal([]byte(g.curl("/v1/watch?prefix=a/&from=now").is(200).body), &last))
	status, healthy := must(client.Admin().Status(patient(t))), ""
	for _, shard := range status.Shards[1:] {
		if shard.Leader == status.Shards[0].Leader {
			healthy = objects[shard.ID]
		}
	}
	c.each(slices.DeleteFunc(c.Nodes(), func(name string) bool { return name == status.Shards[0].Leader }), c.Kill)
	// By then the poll has read all that the healthy shards had, and has found the others down.
	defer time.AfterFunc(7*time.Second, func() { _, _ = client.Put(t.Context(), healthy, nil) }).Stop()
	g.curl("/v1/watch?prefix=a/&wait=25&cursor="+last.Cursor).is(200, `"object":"`+healthy+`"`)
}
