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
	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// objectDiff is how one object would change. One that changes as an earlier one does has only SameAs, which names that.
type objectDiff struct {
	Object  string `json:"object"`
	Creates bool   `json:"creates,omitzero"`
	// Approval says who has approved the new contents, if either these or the old ones have an approval.
	Approval string `json:"approval,omitzero"`
	Diff     string `json:"diff,omitzero"`
	SameAs   string `json:"same_as,omitzero"`
}

const (
	// A diffPrinter gathers up to so many objects, or bytes of contents, and then works out their diffs side by side.
	diffsAtOnce, diffBytesAtOnce = 1024, 4 << 20
	// rememberedDiffs is how many different diffs it can refer back to.
	rememberedDiffs = 64 << 10
)

// diffPrinter prints --diff. Thousands of objects may change alike, so it prints each diff once.
type diffPrinter struct {
	Cmd               *cobra.Command
	JSON, showSecrets bool
	approvals         *approval.Checker // This is nil to say nothing of approvals.
	// unseen has the paths of the files whose changes a diff has left out. A single file's is empty.
	unseen map[string]bool

	bar          *cli.ProgressBar
	first        map[[sha256.Size]byte]string // This has the first object with each diff.
	firstWith    map[[sha256.Size]byte]string // This has the first object with each diff of one file.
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
	unseen []string
	result objectDiff
	files  []fileDiff
}

// fileDiff is where one file's hunks are in its object's diff. The sum covers its heading too.
type fileDiff struct {
	start, end int
	sum        [sha256.Size]byte
}

func newDiffPrinter(cmd *cobra.Command, asJSON bool, bar *cli.ProgressBar) *diffPrinter {
	return &diffPrinter{
		Cmd: cmd, JSON: asJSON, bar: bar, unseen: map[string]bool{}, first: map[[sha256.Size]byte]string{}, firstWith: map[[sha256.Size]byte]string{},
	}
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
				p.compare(&some[i])
			}
		})
	}
	workers.Wait()
	p.bar.Clear()
	out := bufio.NewWriterSize(p.Cmd.OutOrStdout(), 64<<10)
	for _, d := range p.pending {
		if first, seen := p.first[d.sum]; seen {
			d.output = p.format(objectDiff{Object: d.object, Creates: d.before == nil, SameAs: first})
		} else {
			if d.sum != [sha256.Size]byte{} && len(p.first) < rememberedDiffs {
				p.first[d.sum] = d.object
			}
			p.shorten(&d)
		}
		for _, path := range d.unseen {
			if len(p.unseen) < rememberedDiffs {
				p.unseen[path] = true
			}
		}
		_, _ = out.Write(d.output) // Flush returns any error.
	}
	if err := out.Flush(); err != nil {
		cli.Note(p.Cmd, "%v", err)
	}
	p.printed, p.pending, p.pendingBytes = p.printed+len(p.pending), nil, 0
}

// shorten refers back for each file that changes as it does in an earlier object, so what is common does not bury what is not.
func (p *diffPrinter) shorten(d *pendingDiff) {
	var text strings.Builder
	copied := 0
	for _, f := range d.files {
		if first, seen := p.firstWith[f.sum]; seen {
			fmt.Fprintf(&text, "%s, as in %s\n", d.result.Diff[copied:f.start], cli.Quote(first))
			copied = f.end
		} else if len(p.firstWith) < rememberedDiffs {
			p.firstWith[f.sum] = d.object
		}
	}
	if copied > 0 {
		d.result.Diff = text.String() + d.result.Diff[copied:]
		d.output = p.format(d.result)
	}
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
	if d.Approval != "" {
		text += " (" + d.Approval + ")"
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

// compare works out one object's lines.
func (p *diffPrinter) compare(d *pendingDiff) {
	result := objectDiff{Object: d.object, Creates: d.before == nil}
	old, _ := envelope.Open(d.before) // What is damaged may still hold secrets, so it counts as empty.
	if next, err := envelope.Open(d.after); err != nil {
		result.Diff = fmt.Sprintf("no agent can install this: %v\n", err)
	} else {
		result.Diff = d.describe(old, next, p.showSecrets)
		if c := p.approvals; c != nil && (c.Roots != nil || old.Header != nil || next.Header != nil) {
			result.Approval = c.Describe(c.Check(d.object, next))
		}
	}
	if d.result, d.output = result, p.format(result); result.Diff != "" {
		d.sum = sha256.Sum256([]byte(result.Approval + "\n" + result.Diff))
	}
}

// describe compares bundles file by file, and shows no line of a secret file unless it is asked to.
func (d *pendingDiff) describe(old, next envelope.Envelope, showSecrets bool) string {
	var text strings.Builder
	addHunks := func(path string, before, after []byte) {
		text.WriteString(hunks(before, after))
		if !bytes.Equal(before, after) && (!isText(before) || !isText(after)) {
			d.unseen = append(d.unseen, path)
		}
	}
	switch {
	case next.Files == nil && old.Files != nil:
		fmt.Fprintf(&text, "a single file replaces a bundle of %s\n", cli.Plural(len(old.Files), "file"))
		addHunks("", nil, next.Payload)
		return text.String()
	case d.before == nil && len(next.Payload) == 0:
		return "the file is empty\n"
	case next.Files == nil:
		addHunks("", old.Payload, next.Payload)
	case old.Files == nil && len(old.Payload) > 0:
		text.WriteString("a bundle replaces a single file\n")
	}
	for c := range envelope.Changes(old.Files, next.Files) {
		was, is := cmp.Or(c.Before, new(envelope.File)), cmp.Or(c.After, new(envelope.File))
		heading := text.Len()
		fmt.Fprintf(&text, "file %s: %s", cli.Quote(c.Path), c.Verb())
		if c.After != nil && was.Mode != is.Mode {
			fmt.Fprintf(&text, ", with mode %04o", uint32(is.Mode))
		}
		if c.IsSecret() && !showSecrets && !bytes.Equal(was.Data, is.Data) {
			text.WriteString(" (secret, so not shown)\n")
			d.unseen = append(d.unseen, c.Path)
		} else {
			start := text.Len()
			text.WriteByte('\n')
			if addHunks(c.Path, was.Data, is.Data); text.Len() > start+1 {
				d.files = append(d.files, fileDiff{start, text.Len(), sha256.Sum256([]byte(text.String()[heading:]))})
			}
		}
	}
	return text.String()
}

func isText(contents []byte) bool { return !bytes.Contains(contents, []byte{0}) }

// hunks returns a unified diff, without the lines that name its files.
func hunks(before, after []byte) string {
	switch {
	case bytes.Equal(before, after):
		return ""
	case !isText(before) || !isText(after):
		return fmt.Sprintf("binary: %d bytes with SHA-256 %x become %d bytes with SHA-256 %x\n", len(before), sha256.Sum256(before), len(after), sha256.Sum256(after))
	}
	unified := string(diff.Diff("a", before, "b", after))
	return unified[strings.Index(unified, "@@"):]
}
