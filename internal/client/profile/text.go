package profile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFile bounds a profile, a key or a certificate, in bytes.
const MaxFile = 4 << 20

// ReadFile reads a file, and stops just past the limit.
func ReadFile(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, limit+1))
	if int64(len(data)) > limit {
		return nil, fmt.Errorf("%s is over the limit of %d bytes", path, limit)
	}
	return data, err
}

// ParseFile reads a small file, and names it in any error.
func ParseFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := ReadFile(path, MaxFile)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// Text turns a file as people save it, with a byte order mark or any line ends, into UTF-8 with plain line ends.
func Text(data []byte) []byte {
	text, _ := io.ReadAll(Decoded(bytes.NewReader(data))) // The decoder replaces what it can't decode.
	return []byte(lineEnds.Replace(string(text)))
}

// Decoded reads text that may start with a byte order mark, as UTF-8 without one.
func Decoded(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// DecodeTOML reads TOML as people save it. An unknown field is an error.
// Errors name the line, and never quote it, since it may hold a key.
func DecodeTOML(data []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(Text(data))).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		key, hint := unknown.Errors[0].Key(), ""
		if len(key) > 1 {
			hint = " (a field of the whole file must come before its first table)"
		}
		return fmt.Errorf("line %d: unknown field %q%s", line, strings.Join(key, "."), hint)
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		cause := strings.TrimPrefix(syntax.Error(), "toml: ")
		if m := wrongType.FindStringSubmatch(cause); m != nil && typeNames[m[1]] != "" {
			cause = "the value must be " + typeNames[m[1]]
		} else if lines := strings.Split(string(Text(data)), "\n"); line <= len(lines) && strings.ContainsAny(lines[line-1], "\u00a0“”‘’") {
			cause = "it has a no-break space or a curly quote, as a word processor puts in: type a plain one"
		}
		return fmt.Errorf("line %d: %s", line, cause)
	}
	return err
}

var (
	wrongType = regexp.MustCompile(`^cannot decode .* of type \*?(\S+)$`)
	typeNames = map[string]string{
		"int": "a whole number, without quotes", "bool": "true or false, without quotes",
		"string": "text in quotes", "[]string": `a list, such as ["a", "b"]`,
	}
)
