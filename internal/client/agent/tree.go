package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// An agent with --dir keeps a tree in the file's place. To the machine, and to most of the driver, that is a file whose contents
// are the tree's encoding, and which is replaced by exchanging two directories. Its copies are trees too,
// and it also keeps the directory that a trial displaces (displaced.go).
//
// A tree that an agent could have written is encoded as its bundle. Any other, such as the factory's with its links, has an
// encoding that only this file knows, and that no version can have. So every difference from a bundle changes the SHA-256.
// The top directory's own access is no part of the encoding. Like a file's, it is kept.

// node is what lies at one path of a tree. A directory is left out if it has entries, and the mode and owner that the agent would give it.
type node struct {
	Path []byte // This need not be UTF-8.
	Mode fs.FileMode
	// Owner is nil if it is the top directory's.
	Owner *owner
	// Data is a file's, or the place that a link leads to.
	Data []byte
}

type owner struct{ User, Group int }

const (
	dirMode = fs.ModeDir | 0o755
	// notRestorable is the mode of what the agent could not write again: a special file, one that it can't read, or one past the limits.
	notRestorable = fs.ModeIrregular
)

// treeReader reads a tree, up to the limits of a bundle.
type treeReader struct {
	top           owner
	nodes         []node
	entries, size int64
}

// readTree returns the encoding of the tree at a path. That of an empty directory is empty.
func readTree(dir string) ([]byte, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	info, err := root.Stat(".")
	if err != nil {
		return nil, err
	}
	r := treeReader{top: ownerOf(info)}
	if err := r.addEntries(root, ""); err != nil {
		return nil, err
	}
	return encodeTree(r.nodes), nil
}

// addEntries takes in a directory, whose path is empty or ends with a slash.
func (r *treeReader) addEntries(dir *os.Root, prefix string) error {
	f, err := dir.Open(".")
	if err != nil {
		return err
	}
	names, err := f.Readdirnames(envelope.MaxEntries + 1)
	_ = f.Close() // Nothing was written.
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if r.entries > envelope.MaxEntries {
			break
		}
		r.entries++
		if err := r.add(dir, prefix, name); err != nil {
			r.nodes = append(r.nodes, node{Path: []byte(prefix + name), Mode: notRestorable})
		}
	}
	return nil
}

var errNotRestorable = errors.New("the agent could not put it back")

func (r *treeReader) add(dir *os.Root, prefix, name string) error {
	info, err := dir.Lstat(name)
	if err != nil || r.entries > envelope.MaxEntries {
		return errNotRestorable
	}
	n := node{Path: []byte(prefix + name), Mode: info.Mode()}
	if o := ownerOf(info); o != r.top {
		n.Owner = &o
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		below, err := dir.OpenRoot(name)
		if err != nil {
			return err
		}
		defer below.Close()
		before := r.entries
		if err := r.addEntries(below, prefix+name+"/"); err != nil || r.entries > before && n.Mode == dirMode && n.Owner == nil {
			return err
		}
	case fs.ModeSymlink:
		var to string
		to, err = dir.Readlink(name)
		n.Data = []byte(to)
	case 0:
		if r.size+info.Size() > envelope.MaxSize {
			return errNotRestorable
		}
		r.size += info.Size()
		n.Data, err = readAtMost(dir.OpenFile, name, info.Size())
	default:
		return errNotRestorable
	}
	if err == nil {
		r.nodes = append(r.nodes, n)
	}
	return err
}

// readAtMost reads a file that was just seen to be regular. It does not wait if a pipe has taken that one's place.
func readAtMost(open func(string, int, fs.FileMode) (*os.File, error), name string, size int64) ([]byte, error) {
	f, err := open(name, os.O_RDONLY|noWaiting, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errNotRestorable
	}
	data := make([]byte, size)
	_, err = io.ReadFull(f, data)
	return data, err
}

func encodeTree(nodes []node) []byte {
	if len(nodes) == 0 {
		return []byte{}
	}
	if !slices.ContainsFunc(nodes, func(n node) bool { return n.Owner != nil }) {
		files := make([]envelope.File, len(nodes))
		for i, n := range nodes {
			files[i] = envelope.File{Path: string(n.Path), Mode: n.Mode, Data: n.Data}
		}
		if bundle, err := envelope.Bundle(files); err == nil {
			return bundle
		}
	}
	data, _ := json.Marshal(nodes) // A node has no field that can fail to encode.
	return data
}

// decodeTree returns the nodes of an encoding. A directory comes after what it holds.
func decodeTree(contents []byte) (nodes []node, err error) {
	if len(contents) == 0 {
		return nil, nil
	} else if !envelope.Is(contents) {
		err = json.Unmarshal(contents, &nodes)
		return nodes, err
	}
	e, err := envelope.Open(contents)
	for _, f := range e.Files {
		nodes = append(nodes, node{Path: []byte(f.Path), Mode: f.Mode, Data: f.Data})
	}
	return nodes, err
}

// checkRestorable refuses a tree that the agent could not go back to.
func checkRestorable(contents []byte) error {
	nodes, err := decodeTree(contents)
	if i := slices.IndexFunc(nodes, func(n node) bool { return n.Mode == notRestorable }); i >= 0 {
		return fmt.Errorf("%q is a special file, can't be read, or is past the limit of %d bytes in %d files and directories",
			nodes[i].Path, envelope.MaxSize, envelope.MaxEntries)
	}
	return err
}

// describeDrift names the first few paths at which a tree differs from the one that it should be.
func describeDrift(wanted, found []byte) string {
	const named = 5
	asFiles := func(contents []byte) (files []envelope.File) {
		nodes, _ := decodeTree(contents) // The agent has made or checked both.
		for _, n := range nodes {
			if n.Owner != nil {
				n.Mode |= fs.ModeIrregular // Any bit will do that makes it differ.
			}
			files = append(files, envelope.File{Path: string(n.Path), Mode: n.Mode, Data: n.Data})
		}
		slices.SortFunc(files, func(a, b envelope.File) int { return strings.Compare(a.Path, b.Path) })
		return files
	}
	var parts []string
	changes := slices.Collect(envelope.Changes(asFiles(wanted), asFiles(found)))
	for _, c := range changes[:min(len(changes), named)] {
		verb := c.Verb()
		if c.Before == nil && c.After.Mode.IsDir() {
			verb = "added or changed"
		}
		parts = append(parts, fmt.Sprintf("%.100q was %s", c.Path, verb))
	}
	if len(changes) > named {
		parts = append(parts, fmt.Sprintf("and %d more", len(changes)-named))
	}
	return strings.Join(parts, ", ")
}

// makeTree writes a tree under a new name in a directory. It calls flush on each file and directory once that is complete.
// The top directory gets an access, or else is the agent's alone. It gets that first, so the rest inherits its label and its default ACL.
func makeTree(parent *os.Root, name string, contents []byte, access *host.Access, flush func(*os.File) error) error {
	nodes, err := decodeTree(contents)
	if err != nil {
		return err
	}
	if err := parent.Mkdir(name, 0o700); err != nil {
		return err
	}
	root, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer root.Close()
	top, err := root.Open(".")
	if err != nil {
		return err
	}
	defer top.Close()
	if access != nil {
		if err := access.ApplyToOpen(top); err != nil {
			return err
		}
	}
	info, err := top.Stat()
	if err != nil {
		return err
	}
	w := treeWriter{root, ownerOf(info), flush}
	if err := top.Chmod(info.Mode() | 0o700); err != nil {
		return err
	}
	for _, n := range withDirectories(nodes) {
		if err := w.write(n); err != nil {
			return err
		}
	}
	return errors.Join(top.Chmod(info.Mode()), flush(top))
}

// withDirectories adds the directories that an encoding leaves out, and puts each after what it holds.
func withDirectories(nodes []node) []node {
	listed := map[string]bool{".": true}
	for _, n := range nodes {
		listed[string(n.Path)] = true
	}
	for i := 0; i < len(nodes); i++ {
		if dir := path.Dir(string(nodes[i].Path)); !listed[dir] {
			listed[dir], nodes = true, append(nodes, node{Path: []byte(dir), Mode: dirMode})
		}
	}
	slices.SortFunc(nodes, func(a, b node) int { return bytes.Compare(b.Path, a.Path) })
	return nodes
}

// treeWriter works within a root, so no path and no link that another user makes meanwhile can lead it elsewhere.
type treeWriter struct {
	root  *os.Root
	top   owner
	flush func(*os.File) error
}

func (w treeWriter) write(n node) error {
	name, o := string(n.Path), w.top
	if n.Owner != nil {
		o = *n.Owner
	}
	if err := w.root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	var f *os.File
	var err error
	switch n.Mode.Type() {
	case fs.ModeSymlink:
		return errors.Join(w.root.Symlink(string(n.Data), name), w.root.Lchown(name, o.User, o.Group))
	case fs.ModeDir:
		if err = w.root.MkdirAll(name, 0o700); err == nil {
			f, err = w.root.Open(name)
		}
	case 0:
		f, err = w.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	default:
		err = fmt.Errorf("%q: %w", name, errNotRestorable)
	}
	if err != nil {
		return err
	}
	defer f.Close() // A flush that has succeeded leaves no error for this to find.
	if n.Mode.IsRegular() {
		if _, err := f.Write(n.Data); err != nil {
			return err
		}
	}
	return errors.Join(f.Chown(o.User, o.Group), f.Chmod(n.Mode), w.flush(f))
}

// replaceTree puts a tree in a directory's place, atomically and durably, and removes what was there.
func (t *target) replaceTree(dir, temporary string, contents []byte, reached func(step string)) error {
	if err := t.exchangeTree(dir, temporary, contents, reached); err != nil {
		return err
	}
	_ = t.discard(temporary) // The next change meets any error.
	return nil
}

// exchangeTree makes a tree beside a directory, and exchanges the two, atomically and durably.
func (t *target) exchangeTree(dir, staged string, contents []byte, reached func(step string)) error {
	beside := host.DirAt(filepath.Dir(dir))
	// An exchange that a kill has left unsynced could be undone after its old tree has gone.
	if exists(staged) {
		if err := t.disk.sync(beside); err != nil {
			return err
		}
	}
	if err := errors.Join(t.discard(staged), checkMounts(dir)); err != nil {
		return err
	}
	parent, err := os.OpenRoot(beside.String())
	if err != nil {
		return err
	}
	defer parent.Close()
	reached("created")
	if err = makeTree(parent, filepath.Base(staged), contents, t.access, t.disk.flush); err == nil {
		err = checkTree(staged, contents)
	}
	if err == nil {
		reached("written")
		err = t.disk.exchange(staged, dir)
	}
	if err != nil {
		_ = removeTree(staged) // The first error is the one that matters.
		return err
	}
	reached("renamed")
	if dir == t.path {
		t.takeAccess(dir)
	}
	return t.disk.sync(beside)
}

// checkTree keeps the agent from repairing, once a second, what its file system can't hold.
func checkTree(dir string, contents []byte) error {
	found, err := readTree(dir)
	if err == nil && !bytes.Equal(found, contents) {
		err = fmt.Errorf("its file system does not keep these names, modes or owners: %s", describeDrift(contents, found))
	}
	return err
}

// dropTree removes a tree from a directory, atomically and durably.
func (t *target) dropTree(dir, name, temporary string) error {
	staged := filepath.Join(dir, temporary)
	err := errors.Join(t.disk.sync(host.DirAt(dir)), checkMounts(filepath.Join(dir, name)))
	if err == nil {
		err = t.discard(staged)
	}
	if err == nil && exists(filepath.Join(dir, name)) {
		err = t.disk.exchange(filepath.Join(dir, name), staged)
	}
	if err == nil {
		err = t.disk.sync(host.DirAt(dir))
	}
	if err == nil {
		_ = t.discard(staged) // The next change meets any error.
	}
	return err
}

// vacate frees a temporary name. What the agent may not remove, such as a directory that root has added, is moved aside,
// since it must not hold up a change, or going back.
func vacate(dir string) error {
	if !exists(dir) || removeTree(dir) == nil {
		return nil
	}
	return moveAside(dir)
}

const asideInfix = "-left-"

func moveAside(dir string) error {
	for n := 1; ; n++ {
		if aside := fmt.Sprint(dir, asideInfix, n); !exists(aside) {
			return os.Rename(dir, aside)
		}
	}
}

// removeTree is os.RemoveAll for a tree that may have read-only directories. It removes nothing if another file system is mounted in it.
func removeTree(dir string) error {
	if err := checkMounts(dir); err != nil {
		return err
	}
	if os.RemoveAll(dir) == nil {
		return nil
	}
	if root, err := os.OpenRoot(filepath.Dir(dir)); err == nil {
		defer root.Close()
		_ = fs.WalkDir(root.FS(), filepath.Base(dir), func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				_ = root.Chmod(name, 0o700) // The removal meets any error.
			}
			return nil
		})
	}
	return os.RemoveAll(dir)
}

// checkMounts refuses a tree that is a mount point, or has one. That would move with the old tree, and its files would be removed.
func checkMounts(dir string) error {
	return filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		if err == nil && isMountPoint(name) {
			return fmt.Errorf("%s is a mount point: in a container, mount the directory above the agent's", name)
		}
		return nil // Whatever comes next meets any error.
	})
}
