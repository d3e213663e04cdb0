package hosting

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// FirstStoreName is the directory of the store of a replica that the cluster's first map has. A restore fills it before the node runs.
func FirstStoreName(shard uint32) string { return storeName(&pb.Promise{Shard: shard}) }
