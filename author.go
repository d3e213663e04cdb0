package ledgerlock

import (
	"context"
	"errors"
	"iter"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// WithAuthors makes a watch give each verdict its Author.
func WithAuthors() WatchOption { return func(w *watch) { w.authors = true } }

// HistoryWithAuthors is [Client.History], and gives each verdict its Author.
func (c *Client) HistoryWithAuthors(ctx context.Context, object string, from Version) iter.Seq2[Verdict, error] {
	return c.history(ctx, object, from, true)
}

// attribute gives a receipt the author that a verified statement names, if that is about this very receipt.
func (f *fact) attribute(authorship *fact) error {
	if !authorship.NamesAuthorOf(&f.Statement) {
		return errors.New("the statement of an author is about another receipt")
	}
	f.Author, f.authorship = authorship.Author, authorship.proof
	return nil
}

// exportAuthorship returns the proof of a fact's author in the form that stands alone, or nil. The fact may be nil.
func (f *fact) exportAuthorship() []byte {
	if f == nil || f.authorship == nil {
		return nil
	}
	exported, _ := f.verifier.Export(f.authorship, nil).MarshalVT() // It has no field that can fail.
	return exported
}

// askingForAuthors returns a reader whose receipts come with their authors.
func askingForAuthors(read reader) reader {
	return func(ctx context.Context, r *pb.Read) (page, error) {
		r.Authors = true
		return read(ctx, r)
	}
}
