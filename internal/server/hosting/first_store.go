package hosting

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// FetchedPrefix stands before a store's name until a restore gives the node its map. Such a store may be from another plan,
// with verdicts that the cluster has given up. So a node that finds one beside a map deletes it, and copies its peers.
const FetchedPrefix = "fetched-"

// FirstStoreName is the directory of the store of a replica that the cluster's first map has. A restore fills it before the node runs.
func FirstStoreName(shard uint32) string { return storeName(&pb.Promise{Shard: shard}) }
