package node

import (
	"encoding/binary"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// raftFrame is what a Raft connection carries: a group's ID, a sized Raft message without its entries,
// and then each entry's index, term, type and sized data. Numbers are unsigned varints. The entries stand
// apart so that the receiver need not copy them. An empty frame is a ping, or its answer.
type raftFrame struct {
	group   uint32
	message *raftpb.Message // of a received frame
	header  []byte          // of a frame to send,
	entries []*raftpb.Entry // and what follows it
}

// newRaftFrame takes over a message.
func newRaftFrame(group uint32, m *raftpb.Message) (raftFrame, error) {
	f := raftFrame{group: group, entries: m.Entries}
	m.Entries = nil
	message, err := proto.Marshal(m)
	f.header = wal.AppendSized(binary.AppendUvarint(make([]byte, 0, 8+len(message)), uint64(group)), message)
	return f, err
}

func (f raftFrame) SizeVT() int {
	var scratch [wal.MaxEntryHeader]byte
	size := len(f.header)
	for _, e := range f.entries {
		size += len(wal.AppendEntryHeader(scratch[:0], e)) + len(e.Data)
	}
	return size
}

func (f raftFrame) MarshalToSizedBufferVT(b []byte) (int, error) {
	b = append(b[:0], f.header...)
	for _, e := range f.entries {
		b = append(wal.AppendEntryHeader(b, e), e.Data...)
	}
	return len(b), nil
}

func (f *raftFrame) UnmarshalVTUnsafe(b []byte) error {
	if *f = (raftFrame{}); len(b) == 0 {
		return nil
	}
	in := wal.NewCursor(b)
	f.group, f.message = uint32(in.Number()), new(raftpb.Message)
	if err := proto.Unmarshal(in.Sized(), f.message); err != nil {
		return err
	}
	for in.More() {
		f.message.Entries = append(f.message.Entries, in.Entry())
	}
	if !in.OK() {
		return io.ErrUnexpectedEOF
	}
	return nil
}
