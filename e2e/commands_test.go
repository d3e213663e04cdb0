package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func TestCommitGetAndLog(t *testing.T) {
	t.Parallel()
	sh := start(t, local.Options{}).admin()
	largest := make([]byte, proof.MaxContents)
	rand.Read(largest)

	sh.run(failed, "get", "a").says("not found")
	first := sh.run(ok, "commit", "a", file(t, largest), "--expect", "0", "--json").verdict("committed")
	if r := first.Receipt; first.Object != "a" || r.Version != 1 || r.Hash == "" || r.KeyGeneration != 1 || r.WriterGeneration == nil {
		t.Fatalf("the first receipt is %+v", first)
	}
	if v := sh.with("late").run(closed, "commit", "a", "-", "--expect", "0", "--json").verdict("closed"); v.Closure.Reason != "head_moved" {
		t.Fatalf("a second creation gave %+v", v)
	}
	sh.with("").run(ok, "commit", "a", "-", "--expect", "1", "--allow-empty").says("committed", "version 2")
	sh.with("third\n").run(ok, "commit", "a", "-")

	for version, want := range map[string]string{"1": string(largest), "2": "", "3": "third\n"} {
		if got := sh.run(ok, "get", "a", "--version", version).stdout.String(); got != want {
			t.Errorf("version %s has %d bytes, %.20q; want %.20q", version, len(got), got, want)
		}
	}
	sh.run(failed, "get", "a", "--version", "4").says("not found")
	history := sh.run(ok, "log", "a", "--json").verdicts()
	if len(history) != 3 || history[0].ID != first.ID || history[2].Receipt.Version != 3 {
		t.Fatalf("the history is %+v", history)
	}

	const name = "it's \x1b[2J\n$(a name)"
	for _, cmd := range []*command{sh.with("x").run(ok, "commit", name, "-"), sh.run(ok, "log", name), sh.run(failed, "get", name+"?")} {
		if cmd.said("\x1b") || cmd.said("\n$(") {
			t.Errorf("a name reached the terminal as it is: %q", cmd)
		}
	}
}

func TestVerifyChecksEveryField(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	contents, sh := file(t, []byte("one")), c.admin()
	receipt := sh.run(ok, "commit", "a", contents, "--json").stdout.String()
	closure := sh.run(closed, "resolve", "a", sh.newID(), "--json").stdout.String()
	c.each(c.Machines(), c.Kill)

	offline, ca, other := newShell(t, ""), c.Path("ca.pem"), t.TempDir()
	offline.with(receipt).run(ok, "verify", "-", "--ca", ca, "--contents", contents).says("committed")
	offline.run(closed, "verify", file(t, []byte(closure)), "--ca", ca).says("closed")
	offline.with(receipt).run(failed, "verify", "-", "--ca", ca, "--contents", file(t, []byte("two"))).says("contents")
	offline.run(ok, "init", "--dir", other)
	offline.with(receipt).run(failed, "verify", "-", "--ca", filepath.Join(other, "ca.pem")).says("cluster")

	for field, value := range map[string]string{
		"outcome": `"closed"`, "object": `"b"`, "id": `"` + offline.newID() + `"`, "version": "2",
		"hash": `"` + strings.Repeat("0", 64) + `"`, "key_generation": "9", "writer_generation": "9",
	} {
		changed := regexp.MustCompile(`"`+field+`":[^,}]+`).ReplaceAllLiteralString(receipt, `"`+field+`":`+value)
		if changed == receipt {
			t.Fatalf("%s has no %s", receipt, field)
		}
		offline.with(changed).run(failed, "verify", "-", "--ca", ca).says(field)
	}

	var saved struct{ Proof []byte }
	check(t, json.Unmarshal([]byte(receipt), &saved))
	var newer pb.Proof
	check(t, newer.UnmarshalVT(saved.Proof))
	newer.Format++
	encode := base64.StdEncoding.EncodeToString
	offline.with(strings.Replace(receipt, encode(saved.Proof), encode(must(newer.MarshalVT())), 1)).
		run(failed, "verify", "-", "--ca", ca).says("format 2, and this release reads format 1")
}

// endless is input that can't be buffered.
type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestBadInputNeedsNoCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sh := newShell(t, filepath.Join(dir, "admin.toml"))
	sh.run(ok, "init", "--dir", dir)
	small, profile := file(t, []byte("x")), must(os.ReadFile(sh.profile))

	for _, args := range [][]string{
		{"frobnicate"}, {"keys"}, {"keys", "frobnicate"}, {"commit", "a"}, {"get", "a", "b"}, {"get", "a", "--frobnicate"},
		{"commit", "a", small, "--expect", "-1"}, {"commit", "a", small, "--id", "7"}, {"commit", "a", small, "--id", ""},
		{"resolve", "a", "00000000-0000-4000-8000-000000000000"}, {"get", "a", "--timeout", "0s"}, {"get", "a", "--version", "0"},
		{"init"}, {"init", "--dir", dir, "--nodes", "0"}, {"init", "--dir", dir, "--base-port", "65535"},
		{"enroll", "a", "--out", small}, {"verify", small},
	} {
		sh.run(usage, args...).says("--help")
	}
	newShell(t, "").run(usage, "get", "a").says("LEDGERLOCK_PROFILE")

	sh.run(failed, "commit", "a", file(t, make([]byte, proof.MaxContents+1))).says("limit of 1048576 bytes")
	flood := sh
	flood.stdin = endless{}
	flood.run(failed, "commit", "a", "-").says("limit of 1048576 bytes")
	flood.run(failed, "verify", "-", "--ca", filepath.Join(dir, "ca.pem")).says("limit")
	sh.run(failed, "commit", strings.Repeat("a", 513), small).says("1 to 512 bytes")
	sh.run(failed, "commit", "\xff", small).says("UTF-8")
	sh.run(failed, "commit", "a", filepath.Join(dir, "absent")).says("no such file")
	sh.run(failed, "commit", "a", small, "--timeout", "500ms").says("connection refused")
	if id := sh.run(failed, "id", "--timeout", "500ms").says("cannot date an ID"); id.stdout.String() != "" {
		t.Errorf("it printed an ID that no node has dated: %s", id)
	}
	must(proof.ParseID(newShell(t, "").newID()))

	for _, broken := range []struct{ old, new, cause string }{
		{"format = 1", "format = 2", "format 2, and this release reads format 1"},
		{"addresses", "address", `line 3: unknown field "address"`},
		{"127.0.0.1:", "127.0.0.1;", "line 3: addresses"},
		{"-----BEGIN PRIVATE KEY-----", "", "key: it holds no intact PEM block"},
		{"format = 1", "format 1", "line 2"},
	} {
		path := file(t, bytes.Replace(profile, []byte(broken.old), []byte(broken.new), 1))
		sh.run(failed, "get", "a", "--profile", path).says(path, broken.cause)
	}
	topology := file(t, []byte("[[node]]\naddress = \"n1\"\n[[anchor]]\n"))
	sh.run(failed, "init", "--dir", t.TempDir(), "--topology", topology).says(topology, "line 2", "not host:port")

	sh.run(failed, "init", "--dir", dir).says("exists already")
	sh.run(failed, "enroll", "a", "--write", "a/", "--out", sh.profile).says("CA's key")
	if !bytes.Equal(must(os.ReadFile(sh.profile)), profile) {
		t.Error("the admin's profile was replaced")
	}
	sh.run(failed, "serve", dir).says("not the folder of a node or an anchor")
	node := filepath.Join(dir, "node-1")
	for _, broken := range []struct{ name, text, cause string }{
		{"root-keys", "abc", "root-keys: key 1 is not 64 hexadecimal digits"},
		{"key.pem", string(must(os.ReadFile(filepath.Join(dir, "node-2", "key.pem")))), "the private key does not belong"},
		{"machine.toml", "format = 2\nnew = 1", "format 2, and this release reads format 1"},
	} {
		check(t, os.WriteFile(filepath.Join(node, broken.name), []byte(broken.text), 0o600))
		sh.run(failed, "serve", node).says(broken.cause)
	}
}
