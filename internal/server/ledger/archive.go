package ledger

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An archive needs a shard's values beside its records. Those change in place, while the shard goes on applying entries.
// So a page is read without any lock, and is then called a cut only if nothing beyond its end has touched what was read.
//
// Invariant: the pages up to a cut have the values as of its last entry, and the contents of every head of that moment.

// Supplement adds what an archive needs to a page that Records has just returned. It returns false if the shard has split meanwhile.
func (l *Ledger) Supplement(page *pb.RecordPage) (bool, error) {
	from, end := page.Asked.Archive, entryAt(page.Next.Next)
	if page.CaughtUp {
		complete := l.store.Complete() // If a later entry has made it so, that has set a value.
		exact, err := l.addValues(page.Archive, from, end)
		if err != nil {
			return false, err
		}
		page.Archive.Cut = exact && complete
	}
	// Collection goes by the last checkpoint. One beyond the page may have dropped the contents of a head.
	page.Archive.Checkpoint, page.Archive.Swept = l.store.Stored().Index, l.store.Swept()
	page.Archive.Cut = page.Archive.Cut && page.Archive.Checkpoint < end
	return l.state.Load().covers(page.Next.Last), nil
}

// addValues takes the next step of a pass over the values. It reports whether the caller then has them all, as they were before an entry.
func (l *Ledger) addValues(to *pb.ArchiveSupplement, from *pb.ValuesCursor, end uint64) (exact bool, _ error) {
	values, more, err := l.store.ChangedValues(from.Since, from.After, maxPageBytes)
	nextSince := end // Whatever is set during a pass is left to the next.
	if from.After != "" {
		nextSince = from.NextSince
	}
	if to.Next = (&pb.ValuesCursor{Since: nextSince}); more {
		to.Next = &pb.ValuesCursor{Since: from.Since, After: values[len(values)-1].Name, NextSince: nextSince}
	}
	count := len(values)
	to.Values = slices.DeleteFunc(values, func(v *pb.ArchiveSupplement_Value) bool { return v.Modified >= end })
	return from.After == "" && !more && len(to.Values) == count, err
}
