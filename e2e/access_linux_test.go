package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

// readableBy is the ACL that "setfacl -m u:USER:r" gives a file of mode 0600.
func readableBy(user uint32) []byte {
	const nobody = 1<<32 - 1
	type entry struct {
		Tag, Rights uint16
		ID          uint32
	}
	entries := []entry{{0x01, 6, nobody}, {0x02, 4, user}, {0x04, 0, nobody}, {0x10, 4, nobody}, {0x20, 0, nobody}}
	return must(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries))
}

func setAttribute(t *testing.T, path, name string, value []byte) {
	t.Helper()
	err := syscall.Setxattr(path, name, value, 0)
	if errors.Is(err, syscall.ENOTSUP) {
		t.Skipf("the file system has no %s", name)
	}
	check(t, err)
}

// accessOf describes a file's owner, mode and extended attributes.
func accessOf(path string) string {
	info, buffer := must(os.Stat(path)), make([]byte, 1<<16)
	owner := info.Sys().(*syscall.Stat_t)
	text := fmt.Sprint(owner.Uid, ":", owner.Gid, " ", info.Mode())
	for _, name := range slices.Sorted(strings.SplitSeq(string(buffer[:must(syscall.Listxattr(path, buffer))]), "\x00")) {
		if name != "" {
			text += fmt.Sprintf(" %s=%x", name, buffer[:must(syscall.Getxattr(path, name, buffer))])
		}
	}
	return text
}

// accessCases prepare a file of mode 0600, in a directory of its own.
var accessCases = map[string]func(t *testing.T, path string){
	"an ACL": func(t *testing.T, path string) { setAttribute(t, path, accessACL, readableBy(1234)) },
	"no ACL under a default one": func(t *testing.T, path string) {
		check(t, os.Chmod(path, 0o640))
		setAttribute(t, filepath.Dir(path), defaultACL, readableBy(4321))
	},
	"an ACL under another default": func(t *testing.T, path string) {
		setAttribute(t, path, accessACL, readableBy(1234))
		setAttribute(t, filepath.Dir(path), defaultACL, readableBy(4321))
	},
	"other attributes, read-only": func(t *testing.T, path string) {
		setAttribute(t, path, "user.origin", []byte("factory"))
		setAttribute(t, path, "user.flag", nil)
		setAttribute(t, path, accessACL, readableBy(1234))
		check(t, os.Chmod(path, 0o440))
	},
}

func TestNobodyGainsOrLosesAccessToAReplacedFile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	for name, prepare := range accessCases {
		keeps := func(t *testing.T, path, want string) {
			t.Helper()
			if got := accessOf(path); got != want {
				t.Errorf("the file had\n%s\nand now has\n%s", want, got)
			}
		}
		t.Run("agent, "+name, func(t *testing.T) {
			t.Parallel()
			a := cluster{c.Cluster, t, 0}.appliance(name)
			check(t, os.WriteFile(a.file, []byte("factory"), 0o600))
			prepare(t, a.file)
			want := accessOf(a.file)
			a.commit("one")
			a.agent("")
			a.ran("1=one")
			keeps(t, a.file, want)
			check(t, os.Remove(a.file))
			a.ran("1=one 1=one")
			keeps(t, a.file, want)

			setAttribute(t, a.file, accessACL, readableBy(99))
			want = accessOf(a.file)
			a.commit("two")
			a.ran("1=one 1=one 2=two")
			keeps(t, a.file, want)
		})
		t.Run("renew, "+name, func(t *testing.T) {
			t.Parallel()
			admin, path := newShell(t, c.Path("admin.toml")), filepath.Join(t.TempDir(), "a1.toml")
			admin.run(ok, "enroll", "a1", "--read", "a1/", "--out", path)
			prepare(t, path)
			want, before := accessOf(path), textOf(path)
			if admin.run(ok, "renew", path, "--valid-for", "1d"); textOf(path) == before {
				t.Fatal("the profile was not renewed")
			}
			keeps(t, path, want)
		})
	}
}
