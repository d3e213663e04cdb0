package manage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// These are an admin's calls on the register. No call's work grows with the names that it is not about.

// AskAccess makes a call on the access log.
func AskAccess(ctx context.Context, p Pool, call *pb.AccessCall) (*pb.AccessReply, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_Access{Access: call}})
	if err == nil && reply.Access == nil {
		err = transport.ErrProtocol
	}
	return reply.GetAccess(), err
}

// LookUp returns a table with what the register has on some names, at least.
func LookUp(ctx context.Context, p Pool, names []string) (*register.Table, error) {
	t := register.NewTable()
	for len(names) > 0 {
		count := NamesThatFit(names)
		reply, err := AskAccess(ctx, p, &pb.AccessCall{Call: &pb.AccessCall_LookUp{LookUp: &pb.AccessCall_Names{Names: names[:count]}}})
		if err != nil {
			return nil, err
		}
		t.Apply(reply.Entries)
		if reply.MoreAfter != "" {
			count = slices.Index(names[:count], reply.MoreAfter) + 1
			if count == 0 {
				return nil, transport.ErrProtocol
			}
		}
		names = names[count:]
	}
	return t, nil
}

// Entries yields the register's entries whose names start with a prefix, in order, and asks for them a page at a time. It ends after an error.
func Entries(ctx context.Context, p Pool, prefix string, onlyRevoked bool) iter.Seq2[register.Entry, error] {
	return func(yield func(register.Entry, error) bool) {
		for after := ""; ; {
			page := &pb.AccessCall_Page{Prefix: prefix, After: after, OnlyRevoked: onlyRevoked}
			reply, err := AskAccess(ctx, p, &pb.AccessCall{Call: &pb.AccessCall_Page_{Page: page}})
			if err != nil {
				yield(register.Entry{}, err)
				return
			}
			t := register.NewTable()
			t.Apply(reply.Entries)
			for e := range t.Entries(prefix, "") {
				if (e.Revoked != 0 || !onlyRevoked) && !yield(e, nil) {
					return
				}
			}
			after = reply.MoreAfter
			if after == "" {
				return
			}
		}
	}
}

// Record adds entries to the access log, and returns its state after them, or nil if there were none.
// After an error it may have added some, and the state is that after the last ones that are known to be added.
func Record(ctx context.Context, p Pool, entries iter.Seq[register.Entry]) (*pb.AccessState, error) {
	return RecordNew(ctx, p, entries, false)
}

// RecordNew is Record for certificates that nobody may have yet. With keepApart, the cluster refuses what register.Table.CheckApart does.
func RecordNew(ctx context.Context, p Pool, entries iter.Seq[register.Entry], keepApart bool) (state *pb.AccessState, err error) {
	for batch := range register.Batches(entries, register.MaxChange) {
		reply, err := AskAccess(ctx, p, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: batch}, KeepApart: keepApart})
		if err != nil {
			return state, err
		}
		state = reply.State
	}
	return state, nil
}

// IsRefusal reports whether a call on the register has been turned down. After any other error, its change may have been made.
func IsRefusal(err error) bool {
	return errors.Is(err, link.ErrInvalid) || errors.Is(err, link.ErrDenied)
}

// ErrMayBeChanged means that something has failed after the register had taken a change, or while that was on its way there.
var ErrMayBeChanged = errors.New("the register may have this change, and then enforces it, so repeat the command")

// ChangeAccess is AskAccess for a call that changes something. Any error but a refusal is ErrMayBeChanged.
func ChangeAccess(ctx context.Context, p Pool, call *pb.AccessCall) (*pb.AccessReply, error) {
	reply, err := AskAccess(ctx, p, call)
	if err != nil && !IsRefusal(err) {
		return nil, fmt.Errorf("%w: %w", ErrMayBeChanged, err)
	}
	return reply, err
}

// Report adds to the admin log something that the caller has done outside the control group. Equal acts are listed once.
func Report(ctx context.Context, p Pool, act *pb.Act) error {
	_, err := AskAccess(ctx, p, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: &pb.AccessChange{ReportedActs: []*pb.Act{act}}}})
	return err
}

// ErrOtherLog means that the cluster's access log does not go on from a state.
var ErrOtherLog = errors.New("the cluster's access log is another one")

// AccessChanges returns as many of the encoded changes that follow a state as fit in a reply, and the state after them. It returns none at the log's end.
func AccessChanges(ctx context.Context, p Pool, state *pb.AccessState) (changes [][]byte, next *pb.AccessState, _ error) {
	call := &pb.AccessCall_Changes{After: state.GetNumber()}
	reply, err := AskAccess(ctx, p, &pb.AccessCall{Call: &pb.AccessCall_Changes_{Changes: call}})
	if err != nil {
		return nil, nil, err
	}
	for _, encoded := range reply.Changes {
		if _, state, err = register.Follow(state, encoded); err != nil {
			return nil, nil, ErrOtherLog
		}
	}
	switch end := reply.State; {
	case len(reply.Changes) > 0:
	case state.GetNumber() < end.GetNumber():
		return nil, nil, fmt.Errorf("the node cannot read change %d of its access log: restart it, and it will fetch that again", call.After+1)
	case !slices.Equal(state.GetHash(), end.GetHash()):
		return nil, nil, ErrOtherLog
	}
	return reply.Changes, state, nil
}
