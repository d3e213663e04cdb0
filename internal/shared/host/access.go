package host

import (
	"fmt"
	"io/fs"
)

// Access is who may use a file of this machine: its owner, its mode, and its extended attributes, which include its ACL.
type Access struct {
	info       fs.FileInfo
	attributes map[string][]byte
}

// ReadAccess completes what Stat said about the file at path.
func ReadAccess(path string, info fs.FileInfo) (*Access, error) {
	attributes, err := readAttributes(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the extended attributes of %s: %w", path, err)
	}
	return &Access{info, attributes}, nil
}

// Apply gives a file from Create this access. It uses the open file, since its name could be made to lead elsewhere.
//
// No step lets in anyone whom the last shuts out. The file starts with mode 0600, which also disables the entries of
// an ACL that it has inherited from its directory. The mode comes last, because it would enable those, and because
// without its ACL the mode's group bits would be the group's rights, where they are meant as the ACL's mask.
func (a *Access) Apply(f File) error {
	file := f.(osFile)
	err := file.chownLike(a.info)
	if err == nil {
		err = file.setAttributes(a.attributes)
	}
	if err == nil {
		err = file.Chmod(a.info.Mode())
	}
	if err != nil {
		return fmt.Errorf("cannot keep its owner, mode and extended attributes: %w", err)
	}
	return nil
}
