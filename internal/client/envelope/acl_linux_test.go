package envelope

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnACLThatDeniesSomeoneNeedsAMode(t *testing.T) {
	for _, name := range []string{"sub", "sub/a"} {
		for _, rights := range []uint16{0, 5} {
			dir, acl := tree(t, 0o022, map[string]string{"sub/a": ""}), []byte{2, 0, 0, 0}
			for _, entry := range [][2]uint16{{1, 7}, {2, rights}, {4, 5}, {16, 5}, {32, 5}} { // The second is that of user 1234.
				acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(acl, entry[0]), entry[1]), 1234)
			}
			if err := unix.Setxattr(dir+"/"+name, "system.posix_acl_access", acl, 0); err != nil {
				t.Skip("this file system has no ACLs: ", err)
			}
			_, err := Pack(dir)
			must.Equal(t, err != nil, rights == 0)
		}
	}
}
