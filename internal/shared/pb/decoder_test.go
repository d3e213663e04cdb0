package pb

import (
	"cmp"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A decoder that has been used gives what a fresh message does.
func FuzzRequestDecoder(f *testing.F) {
	head, writer := &Head{Version: 1, Hash: []byte{2}}, &Writer{Epoch: 3, Number: 4, Nonce: 5}
	full := must.Get((&Request{Object: "a", Seen: head, Call: &Request_Commit{Commit: &Transaction{
		Id: []byte{6}, Attempt: 7, Change: []byte{8}, Expected: head, Writer: writer, Replaces: writer,
		Wraps: []*Wrap{{Generation: 1, DataKey: []byte{9}}, {Generation: 2, Hash: []byte{10}}},
	}}}).MarshalVT())
	f.Add(full)
	f.Add(must.Get((&Request{Call: &Request_Commit{Commit: &Transaction{Wraps: []*Wrap{{}, {}, {}}}}}).MarshalVT()))
	f.Add(must.Get((&Request{Call: &Request_Evidence{Evidence: new(Proof)}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var d RequestDecoder
		must.Get(d.Decode(full))
		got, err := d.Decode(data)
		want := new(Request)
		if must.Equal(t, err == nil, want.UnmarshalVT(data) == nil); err != nil {
			return
		}
		if !filled(got).EqualVT(filled(want)) {
			t.Fatalf("got {%v}, want {%v}", got, want)
		}
	})
}

// filled puts in what Decode may.
func filled(r *Request) *Request {
	if r.Seen = cmp.Or(r.Seen, new(Head)); r.Call == nil {
		r.Call = &Request_Commit{Commit: new(Transaction)}
	}
	if t := r.GetCommit(); t != nil {
		t.Expected, t.Writer = cmp.Or(t.Expected, new(Head)), cmp.Or(t.Writer, new(Writer))
	}
	if r.SeenIsExpected {
		r.Seen = cmp.Or(r.GetCommit().GetExpected(), new(Head))
	}
	return r
}

func TestDecodingACommitAllocatesNothing(t *testing.T) {
	head := &Head{Version: 1, Hash: []byte{2}}
	commit := must.Get((&Request{Object: "a", Seen: head, Call: &Request_Commit{Commit: &Transaction{
		Id: []byte{3}, Expected: head, Writer: &Writer{Number: 4}, Wraps: []*Wrap{{Generation: 1}, {Generation: 2}},
	}}}).MarshalVT())
	var d RequestDecoder
	must.Equal(t, testing.AllocsPerRun(100, func() { must.Get(d.Decode(commit)) }), 0)
}
