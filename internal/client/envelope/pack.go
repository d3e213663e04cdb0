package envelope

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// The same files must give the same bundle on any machine, so packing takes from the disk only what git keeps: names, data,
// and whether the owner may run a file. Any other mode is a fact that the directory states in its ModesFile.

// ModesFile has lines of a mode, or "secret" for 0600, and a pattern. The last line that fits a file counts. It is not packed.
const ModesFile = ".ledgerlock-modes"

const plainMode, programMode, secretMode fs.FileMode = 0o644, 0o755, 0o600

// isLitter reports whether a name is git's, or one that a desktop adds unasked.
func isLitter(name string) bool {
	return slices.Contains([]string{".git", ".ds_store", "__macosx", "thumbs.db", "desktop.ini"}, strings.ToLower(name)) || strings.HasPrefix(name, "._")
}

// Pack returns the bundle of a directory's files.
func Pack(dir string) ([]byte, error) {
	p := packer{dir: dir, spellings: map[string]string{}}
	err := p.readModes()
	if err == nil {
		err = p.add("")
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
}

type modeRule struct {
	line    int
	mode    fs.FileMode
	pattern string
	used    bool
}

// at does not clean the path, since a ".." in the directory's may follow a link.
func (p *packer) at(name string) string {
	return p.dir + string(filepath.Separator) + filepath.FromSlash(name)
}

func (p *packer) readModes() error {
	switch info, err := os.Lstat(p.at(ModesFile)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular() || info.Size() > MaxSize:
		return fmt.Errorf("%s must be a plain file of at most %d bytes", ModesFile, MaxSize)
	}
	data, err := os.ReadFile(p.at(ModesFile))
	for i, line := range strings.Split(string(profile.Text(data)), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		word := strings.Fields(line)[0]
		r := modeRule{line: i + 1, mode: secretMode, pattern: strings.TrimSpace(line[len(word):])}
		if word != "secret" {
			mode, _ := strconv.ParseUint(word, 8, 32) // What is no number gives a mode that is refused.
			r.mode = fs.FileMode(mode)
		}
		if _, bad := path.Match(r.pattern, ""); bad != nil || r.pattern == "" || checkMode(r.mode) != nil {
			return fmt.Errorf("%s, line %d: give the word secret, or a mode from 0400 to 0777, and then a pattern such as tls/*.key", ModesFile, r.line)
		}
		p.rules = append(p.rules, r)
	}
	return err
}

// fits goes by the rules of .gitignore, without "**" and "!". A pattern covers all that is in a directory which it fits.
func (r *modeRule) fits(name string) bool {
	pattern := strings.TrimSuffix(r.pattern, "/")
	anchored := strings.Contains(pattern, "/")
	pattern = strings.TrimPrefix(strings.TrimPrefix(pattern, "./"), "/")
	for ; name != "."; name = path.Dir(name) {
		subject := name
		if !anchored {
			subject = path.Base(name)
		}
		if matched, _ := path.Match(pattern, subject); matched {
			return true
		}
	}
	return false
}

// add takes in a directory, whose name is empty or ends with a slash.
func (p *packer) add(dir string) error {
	entries, err := os.ReadDir(p.at(dir))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := dir + entry.Name()
		if isLitter(entry.Name()) || name == ModesFile {
			continue
		}
		switch err = p.checkName(name); {
		case err != nil:
		case entry.IsDir():
			err = p.add(name + "/")
		case entry.Type().IsRegular():
			err = p.addFile(name, entry)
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
	case path.Base(name) == ModesFile:
		return fmt.Errorf("%q counts only at the top of the directory", name)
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

func (p *packer) addFile(name string, entry fs.DirEntry) error {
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
		if why := p.looksSecret(f, info.Mode()); why != "" {
			return fmt.Errorf("%q %s: say what its mode is to be, with the line \"secret %s\" or \"0644 %[3]s\" in %s", name, why, literal(name), ModesFile)
		}
		if f.Mode = plainMode; info.Mode()&0o100 != 0 {
			f.Mode = programMode
		}
	}
	p.files = append(p.files, f)
	return nil
}

var privateKey = regexp.MustCompile(`-----BEGIN [A-Z ]*PRIVATE KEY`)

// looksSecret gives a reason not to let everyone read a file unasked, or "". A umask closes a file's directory too, so it is none.
func (p *packer) looksSecret(f File, onDisk fs.FileMode) string {
	if bytes.Contains(f.Data, []byte("PRIVATE KEY")) && privateKey.Match(f.Data) {
		return "holds a private key"
	}
	if onDisk&0o004 == 0 {
		if dir, err := os.Stat(p.at(path.Dir(f.Path))); err == nil && dir.Mode()&0o004 != 0 {
			return "is closed to other users, which git would not keep"
		}
	}
	return ""
}

var patternSigns = regexp.MustCompile(`[*?\[]`)

// literal returns the pattern that fits just one path.
func literal(name string) string {
	pattern := "/" + patternSigns.ReplaceAllString(name, `\$0`)
	if trimmed := strings.TrimSpace(pattern); trimmed != pattern {
		return trimmed + strings.Repeat("?", len([]rune(pattern[len(trimmed):])))
	}
	return pattern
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
		file, err := root.OpenFile(f.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, secretMode)
		if err != nil {
			return err
		}
		_, err = file.Write(f.Data)
		return errors.Join(err, file.Chmod(f.Mode), file.Close())
	}
	var modes []byte
	for _, f := range files {
		if f.Mode != plainMode || privateKey.Match(f.Data) {
			modes = fmt.Appendf(modes, "%04o %s\n", uint32(f.Mode), literal(f.Path))
		}
		if err := write(f); err != nil {
			return err
		}
	}
	if modes == nil {
		return nil
	}
	return write(File{ModesFile, plainMode, modes})
}
