package peer

import (
	"encoding/binary"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// raftFrame is what a Raft connection carries: a group's ID, a sized Raft message without its entries,
// and then each entry's index, term, type and sized data. Numbers are unsigned varints. The entries stand
// apart so that the receiver need not copy them. An empty frame is a ping, its answer, or a receipt.
type raftFrame struct {
	group   uint32
	message *raftpb.Message // This is set in a frame that was received.
	parts   [][]byte        // These make up a frame to send. The entries' data is shared with the log.
}

// newRaftFrame takes over a message.
func newRaftFrame(group uint32, m *raftpb.Message) (raftFrame, error) {
	entries := m.Entries
	m.Entries = nil
	message, err := proto.Marshal(m)
	headers := make([]byte, 0, 2*binary.MaxVarintLen64+len(message)+len(entries)*wal.MaxEntryHeader)
	headers = wal.AppendSized(binary.AppendUvarint(headers, uint64(group)), message)
	parts := append(make([][]byte, 0, 1+2*len(entries)), headers)
	for _, e := range entries {
		headers = wal.AppendEntryHeader(headers[len(headers):], e)
		parts = append(parts, headers, e.Data)
	}
	return raftFrame{group: group, parts: parts}, err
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
