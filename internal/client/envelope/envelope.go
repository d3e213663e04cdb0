// Package envelope defines the contents that are more than one plain file: a bundle of files, and contents with an approval.
//
// Nodes know nothing of envelopes. Each begins with a zero byte and the words "ledgerlock envelope", which no text file does,
// and which makes git leave its line ends alone. It goes on in one of two ways:
//
//	1 files                       1 approved LENGTH
//	MODE LENGTH PATH              APPROVAL
//	DATA                          PAYLOAD
//	... more files, by path
//	end
//
// The payload of an approval is a bundle or a plain file, exactly as it would be committed without one.
// Contents that begin like an envelope are never taken for a plain file, so one that is damaged, or of a later format, is refused.
// A set of files has only one encoding, so its SHA-256 stands for the set.
package envelope

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	magic     = "\x00ledgerlock envelope "
	bundleEnd = "end\n"

	// MaxSize bounds an envelope. Nothing in it is compressed, so this also bounds what it unpacks to.
	MaxSize = proof.MaxContents
	// MaxEntries bounds a bundle's files and directories together.
	MaxEntries = 1000
	// A path has at most MaxPath bytes, and each of its parts maxName.
	MaxPath, maxName = 1024, 255
)

var (
	bundleStart   = fmt.Sprintf("%s%d files\n", magic, pb.EnvelopeFormat)
	approvedStart = fmt.Sprintf("%s%d approved ", magic, pb.EnvelopeFormat)

	errDamaged = errors.New("the contents begin like an envelope, but it is damaged, or a later release has made it")
)

// File is a file of a bundle.
type File struct {
	// Path has slashes, and is relative to the bundle's directory.
	Path string
	Mode fs.FileMode
	Data []byte
}

// IsSecret reports whether other users may not read the file. No diff shows such a file.
func (f File) IsSecret() bool { return f.Mode&0o004 == 0 }

// Envelope is contents that have been taken apart. It shares their memory.
type Envelope struct {
	// Header is all that comes before the payload, and Approval is the part of that which package approval reads.
	// Both are nil if there is no approval.
	Header, Approval []byte
	// Payload is what an agent installs: a plain file, or the encoding of Files.
	Payload []byte
	// Files is nil unless the payload is a bundle.
	Files []File
}

// Is reports whether some contents begin like an envelope.
func Is(contents []byte) bool { return bytes.HasPrefix(contents, []byte(magic)) }

// Open takes any contents apart. Those of a plain file are their own payload.
func Open(contents []byte) (e Envelope, err error) {
	if Is(contents) && len(contents) > MaxSize {
		return Envelope{}, fmt.Errorf("the envelope has %d bytes, and the limit is %d", len(contents), MaxSize)
	}
	e.Payload = contents
	if rest, ok := bytes.CutPrefix(contents, []byte(approvedStart)); ok {
		length, rest, _ := bytes.Cut(rest, []byte("\n"))
		if e.Approval, e.Payload, ok = cutData(rest, string(length)); !ok {
			return Envelope{}, errDamaged
		}
		e.Header = contents[:len(contents)-len(e.Payload)]
	}
	if Is(e.Payload) {
		if e.Files, err = parseBundle(e.Payload); err != nil {
			return Envelope{}, err
		}
	}
	return e, nil
}

// Approved returns a payload with an approval before it.
func Approved(approval, payload []byte) []byte {
	return slices.Concat(fmt.Appendf(nil, "%s%d\n", approvedStart, len(approval)), approval, []byte("\n"), payload)
}

// cutData takes so many bytes, and the line end that follows them.
func cutData(from []byte, length string) (data, rest []byte, ok bool) {
	n, err := strconv.Atoi(length)
	if err != nil || n < 0 || n >= len(from) || strconv.Itoa(n) != length || from[n] != '\n' {
		return nil, nil, false
	}
	return from[:n:n], from[n+1:], true
}

func parseBundle(contents []byte) (files []File, _ error) {
	rest, ok := bytes.CutPrefix(contents, []byte(bundleStart))
	for ok && string(rest) != bundleEnd && len(files) <= MaxEntries {
		line, after, _ := bytes.Cut(rest, []byte("\n"))
		fields := strings.SplitN(string(line), " ", 3)
		mode, err := strconv.ParseUint(fields[0], 8, 32)
		if err != nil || len(fields) != 3 || len(fields[0]) != 4 {
			return nil, errDamaged
		}
		f := File{Path: fields[2], Mode: fs.FileMode(mode)}
		f.Data, rest, ok = cutData(after, fields[1])
		files = append(files, f)
	}
	if !ok {
		return nil, errDamaged
	}
	return files, check(files)
}

// Bundle encodes some files. It sorts them by their paths.
func Bundle(files []File) ([]byte, error) {
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	if err := check(files); err != nil {
		return nil, err
	}
	size := len(bundleStart) + len(bundleEnd)
	for _, f := range files {
		size += len("0644 1048576 \n\n") + len(f.Path) + len(f.Data)
	}
	bundle := append(make([]byte, 0, size), bundleStart...)
	for _, f := range files {
		bundle = fmt.Appendf(bundle, "%04o %d %s\n", uint32(f.Mode), len(f.Data), f.Path)
		bundle = append(append(bundle, f.Data...), '\n')
	}
	if bundle = append(bundle, bundleEnd...); len(bundle) > MaxSize {
		return nil, errTooLarge
	}
	return bundle, nil
}

var (
	errTooLarge = fmt.Errorf("a bundle has at most %d bytes, with its files' names", MaxSize)
	errTooMany  = fmt.Errorf("a bundle has at most %d files and directories", MaxEntries)
)

// check has all the rules for a bundle's files. They depend on no table that a later version of Unicode is likely to change.
func check(files []File) error {
	if len(files) == 0 {
		return errors.New("a bundle needs at least one file")
	}
	isFile := make(map[string]bool, len(files)) // A directory is there as false.
	for i, f := range files {
		if err := checkPath(f.Path); err != nil {
			return fmt.Errorf("%.200q can't be in a bundle: %w", f.Path, err)
		}
		if err := checkMode(f.Mode); err != nil {
			return fmt.Errorf("%q: %w", f.Path, err)
		}
		if i > 0 && files[i-1].Path >= f.Path {
			return fmt.Errorf("the bundle has %q twice, or out of order", f.Path)
		}
		isFile[f.Path] = true
		for dir := path.Dir(f.Path); dir != "."; dir = path.Dir(dir) {
			if isFile[dir] {
				return fmt.Errorf("the bundle has %q both as a file and as a directory", dir)
			}
			isFile[dir] = false
		}
		if len(isFile) > MaxEntries {
			return errTooMany
		}
	}
	return nil
}

func checkMode(mode fs.FileMode) error {
	if mode&^fs.ModePerm != 0 || mode&0o400 == 0 {
		return fmt.Errorf("its mode is %04o, but must be at most 0777, and let its owner read it", uint32(mode))
	}
	return nil
}

func checkPath(name string) error {
	switch {
	case len(name) > MaxPath:
		return fmt.Errorf("a path has at most %d bytes", MaxPath)
	case !utf8.ValidString(name):
		return errors.New("its name is not UTF-8")
	case !fs.ValidPath(name) || name == ".":
		return errors.New("its path must lead down from the directory, and have no empty part, and no . or .. in it")
	case strings.ContainsFunc(name, isHidden):
		return errors.New("its name has a backslash, or a control or invisible character")
	}
	for part := range strings.SplitSeq(name, "/") {
		if len(part) > maxName {
			return fmt.Errorf("a name has at most %d bytes", maxName)
		}
		if lower := strings.ToLower(part); lower == ".git" || strings.HasPrefix(lower, ".ledgerlock-") {
			return fmt.Errorf("the name %q is reserved", part)
		}
	}
	return nil
}

// isHidden reports whether a character could make a name look like another, or be a separator on Windows.
// The joiners are allowed, since some scripts need them.
func isHidden(r rune) bool {
	return r == '\\' || unicode.IsControl(r) || r > unicode.MaxASCII &&
		(unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp) || r == '\u200b' || r == '\u2060' || r == '\ufeff')
}
