package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAuditFindsNothingAfterRotationsUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 4})
	load := c.startLoad()
	for range 3 {
		load.keys("rotate")
		load.progress()
	}
	c.admin().run(ok, "audit").says("sound") // beside the writers
	load.finish(0)
	versions := 0
	for i := range load.writers {
		versions += len(load.writers[i].committed)
	}
	c.each(c.Nodes(), c.Kill)
	c.each(c.Nodes(), c.restart)
	c.admin().run(ok, "audit", "--json").says(fmt.Sprintf(
		`{"result":"sound","objects":%d,"versions":%d,"opened":%[2]d,"dropped":0,"findings":0}`, len(load.writers), versions))
	c.admin().run(ok, "audit", "--skip-contents").says(fmt.Sprintf("%d versions (0 with their contents)", versions))
	c.admin().run(failed, "audit", "no such").says("no object starts with")
}

func TestExportedHistoryVerifiesOfflineUntilItIsChanged(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, path := c.admin(), filepath.Join(t.TempDir(), "history")
	for i, contents := range []string{"one", "", "three", "four"} {
		sh.with(contents).run(ok, "commit", "config", "-", "--allow-empty")
		sh.with(contents).run(ok, "commit", "other", "-", "--allow-empty")
		if i == 1 {
			sh.run(ok, "keys", "rotate", "--emergency")
		}
	}
	export := func(object string, flags ...string) []string {
		sh.run(ok, append([]string{"audit", object, "--export", path}, flags...)...)
		return slices.Collect(strings.Lines(string(must(os.ReadFile(path)))))
	}
	other, full, lines := export("other"), export("config", "--with-contents"), export("config")
	sh.run(failed, "audit", "missing", "--export", path).says("no version yet") // and leaves the file alone
	sh.run(failed, "audit", "config", "--export", t.TempDir()).says("not a plain file")
	c.each(c.Machines(), c.Kill)

	ca := c.Path("ca.pem")
	verify := func(code int, lines ...[]string) *command {
		t.Helper()
		return sh.with(strings.Join(slices.Concat(lines...), "")).run(code, "verify", "-", "--ca", ca)
	}
	sh.run(ok, "verify", path, "--ca", ca).says("4 versions (0 with their contents)")
	sh.with(strings.Join(full, "")).run(ok, "verify", "-", "--ca", ca, "--contents", file(t, []byte("four")))
	sh.with(strings.Join(full, "")).run(failed, "verify", "-", "--ca", ca, "--contents", file(t, []byte("three"))).says("not about these contents")
	verify(ok, full).says("4 versions (4 with their contents)")
	resaved := bytes.NewBufferString("\ufeff")
	for _, line := range full {
		check(t, json.Indent(resaved, []byte(line), "", "  "))
	}
	verify(ok, []string{strings.ReplaceAll(resaved.String(), "\n", "\r\n\r\n")})

	// The lines are: the head; generation 1's activation and retirement; generation 3's activation; versions 1 to 4.
	for i, cause := range []string{"starts with", "was ever active", "was still active", "was ever active",
		"where version 1 should", "where version 2 should", "where version 3 should", "ends at version 3"} {
		verify(failed, lines[:i], lines[i+1:]).says(cause)
		verify(failed, lines[:i], other[i:i+1], lines[i+1:]).says("it is about")
		verify(failed, lines[:i], []string{strings.Replace(lines[i], `"key_generation":`, `"key_generation":1`, 1)}, lines[i+1:]).says("key_generation")
	}
	verify(failed, lines, lines[7:]).says("where version 5 should")
	verify(failed, lines[:7], []string{lines[7][:100]}).says("value 8 is not JSON")
	verify(failed, lines[:5], full[7:8], lines[5:]).says("contents are not those")
	verify(failed, lines[:5], []string{`{"contents":"` + strings.Repeat("A", 3<<20) + `"}`}).says("over the limit")
	sh.run(failed, "verify", path, "--ca", start(t, local.Options{Nodes: 1, Anchors: 1}).Path("ca.pem"))
}
