package peer

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func encodeRaftFrame(group uint32, m *raftpb.Message) []byte {
	return slices.Concat(must.Get(newRaftFrame(group, proto.CloneOf(m))).parts...)
}

// Whatever is accepted can be sent on, and then means the same.
func FuzzRaftFrame(f *testing.F) {
	seed := encodeRaftFrame(300, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Entries: []*raftpb.Entry{{Index: new(uint64(7)), Data: []byte("entry")}, {}},
	})
	f.Add(seed)
	f.Add(seed[:len(seed)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame, again raftFrame
		if frame.UnmarshalVTUnsafe(data) != nil || frame.message == nil {
			return
		}
		encoded := encodeRaftFrame(frame.group, frame.message)
		must.Do(again.UnmarshalVTUnsafe(encoded))
		must.Equal(t, string(encodeRaftFrame(again.group, again.message)), string(encoded))
		must.Equal(t, len(again.message.Entries), len(frame.message.Entries))
	})
}
