package envelope

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// The same files must give the same bundle on any machine, so packing takes from the disk only what git keeps: names, data,
// and whether the owner may run a file. Any other mode is a fact that the directory states in its ModesFile.

const plainMode, programMode, secretMode fs.FileMode = 0o644, 0o755, 0o600

// isLitter reports whether a name is git's, or one that a desktop adds unasked.
func isLitter(name string) bool {
	return slices.Contains([]string{".git", ".ds_store", "__macosx", "thumbs.db", "desktop.ini"}, strings.ToLower(name)) || strings.HasPrefix(name, "._")
}

// Pack returns the bundle of a directory's files.
func Pack(dir string) ([]byte, error) {
	p := packer{dir: dir, spellings: map[string]string{}, top: everyone}
	err := cmp.Or(p.readModes(), p.checkAbove())
	if err == nil {
		err = p.add("", everyone)
	}
	if err == nil {
		err = p.checkReaders()
	}
	for _, r := range p.rules {
		if err == nil && !r.used { // A slip in a pattern must not leave a secret unmarked.
			err = fmt.Errorf("%s, line %d: no file fits %q", ModesFile, r.line, r.pattern)
		}
	}
	var bundle []byte
	if err == nil {
		bundle, err = Bundle(p.files)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot pack %q: %w", dir, err)
	}
	return bundle, nil
}

type packer struct {
	dir       string
	rules     []modeRule
	files     []File
	size      int64
	spellings map[string]string // This has each path so far, by its lower case.
	unruled   []unruledFile
	top       readers // These can enter the top directory.
	topIsOpen bool    // The ModesFile says that its mode keeps no secret.
	allowed   readers // The umask has let these read something.
}

// at does not clean the path, since a ".." in the directory's may follow a link.
func (p *packer) at(name string) string {
	return p.dir + string(filepath.Separator) + filepath.FromSlash(name)
}

// add takes in a directory, whose name is empty or ends with a slash. The readers are those who can reach it from the top.
func (p *packer) add(dir string, through readers) error {
	entries, err := os.ReadDir(p.at(dir))
	if err != nil {
		return err
	}
	info, err := os.Stat(p.at(dir))
	if err != nil {
		return err
	}
	own, err := p.readersOf(dir, info)
	if err != nil {
		return err
	}
	switch {
	case dir != "":
		through &= own
	case !p.topIsOpen:
		p.top = own
	}
	for _, entry := range entries {
		name := dir + entry.Name()
		if isLitter(entry.Name()) || name == ModesFile {
			continue
		}
		switch err = p.checkName(name); {
		case err != nil:
		case entry.IsDir():
			err = p.add(name+"/", through)
		case entry.Type().IsRegular():
			err = p.addFile(name, entry, through)
		default:
			err = fmt.Errorf("%q is a link or a special file, and a bundle holds only plain files", name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkName also refuses the names that a checkout on macOS or Windows would change or merge.
func (p *packer) checkName(name string) error {
	lower := strings.ToLower(name)
	switch err := checkPath(name); {
	case modesName.MatchString(path.Base(name)):
		return errUnread(name)
	case err != nil:
		return fmt.Errorf("%.200q can't be in a bundle: %w", name, err)
	case !norm.NFC.IsNormalString(name):
		return fmt.Errorf("%+q is spelled with combining characters, as macOS may save it: rename it to %+q", name, norm.NFC.String(name))
	case p.spellings[lower] != "":
		return fmt.Errorf("%q and %q differ only in case, so some machines would see only one of them", p.spellings[lower], name)
	case len(p.spellings) == MaxEntries:
		return errTooMany
	}
	p.spellings[lower] = name
	return nil
}

func (p *packer) addFile(name string, entry fs.DirEntry, through readers) error {
	info, err := entry.Info()
	if err != nil {
		return err
	}
	if p.size += info.Size(); p.size > MaxSize {
		return fmt.Errorf("with %q it is too large: %w", name, errTooLarge)
	}
	f := File{Path: name}
	if f.Data, err = os.ReadFile(p.at(name)); err != nil {
		return err
	}
	for i := range p.rules {
		if r := &p.rules[i]; r.fits(name) {
			f.Mode, r.used = r.mode, true
		}
	}
	if f.Mode == 0 {
		if holdsPrivateKey(f.Data) {
			return errNeedsMode(name, "holds a private key")
		}
		own, err := p.readersOf(name, info)
		if err != nil {
			return err
		}
		p.unruled = append(p.unruled, unruledFile{name, own & through})
		if f.Mode = plainMode; info.Mode()&0o100 != 0 {
			f.Mode = programMode
		}
	}
	p.files = append(p.files, f)
	return nil
}

// Unpack writes a bundle's files to a new directory, which only its owner may enter. Packing that gives the same bundle.
func Unpack(files []File, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	write := func(f File) error {
		if err := root.MkdirAll(path.Dir(f.Path), 0o700); err != nil {
			return err
		}
		for sub := path.Dir(f.Path); sub != "."; sub = path.Dir(sub) { // A closed one would say that its files are secret.
			if err := root.Chmod(sub, programMode); err != nil {
				return err
			}
		}
		file, err := root.OpenFile(f.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, secretMode)
		if err != nil {
			return err
		}
		_, err = file.Write(f.Data)
		return errors.Join(err, file.Chmod(f.Mode), file.Close())
	}
	modes := []byte(openTop + "\n")
	for _, f := range files {
		if f.Mode != plainMode || holdsPrivateKey(f.Data) {
			modes = fmt.Appendf(modes, "%04o %s\n", uint32(f.Mode), literal(f.Path))
		}
		if err := write(f); err != nil {
			return err
		}
	}
	return write(File{ModesFile, plainMode, modes})
}
