package e2e

import (
	"crypto/rand"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// incompressible returns contents that take their full size on a link and on a disk.
func incompressible(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// backUp returns a new backup's path, and its size.
func (s shell) backUp() (path string, size int64) {
	path = filepath.Join(s.t.TempDir(), "backup")
	s.run(ok, "backup", "create", path)
	check(s.t, filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	return path, size
}

func TestEachCommandCompressesOnlyIfItIsToldTo(t *testing.T) {
	t.Parallel()
	const size = 500_000
	sh, contents := start(t, local.Options{Nodes: 1}).admin(), file(t, make([]byte, size))
	for plain, flag := range []string{"--compress", "--no-compress", "--timeout=1m"} {
		id := sh.newID()
		sh.run(ok, "commit", "site/a", contents, flag)
		sh.run(ok, "rollout", file(t, make([]byte, size+1)), "--prefix", "site/", "--id", id, flag)
		sh.run(ok, "rollouts", "revert", id, "--id", sh.newID(), flag)
		newShell(t, sh.profile).gateway(socketPath(t), flag).put("site/a", sh.newID(), "@"+contents).is(http.StatusOK)
		if _, stored := sh.backUp(); int(stored/size) != 4*plain {
			t.Errorf("after four commits with %s, a backup has %d bytes", flag, stored)
		}
	}
}

func TestThePreviousReleaseReadsCompressedContents(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	c := start(t, local.Options{Nodes: 1})
	a, old := c.appliance("config"), c.admin().using(released)
	a.operator = c.client(ledgerlock.WithCompression())
	a.using(released).spawn("agent", a.object, "--file", a.file, "--report", "status")
	var text, id string
	for _, line := range []string{"mtu = 1500\n", "mtu = 9000\n"} {
		text = strings.Repeat(line, 50_000)
		id = a.commit(text).ID.String()
		eventually(t, "the agent has installed it", func() bool { return textOf(a.file) == text })
	}
	backup, size := c.admin().backUp()
	if size > int64(len(text)) {
		t.Errorf("a backup has %d bytes, so the contents were not compressed", size)
	}
	old.run(ok, "commit", a.object, file(t, []byte(text)), "--id", id).says("version 2")
	for _, sh := range []shell{old, c.admin()} {
		export := filepath.Join(t.TempDir(), "history")
		sh.run(ok, "audit", a.object, "--export", export, "--with-contents").says("2 with their contents")
		sh.run(ok, "verify", export, "--ca", c.Path("ca.pem"))
		if sh.run(ok, "get", a.object).stdout.String() != text {
			t.Error("get printed other contents")
		}
	}
	if c.admin().run(ok, "backup", "extract", backup, a.object, "--root-keys", filepath.Join(c.Path("node-1"), "root-keys")).stdout.String() != text {
		t.Error("backup extract printed other contents")
	}
}
