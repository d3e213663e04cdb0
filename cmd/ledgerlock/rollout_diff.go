package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/rogpeppe/go-internal/diff"
)

// objectDiff is how one object would change. One that changes as an earlier one does has only SameAs, which names that.
type objectDiff struct {
	Object  string `json:"object"`
	Creates bool   `json:"creates,omitzero"`
	Diff    string `json:"diff,omitzero"`
	SameAs  string `json:"same_as,omitzero"`
}

// diffPrinter returns the function that prints --diff. Thousands of objects may change alike, so it prints each diff once.
func (c *invocation) diffPrinter() func(object string, before, after []byte) {
	first := map[[sha256.Size]byte]string{}
	return func(object string, before, after []byte) {
		d := objectDiff{Object: object, Creates: before == nil, Diff: hunks(before, after)}
		text := "change " + quote(object)
		if d.Creates {
			text = "create " + quote(object)
		}
		sum := sha256.Sum256([]byte(d.Diff))
		switch d.SameAs = first[sum]; {
		case d.Diff == "":
			text += ": the contents stay the same"
		case d.SameAs != "":
			d.Diff, text = "", text+": as "+quote(d.SameAs)
		default:
			first[sum] = object
			text += "\n" + strings.TrimSuffix(strings.NewReplacer("\t", "    ", "\r", "^M").Replace(d.Diff), "\n")
		}
		if err := c.print(c.cmd, d, text); err != nil {
			note(c.cmd, "%v", err)
		}
	}
}

// hunks returns a unified diff, without the lines that name its files.
func hunks(before, after []byte) string {
	isText := func(contents []byte) bool { return !bytes.Contains(contents, []byte{0}) }
	switch {
	case bytes.Equal(before, after):
		return ""
	case !isText(before) || !isText(after):
		return fmt.Sprintf("binary: %d bytes with SHA-256 %x become %d bytes with SHA-256 %x\n", len(before), sha256.Sum256(before), len(after), sha256.Sum256(after))
	}
	unified := string(diff.Diff("a", before, "b", after))
	return unified[strings.Index(unified, "@@"):]
}
