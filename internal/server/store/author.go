package store

import (
	"cmp"
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// The body of a record with an author starts with one of these, which no statement does. Only feature level 1 has them.
const (
	authorSpan = 0x80 // A varint follows, which is a proof.Span of the object's name.
	authorName = 0x81 // The sized name follows.
)

// appendRecord appends the body of a record: the author if there is one, and then the statement's body.
func appendRecord(b []byte, st *proof.Statement) []byte {
	if st.Author == "" {
		return st.AppendBody(b)
	}
	if span := proof.SpanOf(st.Object, st.Author); span != 0 {
		return st.AppendBody(binary.AppendUvarint(append(b, authorSpan), uint64(span)))
	}
	return st.AppendBody(append(binary.AppendUvarint(append(b, authorName), uint64(len(st.Author))), st.Author...))
}

// recordedAuthor is a name, or else where that stands in the object's. It is zero if there is none.
type recordedAuthor struct {
	name []byte
	span proof.Span
}

func (a recordedAuthor) of(object string) string { return cmp.Or(string(a.name), a.span.In(object)) }

// splitRecord returns the author and the statement's body in the body of a record.
func splitRecord(body []byte) (author recordedAuthor, statement []byte) {
	if len(body) == 0 || body[0] != authorSpan && body[0] != authorName {
		return author, body
	}
	in := wal.NewCursor(body[1:])
	if body[0] == authorName {
		author.name = in.Sized()
	} else {
		author.span = proof.Span(in.Number())
	}
	return author, in.Rest()
}

// ParseRecord reads the body of a record.
func ParseRecord(body []byte) (proof.Statement, error) {
	author, statement := splitRecord(body)
	st, err := proof.ParseBody(statement)
	st.Author = author.of(st.Object)
	return st, err
}
