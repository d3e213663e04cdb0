package health

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RoomOf returns what a peer has lately said of its room for clients, or nil. The caller must not change it.
func (j *Judge) RoomOf(node uint32, now time.Duration) *pb.ClientRoom {
	j.mu.Lock()
	defer j.mu.Unlock()
	if p := j.lately(node, now); p != nil {
		return p.report.Room
	}
	return nil
}
