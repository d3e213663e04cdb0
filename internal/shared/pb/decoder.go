package pb

import "google.golang.org/protobuf/encoding/protowire"

// RequestDecoder decodes requests one after another, and allocates nothing for the usual commit.
// The zero value is ready.
type RequestDecoder struct {
	request        Request
	commit         Request_Commit
	transaction    Transaction
	seen, expected Head
	writer         Writer
	wraps          [2]Wrap
	wrapList       [2]*Wrap
}

// untouched is the size of a transaction with only the empty head and writer that Decode gives it.
const untouched = 4

// Decode returns a request that points into data, and is valid until the next call.
// A head or writer that is absent comes out as a zero one, and a seen head that the log has left out is put back.
func (d *RequestDecoder) Decode(data []byte) (*Request, error) {
	*d = RequestDecoder{}
	d.wrapList = [...]*Wrap{&d.wraps[0], &d.wraps[1]}
	t := &d.transaction
	t.Expected, t.Writer, t.Wraps = &d.expected, &d.writer, d.wrapList[:0]
	d.commit.Commit = t
	d.request.Seen, d.request.Call = &d.seen, &d.commit
	err := d.request.UnmarshalVTUnsafe(data)
	if d.request.Call == &d.commit && t.Id == nil && t.SizeVT() == untouched {
		d.request.Call = nil
	}
	if d.request.SeenIsExpected {
		if d.request.Seen = d.request.GetCommit().GetExpected(); d.request.Seen == nil {
			d.request.Seen = new(Head)
		}
	}
	return &d.request, err
}

// ObjectIn returns the object of an encoded request that has no tag, or nil.
func ObjectIn(request []byte) []byte {
	const objectField = 2
	if field, _, n := protowire.ConsumeTag(request); field == objectField {
		name, _ := protowire.ConsumeBytes(request[n:])
		return name
	}
	return nil
}
