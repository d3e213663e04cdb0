package pb

import "google.golang.org/protobuf/encoding/protowire"

const commitField = 8 // This is the field's number in a Request.

// WithCommit is a request that has no call, and an encoded transaction that is to be its commit.
type WithCommit struct {
	Request     *Request
	Transaction []byte
}

// SizeVT is the size of the encoding.
func (m WithCommit) SizeVT() int { return m.Request.SizeVT() + m.commitSize() }

func (m WithCommit) commitSize() int {
	return protowire.SizeTag(commitField) + protowire.SizeBytes(len(m.Transaction))
}

// MarshalToSizedBufferVT fills a buffer of that size.
func (m WithCommit) MarshalToSizedBufferVT(b []byte) (int, error) {
	rest := b[:len(b)-m.commitSize()]
	_, err := m.Request.MarshalToSizedBufferVT(rest)
	return len(protowire.AppendBytes(protowire.AppendTag(rest, commitField, protowire.BytesType), m.Transaction)), err
}
