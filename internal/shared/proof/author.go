package proof

import "strings"

// Authorship returns the statement that a receipt's Author committed it. It takes the receipt's ID, head and position.
// The author is not part of the receipt, so that receipts are the same for those who do not ask for it.
func (s *Statement) Authorship() *Statement {
	return &Statement{
		Kind: Authorship, Object: s.Object, ID: s.ID, Head: s.Head, Author: s.Author,
		Shard: s.Shard, Epoch: s.Epoch, Index: s.Index, TimeMillis: s.TimeMillis,
	}
}

// NamesAuthorOf reports whether the statement is the Authorship of a receipt.
func (s *Statement) NamesAuthorOf(receipt *Statement) bool {
	return s.Kind == Authorship && receipt.Kind == Receipt && s.Object == receipt.Object && s.ID == receipt.ID && s.Head == receipt.Head
}

// Span is a part of an object's name: its offset times spanLengths, plus its length. The zero span is empty.
// An appliance's objects usually have its name in theirs, so the log and the store keep such an author in two bytes.
type Span uint32

const spanLengths = 256

// SpanOf returns where an author stands in an object's name, or zero.
func SpanOf(object, author string) Span {
	if at := strings.Index(object, author); at >= 0 && len(author) < spanLengths {
		return Span(at*spanLengths + len(author))
	}
	return 0
}

// In returns the span's part of an object's name. It is empty if the name is too short.
func (s Span) In(object string) string {
	at, length := int(s/spanLengths), int(s%spanLengths)
	if at+length > len(object) {
		return ""
	}
	return object[at : at+length]
}
