package page

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

// filesView names the files of an object's head, and its approvers. It has none of their data.
type filesView struct {
	Object  string // This is as the user typed it.
	Problem string
	Version ledgerlock.Version
	approval.Summary
}

func filesOf(ctx context.Context, cluster Cluster, object string) filesView {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	version, summary, err := cluster.Files(ctx, object)
	return filesView{object, problemOf(err), version, summary}
}
