package node

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// noteRootKeysOfLeavers records each of this node's root keys as held by the nodes that are leaving, until it stops.
// A key may be added at any time during a removal, and a node that is down can't say whether its folder has got it too.
func (n *node) noteRootKeysOfLeavers() {
	for n.Sleep(n.Election) {
		for _, leaver := range n.Map().Nodes {
			if !leaver.Leaving || leaver.Folder.GetDestroyed() {
				continue
			}
			news := new(pb.RemovedFolder)
			for _, key := range n.config.RootKeys.Saved() {
				if !leaver.Folder.Holds(key.ID()) {
					news.RootKeys = append(news.RootKeys, key.ID())
				}
			}
			if len(news.RootKeys) > 0 {
				answered := n.Runtime.NewSignal()
				change := &pb.MapChange{RemoveNode: leaver.Name, RemovedFolder: news, SeenCancellations: new(leaver.CancelledRemovals)}
				n.cluster.ChangeMap(change, func(*pb.Reply) { answered.Notify() })
				answered.Wait(n.Ctx, host.Forever)
			}
		}
	}
}
