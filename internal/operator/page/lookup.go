package page

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/ledgerlock/ledgerlock"
)

// lookup is a question about an ID, and its answer. Only a verified closure says that the ID did not commit.
type lookup struct {
	Object, ID    string // These are as the user typed them.
	Class         string
	Title, Detail string
	Verdict       ledgerlock.Verdict
	Decision      *ledgerlock.Decision // This is nil without a verdict.
}

var closedBecause = map[ledgerlock.Reason]string{
	ledgerlock.Fenced:     "Another writer had taken the object's fence.",
	ledgerlock.KeyRetired: "The request's keys had been retired.",
	ledgerlock.HeadMoved:  "The head was not the expected one.",
	ledgerlock.Resolved:   "It was resolved before any request could commit.",
}

func lookUp(ctx context.Context, cluster Cluster, query url.Values) lookup {
	l := lookup{Object: query.Get("object"), ID: strings.TrimSpace(query.Get("id")), Class: "warn"}
	id, err := ledgerlock.ParseID(l.ID)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		l.Verdict, err = cluster.Lookup(ctx, l.Object, id)
	}
	switch v := l.Verdict; {
	case errors.Is(err, ledgerlock.ErrTooOld):
		l.Title, l.Detail = "Too old to tell", "It can't commit now, but it may have: its shard no longer keeps records of that age."
	case err != nil:
		l.Title, l.Detail = "No answer", fmt.Sprintf("This says nothing about the ID: %v.", err)
	case v.Outcome == ledgerlock.Committed:
		l.Class, l.Decision = "good", &v.Receipt.Decision
		l.Title, l.Detail = "Committed", fmt.Sprintf("It made version %d.", v.Receipt.Version)
	case v.Outcome == ledgerlock.Closed:
		l.Class, l.Decision = "bad", &v.Closure.Decision
		l.Title, l.Detail = "Closed", "It did not commit, and never will. "+closedBecause[v.Closure.Reason]
	default:
		l.Title, l.Detail = "Unknown", "This object has no verdict for the ID. It may still commit: looking has not closed it."
	}
	return l
}
