package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// keyService stands in for a KMS. Its cipher is base64, it counts its calls, and it can be switched off.
type keyService struct {
	t   *testing.T
	dir string
}

func (k keyService) env() []string {
	gate := `[ ! -e "$KMS/off" ] || { echo the service is away >&2; exit 1; }; echo >>"$KMS/calls"; `
	return []string{"KMS=" + k.dir, "LEDGERLOCK_ENCRYPT=" + gate + "base64", "LEDGERLOCK_DECRYPT=" + gate + "base64 -d"}
}

func (k keyService) use(s shell) shell {
	s.env = k.env()
	return s
}

func (k keyService) calls() int { return len(read(filepath.Join(k.dir, "calls"))) }
func (k keyService) leave()     { check(k.t, os.WriteFile(filepath.Join(k.dir, "off"), nil, 0o600)) }
func (k keyService) comeBack()  { check(k.t, os.Remove(filepath.Join(k.dir, "off"))) }

var encryptedKey = regexp.MustCompile(`encrypted:(\S+)`)

// keysIn returns each encrypted key of a file, both as text and as bytes.
func keysIn(t *testing.T, path string) (forms [][]byte) {
	t.Helper()
	for _, match := range encryptedKey.FindAllStringSubmatch(string(read(path)), -1) {
		decode := base64.StdEncoding.DecodeString
		text := must(decode(string(must(decode(match[1])))))
		if block, _ := pem.Decode(text); block != nil {
			forms = append(forms, text, block.Bytes[len(block.Bytes)-32:])
		} else {
			forms = append(forms, text, must(hex.DecodeString(string(text))))
		}
	}
	if len(forms) == 0 {
		t.Fatalf("%s has no encrypted key", path)
	}
	return forms
}

// noKeyInTheClear searches every file of a cluster for its CA's key and its root keys.
func noKeyInTheClear(t *testing.T, dir string) {
	t.Helper()
	keys := keysIn(t, filepath.Join(dir, "ca.key"))
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*", "root-keys"))) {
		keys = append(keys, keysIn(t, path)...)
	}
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It may be a directory, or have gone meanwhile.
		for _, key := range keys {
			if bytes.Contains(data, key) {
				t.Errorf("%s has a key in the clear", path)
			}
		}
		return nil
	}))
}

func TestInitWritesNoKeyInTheClear(t *testing.T) {
	t.Parallel()
	kms, dir := keyService{t, t.TempDir()}, t.TempDir()
	plain := newShell(t, filepath.Join(dir, "admin.toml"))
	admin := kms.use(plain)
	kms.leave()
	admin.run(failed, "init", "--dir", dir).says("the service is away")
	kms.comeBack()
	admin.run(ok, "init", "--dir", dir, "--nodes", "9")
	if calls := kms.calls(); calls != 4 {
		t.Errorf("two keys took %d calls to encrypt and check", calls)
	}
	noKeyInTheClear(t, dir)
	plain.run(failed, "renew", filepath.Join(dir, "node-1")).says("set LEDGERLOCK_DECRYPT")
	admin.run(ok, "renew", filepath.Join(dir, "node-1"))
}

// TestKeysStayEncrypted follows docs/deploying.md for a cluster that has plain keys, and then uses every command that writes a key.
func TestKeysStayEncrypted(t *testing.T) {
	t.Parallel()
	c, kms := start(t, local.Options{}), keyService{t, t.TempDir()}
	admin := kms.use(c.admin())
	admin.with("one").run(ok, "commit", "a", "-")
	c.admin().run(failed, "keys", "ca", "encrypt").says("LEDGERLOCK_ENCRYPT")
	admin.run(ok, "keys", "ca", "encrypt")
	for _, name := range c.Nodes() {
		check(t, c.Stop(name))
		admin.run(ok, "keys", "root", "encrypt", c.Path(name+"/root-keys"))
		c.admin().run(failed, "serve", c.Path(name)).says("set LEDGERLOCK_DECRYPT")
		check(t, c.Restart(name, append([]string{"env"}, kms.env()...)...))
		check(t, c.WaitHealthy(patient(t)))
	}

	calls := kms.calls()
	kms.leave()
	admin.run(ok, "keys", "rotate", "--emergency")
	admin.with("two").run(ok, "commit", "a", "-")
	admin.run(ok, "get", "a", "--version", "1").says("one")
	kms.comeBack()

	made := admin.run(ok, "keys", "root", "new").stdout.String()
	for _, name := range c.Nodes() {
		path := c.Path(name + "/root-keys")
		copyFile(t, file(t, append(read(path), made...)), path)
	}
	admin.run(ok, "keys", "root", "use", strings.Fields(made)[2])
	if got, want := kms.calls()-calls, 2+len(c.Nodes()); got != want {
		t.Errorf("a new root key took %d calls, want %d", got, want)
	}
	c.admin().run(failed, "keys", "ca", "rotate").says("set LEDGERLOCK_DECRYPT")
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire")
	admin.run(ok, "node", "add", "--dir", c.Path(""))
	noKeyInTheClear(t, c.Path(""))

	backup, restored := t.TempDir(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	admin.run(ok, "backup", "extract", backup, "a", "--root-keys", c.Path("node-1/root-keys")).says("two")
	restore := []string{"restore", "--from", backup, "--dir", restored, "--root-keys", c.Path("node-1/root-keys"), "--rehearsal"}
	admin.run(ok, append(restore, "--confirm", admin.token(restore...))...)
	noKeyInTheClear(t, restored)
}

func TestUpEndsWithItsNodesIfTheirKeyCannotBeDecrypted(t *testing.T) {
	t.Parallel()
	sh, dir := keyService{t, t.TempDir()}.use(newShell(t, "")), t.TempDir()
	sh.run(ok, "init", "--dir", dir, "--nodes", "1", "--anchors", "1")
	sh.env = []string{"LEDGERLOCK_DECRYPT=sleep 2; exit 1"}
	began := time.Now()
	sh.run(failed, "up", "--dir", dir).says("has ended")
	if time.Since(began) >= 30*time.Second {
		t.Error("up has waited for all of its time-out")
	}
}
