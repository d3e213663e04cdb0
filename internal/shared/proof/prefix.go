package proof

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// CutsWord reports whether a prefix ends within one of a name's numbers or runs of letters, as site/2 does in site/20.
func CutsWord(prefix, name string) bool {
	rest, covers := strings.CutPrefix(name, prefix)
	last, _ := utf8.DecodeLastRuneInString(prefix)
	next, _ := utf8.DecodeRuneInString(rest)
	return covers && (unicode.IsDigit(last) && unicode.IsDigit(next) || unicode.IsLetter(last) && unicode.IsLetter(next))
}
