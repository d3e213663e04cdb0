package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxAttribute is the kernel's limit on a value, and on the list of names.
	maxAttribute = 64 << 10
)

// readAttributes leaves out the kernel's signatures of the contents, which would be wrong for any others.
func readAttributes(path string) (map[string][]byte, error) {
	n, err := unix.Listxattr(path, nil)
	if n == 0 && err == nil || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	buffer, attributes := make([]byte, maxAttribute), map[string][]byte{}
	if n, err = unix.Listxattr(path, buffer); err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(string(buffer[:n]), "\x00") {
		if name == "" || name == "security.ima" || name == "security.evm" {
			continue
		}
		if n, err = unix.Getxattr(path, name, buffer); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		attributes[name] = bytes.Clone(buffer[:n])
	}
	return attributes, nil
}

// ACLDenies reports whether a file's ACL keeps a named user or any group from some rights, such as 0o4 for reading.
func ACLDenies(path string, rights fs.FileMode) (bool, error) {
	const header, entrySize, namedUser, owningGroup, namedGroup = 4, 8, 2, 4, 8
	attributes, err := readAttributes(path)
	acl := attributes[aclAttribute]
	for entry := range slices.Chunk(acl[min(header, len(acl)):], entrySize) {
		tag, has := binary.LittleEndian.Uint16(entry), fs.FileMode(binary.LittleEndian.Uint16(entry[2:]))
		if tag&(namedUser|owningGroup|namedGroup) != 0 && has&rights != rights {
			return true, nil
		}
	}
	return false, err
}

// setAttributes sets the ACL last, since it may take away the right to set the others.
func (f osFile) setAttributes(attributes map[string][]byte) error {
	for name, value := range attributes {
		if name != aclAttribute {
			if err := f.setAttribute(name, value); err != nil {
				return err
			}
		}
	}
	if acl, found := attributes[aclAttribute]; found {
		return f.setAttribute(aclAttribute, acl)
	}
	// The file may have inherited one from its directory.
	if err := unix.Fremovexattr(int(f.Fd()), aclAttribute); !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return err
	}
	return nil
}

// setAttribute leaves a value that is right already, such as a security label that this process may not set.
func (f osFile) setAttribute(name string, value []byte) error {
	found := make([]byte, len(value))
	if n, err := unix.Fgetxattr(int(f.Fd()), name, found); err == nil && n == len(value) && bytes.Equal(found, value) {
		return nil
	}
	if err := unix.Fsetxattr(int(f.Fd()), name, value, 0); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
