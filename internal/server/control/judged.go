package control

import (
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A node checks an admin's new prefixes against its own copy of the access log, and says how far that went. The group refuses them
// if a later change may have given their neighbour away. The admin's command then repeats its call, which is judged again.
// Joins don't count as such a change, since their token has been checked.
// Labels are refused in the same way if a later change has labelled one of their names, so a late copy of a call undoes nothing.

var errOvertaken = errors.New("another admin has changed the register meanwhile")

// screenJudged returns a call without its record if that has been overtaken.
func screenJudged(state *pb.ControlState, call *pb.ControlCall, rows func(number uint64) ([]byte, error)) (*pb.ControlCall, error) {
	own := new(pb.AccessChange)
	_ = own.UnmarshalVT(call.Record) // Advance refuses a malformed one.
	unseen, whole, err := readChanges(*call.JudgedAt, state.Map.GetAccess().GetNumber(), rows)
	if whole && !slices.ContainsFunc(unseen, func(other *pb.AccessChange) bool {
		if len(own.Labels) > 0 {
			return register.LabelSameName(own, other)
		}
		return len(rightsIn(other)) > 0 && slices.ContainsFunc(slices.Concat(rightsIn(own), rightsIn(other)), register.MayBeOpen)
	}) {
		return call, nil
	}
	return &pb.ControlCall{Author: call.Author, JudgedAt: call.JudgedAt}, err
}

func rightsIn(change *pb.AccessChange) []*pb.Enrolment {
	if change.Token == nil {
		return change.Enrolments
	}
	return append([]*pb.Enrolment{change.Token.Rights}, change.Enrolments...)
}
