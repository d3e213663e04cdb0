package frontend

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// StatusOnly copies a reply without anything that it brings.
func StatusOnly(reply *pb.Reply) *pb.Reply {
	return &pb.Reply{Status: reply.Status, Detail: reply.Detail, RetryAfterMs: reply.RetryAfterMs}
}
