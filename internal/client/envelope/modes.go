package envelope

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// A rule that is not followed leaves a secret open. So each one that is unsupported, fits nothing or would not be read is an error.

// ModesFile has lines of a mode, or "secret" for 0600, and a pattern. The last line that fits a file counts. It is not packed.
const ModesFile = ".ledgerlock-modes"

// openTop is the line which says that a closed top directory, such as a temporary one, makes no file secret.
const openTop = "0755 /"

type modeRule struct {
	line    int
	mode    fs.FileMode
	pattern string
	used    bool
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
		if strings.Join(strings.Fields(line), " ") == openTop {
			p.topIsOpen = true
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
		if sign := unsupported.FindString(escaped.ReplaceAllString(r.pattern, "x")); sign != "" {
			return fmt.Errorf("%s, line %d: %q is not supported in a pattern. One with no slash, such as *.env, fits at any depth", ModesFile, r.line, sign)
		}
		p.rules = append(p.rules, r)
	}
	return err
}

// fits goes by the rules of .gitignore, without "**", "!" and named classes. A pattern covers all that is in a directory which it fits.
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

// These find what .gitignore would read otherwise than path.Match, once the escaped characters are out of the way.
var escaped, unsupported = regexp.MustCompile(`\\.`), regexp.MustCompile(`^!|\*\*|\[[!:]`)

// modesName fits the names under which an editor or a slip may have saved a ModesFile.
var modesName = regexp.MustCompile(`(?i)^\.?ledgerlock[-_.]modes`)

func errUnread(name string) error {
	return fmt.Errorf("%q would not be read: the modes count only at the top of each packed directory, in %s", name, ModesFile)
}

// CheckNoModes refuses a ModesFile in a directory that is not packed itself, or in any above it.
func CheckNoModes(dir string) error {
	dir, err := filepath.Abs(dir)
	for last := ""; err == nil && dir != last; last, dir = dir, filepath.Dir(dir) {
		if _, absent := os.Lstat(filepath.Join(dir, ModesFile)); absent == nil {
			return errUnread(filepath.Join(dir, ModesFile))
		}
	}
	return err
}

// checkAbove looks above the directory as it is named, and above where that leads.
func (p *packer) checkAbove() error {
	named, err := filepath.Abs(p.dir)
	if err != nil {
		return err
	}
	found, err := filepath.EvalSymlinks(p.dir)
	if err == nil && found != p.dir {
		err = CheckNoModes(filepath.Join(found, ".."))
	}
	return cmp.Or(err, CheckNoModes(filepath.Dir(named)))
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
