package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// concernsDeletion reports whether a request is a deletion, or prepares one.
func concernsDeletion(request *pb.Request) bool {
	return seal.IsDeletion(request.GetCommit()) || request.GetPrepare().GetDeletion()
}

// awaitLevel answers a call that needs the feature level, which is not in use yet. Neither answer is a verdict.
func (s *Set) awaitLevel(c *frontend.Call) {
	if err := s.UseLevel(); err != nil {
		c.Fail(pb.Reply_INVALID, "nothing can be deleted yet: %v", err)
	} else {
		c.Busy("the cluster is putting its feature level in use")
	}
}
