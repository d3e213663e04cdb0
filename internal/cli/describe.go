package cli

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

// DescribeKept says how long a retention keeps things.
func DescribeKept(r admin.Retention) string {
	span := func(d time.Duration) string {
		if d == 0 {
			return "for ever"
		}
		if d%Day == 0 {
			return fmt.Sprintf("for %dd", d/Day)
		}
		return "for " + d.String()
	}
	if r.History != 0 && (r.Contents == 0 || r.History < r.Contents) {
		r.Contents = r.History
	}
	return fmt.Sprintf("Verdicts and versions are kept %s, and replaced contents %s.", span(r.History), span(r.Contents))
}

func DescribeKeys(k admin.KeyStatus) string {
	if k.Active == 0 {
		return "The keys' state is not known: the control group does not answer."
	}
	text := fmt.Sprintf("Key generation %d is active since %s, and rotates every %s.", k.Active, k.RotatedAt.Format(time.RFC3339), k.RotateEvery)
	if k.RetiredBelow > 1 {
		text += fmt.Sprintf(" Those below %d are retired.", k.RetiredBelow)
	}
	return text
}

func SomeOf(names []string) string {
	if len(names) == 1 {
		return Quote(names[0])
	}
	return fmt.Sprintf("%d of the names, such as %s", len(names), Quote(names[0]))
}

func VersionsChecked(versions, opened, dropped int) string {
	text := fmt.Sprintf("%s (%d with their contents)", Plural(versions, "version"), opened)
	if dropped > 0 {
		text += fmt.Sprintf(", %d more dropped by the retention", dropped)
	}
	return text
}

// VersionLine describes a committed version.
func VersionLine(v ledgerlock.Verdict) string {
	r := v.Receipt
	line := fmt.Sprintf("version %d  %s  ID %s  key generation %d  writer generation %d  hash %.12s",
		r.Version, r.Time.UTC().Format(time.RFC3339), v.ID, r.KeyGeneration, r.WriterGeneration, r.Hash)
	if v.Author != "" {
		line += "  author " + Quote(v.Author)
	}
	if r.Deleted {
		line += "  deleted"
	}
	return line
}
