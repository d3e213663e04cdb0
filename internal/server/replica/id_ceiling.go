package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Every promise of an entry is anchored together with a ceiling on the dates of that entry's IDs. An ID is decided only by a committed entry,
// so the anchors have a ceiling for every ID that was ever decided, even once the logs are lost. No clock has a part in it.

// idWithin is the part of a request that usually has its ID, in bytes.
const idWithin = 64

// survey returns the latest date of an ID that some entries may decide, in milliseconds, or 0, and their requests that decide none.
// It decodes the entries into scratch space.
func survey(entries []*raftpb.Entry, decoded *Entry) (ceiling int64, others [][]byte) {
	for _, e := range entries {
		if e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		if _, err := decoded.decode(e.GetIndex(), e.Data, wal.Place{}); err != nil {
			continue // No replica can apply it.
		}
		for _, request := range decoded.Requests { // Another core has written them. Read together, their waits for memory overlap.
			host.Prefetch(host.RegionOfSlice(request.Data[:min(len(request.Data), idWithin)]))
		}
		for _, request := range decoded.Requests {
			if id := pb.IDInRequest(request.Data); len(id) == len(proof.ID{}) {
				ceiling = max(ceiling, proof.ID(id).Time().UnixMilli())
			} else {
				others = append(others, request.Data)
			}
		}
	}
	return ceiling, others
}
