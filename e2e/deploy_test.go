package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	sh, temporary := newShell(t, ""), t.TempDir()
	sh.wrapper = []string{"env", "TMPDIR=" + temporary}
	sh.run(ok, "demo").says("committed", "unknown", "reused", "closed")
	if left := must(os.ReadDir(temporary)); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

// topologyFile returns a file with five replicas and two anchor sets, on ports that stay reserved for the test.
func topologyFile(t *testing.T) string {
	ports := must(topology.ReservePorts(11))
	t.Cleanup(ports.Release)
	text := "development = true\r\nreplicas = 5\r\nshards = 2\r\n"
	for i, address := range ports.Addresses {
		if i < 5 {
			text += fmt.Sprintf("[[node]]\r\nname = \"n%d\"\r\nzone = \"z%d\"\r\n", i, i%3)
		} else {
			text += fmt.Sprintf("[[anchor]]\r\nanchor_set = \"set%d\"\r\n", i%2)
		}
		text += fmt.Sprintf("address = %q\r\n", address)
	}
	return file(t, []byte("\ufeff"+text))
}

func TestFoldersStandAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sh := newShell(t, filepath.Join(dir, "admin.toml"))
	sh.run(ok, "init", "--dir", dir, "--topology", topologyFile(t))

	caKey := profile.KeyPEM(must(must(ledgerlock.LoadProfile(sh.profile)).Issuer()).Key)
	isPrivate := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "ca.pem" {
			return err
		}
		if mode := must(entry.Info()).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", path, mode)
		}
		if has := bytes.Contains(must(os.ReadFile(path)), caKey); has != (path == filepath.Join(dir, profile.CAKeyFile)) {
			t.Errorf("%s holds the CA's key: %v", path, has)
		}
		return nil
	}
	check(t, filepath.WalkDir(dir, isPrivate))

	nodes, anchors, err := folder.List(dir)
	check(t, err)
	var servers []*command
	for _, name := range append(nodes, anchors...) {
		elsewhere := filepath.Join(t.TempDir(), "ledgerlock")
		check(t, os.Rename(filepath.Join(dir, name), elsewhere))
		servers = append(servers, sh.spawn("serve", elsewhere))
	}
	sh.run(ok, "status", "--wait", patience.String()).says("n4", "anchor-6")
	client := filepath.Join(dir, "client.toml")
	sh.run(ok, "enroll", "client", "--write", "a", "--out", client)
	check(t, filepath.WalkDir(dir, isPrivate))
	for _, server := range servers[:2] {
		check(t, server.Signal(syscall.SIGTERM))
		server.exits(ok)
	}
	sh.with("x").run(ok, "commit", "a", "-", "--profile", client, "--timeout", patience.String())
	sh.run(failed, "status").says("connection refused")
}

func TestUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sh, layout := newShell(t, filepath.Join(dir, "admin.toml")), topologyFile(t)
	up := func() *command {
		cmd := sh.spawn("up", "--dir", dir, "--topology", layout)
		t.Cleanup(func() {
			if t.Failed() {
				t.Log(cmd)
			}
		})
		eventually(t, "up is ready", func() bool { return cmd.said("is ready") || !cmd.Running() })
		return cmd
	}
	noOrphans := func() bool {
		for _, data := range must(filepath.Glob(filepath.Join(dir, "*", folder.DataDir))) {
			lock, err := must(host.OpenDir(data)).Lock()
			if err != nil {
				return false
			}
			check(t, lock.Close())
		}
		return true
	}

	first := up().says("is ready")
	sh.with("one").run(ok, "commit", "a", "-")
	sh.run(failed, "up", "--dir", dir).says("in use by another process")
	check(t, first.Signal(os.Interrupt))
	if first.exits(ok); !noOrphans() {
		t.Fatal("a machine outlived up")
	}

	squatter := must(net.Listen("tcp", must(ledgerlock.LoadProfile(sh.profile)).Addresses[0]))
	if up().exits(failed).says("n0", "address already in use"); !noOrphans() {
		t.Fatal("a machine outlived a failed up")
	}
	check(t, squatter.Close())

	second := up().says("is ready")
	sh.run(ok, "get", "a").says("one")
	if runtime.GOOS != "linux" {
		check(t, second.Stop())
		return
	}
	for _, name := range []string{"anchor-1", "n0"} {
		check(t, syscall.Kill(servingChild(t, second.PID(), filepath.Join(dir, name)), syscall.SIGKILL))
		eventually(t, "up reports the crash", func() bool { return second.said(name + " has ended (signal: killed)") })
		sh.with("without "+name).run(ok, "commit", "a", "-")
	}
	check(t, second.Kill())
	eventually(t, "the machines die with a killed up", noOrphans)
}

// servingChild returns the ID of the child of a process that serves a folder, on Linux.
func servingChild(t *testing.T, parent int, folder string) int {
	t.Helper()
	for _, children := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))) {
		list, _ := os.ReadFile(children)
		for _, pid := range strings.Fields(string(list)) {
			if args, _ := os.ReadFile("/proc/" + pid + "/cmdline"); strings.HasSuffix(string(args), folder+"\x00") {
				return must(strconv.Atoi(pid))
			}
		}
	}
	t.Fatalf("no child of process %d serves %s", parent, folder)
	return 0
}
