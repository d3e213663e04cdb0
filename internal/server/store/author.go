package store

import (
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

// ParseRecord reads the body of a record.
func ParseRecord(body []byte) (st proof.Statement, err error) {
	if len(body) == 0 || body[0] != authorSpan && body[0] != authorName {
		return proof.ParseBody(body)
	}
	in := wal.NewCursor(body[1:])
	if body[0] == authorName {
		name := in.Sized()
		st, err = proof.ParseBody(in.Rest())
		st.Author = string(name)
	} else {
		span := proof.Span(in.Number())
		st, err = proof.ParseBody(in.Rest())
		st.Author = span.In(st.Object)
	}
	return st, err
}
