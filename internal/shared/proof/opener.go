package proof

import (
	"cmp"
	"strconv"
	"strings"
)

// A shard keeps each name's last Open of an object, and each state directory's, as an opener: a row with a fence and no version, which is stored and copied
// as an object is. Its name is not UTF-8, so no request can be about it. It has the locator of its object, and so stays in that one's shard.

const openerMark = "\xff"

// Opener returns the name of the row that has an author's last Open of an object.
func Opener(object, author string) string { return openerMark + author + openerMark + object }

// TokenDirectory has the bits of an Open's token that name its state directory.
const TokenDirectory uint64 = (1<<24 - 1) << 40

// DirectoryOpener is Opener for the state directory that a token names. No author's name has the mark in it.
func DirectoryOpener(object string, token uint64) string {
	return Opener(object, openerMark+strconv.FormatUint(token>>40, 16))
}

// IsOpener reports whether a stored name is that of an opener.
func IsOpener(name string) bool { return strings.HasPrefix(name, openerMark) }

// ObjectOf returns the object that a stored name belongs to. That is the name itself, unless it is an opener's.
func ObjectOf(name string) string {
	if !IsOpener(name) {
		return name
	}
	return name[strings.LastIndex(name, openerMark)+len(openerMark):]
}

// Compare orders an object's fences by when they were taken.
func (w Writer) Compare(other Writer) int {
	return cmp.Or(cmp.Compare(w.Epoch, other.Epoch), cmp.Compare(w.Number, other.Number))
}
