package fleetcmd

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/rogpeppe/go-internal/diff"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// objectDiff is how one object would change. One that changes as an earlier one does has only SameAs, which names that.
type objectDiff struct {
	Object  string `json:"object"`
	Creates bool   `json:"creates,omitzero"`
	Diff    string `json:"diff,omitzero"`
	SameAs  string `json:"same_as,omitzero"`
}

const (
	// A diffPrinter gathers up to so many objects, or bytes of contents, and then works out their diffs side by side.
	diffsAtOnce, diffBytesAtOnce = 1024, 4 << 20
	// rememberedDiffs is how many different diffs it can refer back to.
	rememberedDiffs = 64 << 10
)

// diffPrinter prints --diff. Thousands of objects may change alike, so it prints each diff once.
type diffPrinter struct {
	*cli.Invocation
	bar          *cli.ProgressBar
	first        map[[sha256.Size]byte]string // This has the first object with each diff.
	pending      []pendingDiff
	pendingBytes int
	printed      int
}

type pendingDiff struct {
	object        string
	before, after []byte
	// These are worked out from the rest. The sum is zero if the contents stay the same.
	sum    [sha256.Size]byte
	output []byte
}

func newDiffPrinter(c *cli.Invocation, bar *cli.ProgressBar) *diffPrinter {
	return &diffPrinter{Invocation: c, bar: bar, first: map[[sha256.Size]byte]string{}}
}

// add takes the next object. Its diff may be printed only by the next flush.
func (p *diffPrinter) add(object string, before, after []byte) {
	p.pending = append(p.pending, pendingDiff{object: object, before: before, after: after})
	if p.pendingBytes += len(before) + len(after); len(p.pending) == diffsAtOnce || p.pendingBytes >= diffBytesAtOnce {
		p.flush()
		p.bar.Show("comparing", p.printed, 0)
	}
}

func (p *diffPrinter) flush() {
	var workers sync.WaitGroup
	for some := range slices.Chunk(p.pending, len(p.pending)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for i := range some {
				d := &some[i]
				diff := describeChange(d.before, d.after, false)
				if d.output = p.format(objectDiff{Object: d.object, Creates: d.before == nil, Diff: diff}); diff != "" {
					d.sum = sha256.Sum256([]byte(diff))
				}
			}
		})
	}
	workers.Wait()
	p.bar.Clear()
	out := bufio.NewWriterSize(p.Cmd.OutOrStdout(), 64<<10)
	for _, d := range p.pending {
		if first, seen := p.first[d.sum]; seen {
			d.output = p.format(objectDiff{Object: d.object, Creates: d.before == nil, SameAs: first})
		} else if d.sum != [sha256.Size]byte{} && len(p.first) < rememberedDiffs {
			p.first[d.sum] = d.object
		}
		_, _ = out.Write(d.output) // Flush returns any error.
	}
	if err := out.Flush(); err != nil {
		cli.Note(p.Cmd, "%v", err)
	}
	p.printed, p.pending, p.pendingBytes = p.printed+len(p.pending), nil, 0
}

// format returns the lines for one object.
func (p *diffPrinter) format(d objectDiff) []byte {
	if p.JSON {
		line, _ := json.Marshal(d) // It has nothing that can fail to encode.
		return append(line, '\n')
	}
	text := "change " + cli.Quote(d.Object)
	if d.Creates {
		text = "create " + cli.Quote(d.Object)
	}
	switch {
	case d.SameAs != "":
		text += ": as " + cli.Quote(d.SameAs)
	case d.Diff == "":
		text += ": the contents stay the same"
	default:
		text += "\n" + strings.TrimSuffix(visibleSpaces.Replace(d.Diff), "\n")
	}
	return append([]byte(cli.Harmless(text)), '\n')
}

var visibleSpaces = strings.NewReplacer("\t", "    ", "\r", "^M")

// describeChange returns the diff of two contents. It compares bundles file by file, and shows no line of a secret file unless it is asked to.
func describeChange(before, after []byte, showSecrets bool) string {
	old, err := envelope.Open(before)
	if err != nil { // What is damaged may still hold secrets.
		old = envelope.Envelope{}
	}
	next, err := envelope.Open(after)
	switch {
	case bytes.Equal(before, after):
		return ""
	case err != nil:
		return fmt.Sprintf("no agent can install this: %v\n", err)
	case old.Files == nil && next.Files == nil:
		return hunks(old.Payload, next.Payload)
	case next.Files == nil: // The file may be one of the bundle's secrets, but it is the caller's own.
		return fmt.Sprintf("a single file replaces a bundle of %s\n%s", cli.Plural(len(old.Files), "file"), hunks(nil, next.Payload))
	}
	var text strings.Builder
	if old.Files == nil && len(old.Payload) > 0 {
		text.WriteString("a bundle replaces a single file\n")
	}
	for c := range envelope.Changes(old.Files, next.Files) {
		was, is := cmp.Or(c.Before, new(envelope.File)), cmp.Or(c.After, new(envelope.File))
		fmt.Fprintf(&text, "file %s: %s", cli.Quote(c.Path), c.Verb())
		if c.After != nil && was.Mode != is.Mode {
			fmt.Fprintf(&text, ", with mode %04o", uint32(is.Mode))
		}
		if c.IsSecret() && !showSecrets && !bytes.Equal(was.Data, is.Data) {
			text.WriteString(" (secret, so not shown)\n")
		} else {
			text.WriteString("\n" + hunks(was.Data, is.Data))
		}
	}
	return text.String()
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
