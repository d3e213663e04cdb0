package e2e

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func read(path string) []byte { return must(os.ReadFile(path)) }

func TestEnrollAList(t *testing.T) {
	t.Parallel()
	c, out := start(t, local.Options{}), filepath.Join(t.TempDir(), "profiles")
	admin, list := c.admin(), "\ufeffa1\r\n\r\n"
	for i := range 200 {
		list += fmt.Sprintf("a%d\r\n", i)
	}
	enroll := func(code int, prefix string) *command {
		return admin.with(list).run(code, "enroll", "--list", "-", "--write", prefix, "--out", out)
	}
	enroll(failed, "fleet/{name}").says(`"fleet/a1" also covers "fleet/a10"`)
	if _, err := os.Stat(out); err == nil {
		t.Fatal("a refused list left files")
	}
	enroll(ok, "fleet/{name}/").says("Wrote 200 profiles", "skipping 1 repeated name")
	a1 := newShell(t, filepath.Join(out, "a1.toml"))
	a1.with("x").run(ok, "commit", "fleet/a1/config", "-")
	a1.with("x").run(failed, "commit", "fleet/a10/config", "-").says("may not write")

	before := read(a1.profile)
	check(t, os.Remove(filepath.Join(out, "a7.toml")))
	enroll(failed, "site/{name}/").says("has other prefixes", "0 of 200 written")
	enroll(ok, "fleet/{name}/").says("Wrote 1 profiles", "kept 199")
	if !bytes.Equal(read(a1.profile), before) {
		t.Error("a profile that may be in use was replaced")
	}
}

func TestEnrollReplacesOnlyTheSameClientsProfile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, own, dir := c.admin(), file(t, nil), c.Path("")
	admin.run(ok, "enroll", "a1", "--write", "a1/", "--out", own)
	admin.run(ok, "enroll", "a1", "--write", "a1/", "--read", "shared/", "--out", own)
	for path, cause := range map[string]string{
		own: `the profile of client "a1"`, admin.profile: "CA's key",
		filepath.Join(dir, "node-1", "root-keys"): "not a profile",
		file(t, read(admin.profile)[:900]):        "not a profile", // damaged, but it may still hold the CA's key
	} {
		before := read(path)
		admin.run(failed, "enroll", "a2", "--write", "a2/", "--out", path).says(cause)
		if !bytes.Equal(read(path), before) {
			t.Errorf("%s was replaced", path)
		}
	}
	admin.run(failed, "enroll", "a2", "--write", "a2/", "--out", dir).says("not a plain file")
}

// requested enrolls a client whose key stays in a directory of its own.
func (c cluster) requested(name string, flags ...string) shell {
	c.t.Helper()
	home := c.t.TempDir()
	sh := newShell(c.t, filepath.Join(home, "profile.toml"))
	request := file(c.t, []byte(sh.run(ok, "request", name, "--key-file", filepath.Join(home, "key.pem")).stdout.String()))
	c.admin().run(ok, append([]string{"enroll", name, "--request", request, "--write", "{name}/", "--out", sh.profile}, flags...)...)
	return sh
}

func TestEnrollFromARequest(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh := c.requested("a1")
	if strings.Contains(string(read(sh.profile)), "PRIVATE KEY") {
		t.Error("the profile holds a private key")
	}
	sh.with("x").run(ok, "commit", "a1/config", "-")
	newShell(t, file(t, read(sh.profile))).run(failed, "get", "a1/config").says("key_file", "key.pem: no such file")

	again := sh.run(ok, "request", "a1", "--key-file", filepath.Join(filepath.Dir(sh.profile), "key.pem")).stdout.String()
	sh.run(ok, "get", "a1/config") // its key has stayed
	c.admin().run(failed, "enroll", "a2", "--request", file(t, []byte(again)), "--write", "a2/", "--out", file(t, nil)).says(`the request of "a1"`)

	block, _ := pem.Decode([]byte(again))
	block.Bytes[len(block.Bytes)-1] ^= 1
	c.admin().run(failed, "enroll", "a1", "--request", file(t, pem.EncodeToMemory(block)), "--write", "a1/", "--out", file(t, nil)).says("its signature is wrong")
}
