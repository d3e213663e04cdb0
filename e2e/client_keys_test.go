package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// tpmSocket is where a test's swtpm listens.
type tpmSocket struct {
	t    *testing.T
	path string
}

func newTPMSocket(t *testing.T) tpmSocket {
	if testing.Short() {
		t.Skip("it needs swtpm")
	}
	dir := must(os.MkdirTemp("", "tpm")) // A socket's path must be short.
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return tpmSocket{t, filepath.Join(dir, "socket")}
}

// start runs the TPM whose secrets are in a directory.
func (s tpmSocket) start(secrets string) (stop func()) {
	process, err := local.Spawn(exec.Command("swtpm", "socket", "--tpm2", "--tpmstate", "dir="+secrets,
		"--server", "type=unixio,path="+s.path, "--flags", "not-need-init,startup-clear"))
	check(s.t, err)
	stop = func() { _, _ = process.Kill(), os.Remove(s.path) }
	s.t.Cleanup(stop)
	eventually(s.t, "swtpm listens", func() bool {
		conn, err := net.Dial("unix", s.path)
		return err == nil && conn.Close() == nil
	})
	return stop
}

// withKey gives the appliance a profile for a new key of its own.
func (a *appliance) withKey(keyType string) {
	key, admin := filepath.Join(a.disk, "key.pem"), a.cluster.admin()
	request := a.run(ok, "request", "a1", "--key-type", keyType, "--key-file", key).stdout.String()
	a.profile = filepath.Join(a.disk, "a1.toml")
	admin.run(ok, "enroll", "a1", "--request", file(a.t, []byte(request)), "--write", "config", "--write", "status", "--out", a.profile)
}

func TestAClientWithAP256KeyCommitsRenewsAndIsRevoked(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	admin := a.cluster.admin()
	a.run(failed, "request", "a1", "--key-type", "rsa", "--key-file", a.file).says("no type of key")
	a.withKey("p256")
	a.put("config", "one")
	admin.run(ok, "renew", a.profile)
	a.put("config", "two")
	a.run(ok, "log", "config", "--from", "2").says("author a1")
	admin.run(ok, "revoke", "a1")
	a.run(failed, "get", "config").says("revoked")
}

func TestAnAgentKeepsItsKeyInATPM(t *testing.T) {
	t.Parallel()
	socket, secrets := newTPMSocket(t), t.TempDir()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.run(failed, "request", "a1", "--key-type", "tpm:"+socket.path, "--key-file", a.file).says("the TPM at")
	stop := socket.start(secrets)
	a.withKey("tpm:" + socket.path)
	if strings.Contains(textOf(a.profile)+textOf(filepath.Join(a.disk, "key.pem")), "PRIVATE KEY") {
		t.Error("the disk has a private key")
	}
	a.put("config", "one")

	stop()
	stop = socket.start(t.TempDir()) // The disk has been copied to another machine.
	a.run(failed, "get", "config", "--timeout", "5s").says("it does not have this key")
	stop()
	agent := a.agent("", "--report", "status", "--confirm-within", "15s").willSay("the TPM at")
	socket.start(secrets)
	a.reported("1 applied")
	agent.terminate()
}

func TestProcessesShareATPMThatHasNoResourceManager(t *testing.T) {
	t.Parallel()
	socket, s := newTPMSocket(t), newShell(t, "")
	socket.start(t.TempDir())
	var all []*command
	for range 24 {
		all = append(all, s.spawn("request", "a1", "--key-type", "tpm:"+socket.path, "--key-file", filepath.Join(t.TempDir(), "key.pem")))
	}
	for _, request := range all {
		request.exits(ok)
	}
}
