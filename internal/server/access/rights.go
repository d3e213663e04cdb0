package access

import (
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Right says who may make a kind of call. The zero value lets nobody.
type Right struct {
	// onObject says that the call is about its request's object. Any other call loses the one that it names, which would route it.
	onObject bool
	// check returns a refusal, or nil.
	check func(who *pki.Identity, request *pb.Request) *pb.Reply
}

// These are the rights that take more than a role.
var (
	Anyone        = Right{check: func(*pki.Identity, *pb.Request) *pb.Reply { return nil }}
	ToRead        = Right{onObject: true, check: permitRead}
	ToWrite       = Right{onObject: true, check: permitWrite}
	ToList        = Right{check: permitList}
	ToReadRecords = Right{check: permitRecords}
	ToAcknowledge = Right{check: permitAcknowledge}
	ToReadLabels  = Right{check: permitLabels}
	ToChangeMap   = Right{check: permitMapChange}
)

// Only is the right that some roles have.
func Only(roles ...pki.Role) Right {
	return Right{check: func(who *pki.Identity, _ *pb.Request) *pb.Reply { return requireRole(who, roles...) }}
}

func (r Right) permit(who *pki.Identity, request *pb.Request) *pb.Reply {
	if r.check == nil {
		return refusal(pb.Reply_INVALID, pb.UnknownCall)
	}
	if !r.onObject {
		request.Object = ""
	} else if err := proof.CheckObject(request.Object); err != nil {
		return refusal(pb.Reply_INVALID, "%v", err)
	}
	return r.check(who, request)
}

func requireRole(who *pki.Identity, roles ...pki.Role) *pb.Reply {
	if !slices.Contains(roles, who.Role) {
		return refusal(pb.Reply_DENIED, "%s may not administer the cluster", who)
	}
	return nil
}

func permitRead(who *pki.Identity, request *pb.Request) *pb.Reply {
	if who.Role == pki.Operator {
		return permitOperator(who, request)
	}
	if request.TurnToken != 0 { // A turn holds up the object's writers.
		return permitWrite(who, request)
	}
	if !who.CanRead(request.Object) && !mayUseRoot(who, request, false) {
		return refusal(pb.Reply_DENIED, "%s may not read %q", who, request.Object)
	}
	return nil
}

func permitWrite(who *pki.Identity, request *pb.Request) *pb.Reply {
	if who.Role == pki.Operator {
		return permitOperator(who, request)
	}
	if !who.CanWrite(request.Object) && !mayUseRoot(who, request, true) && !maySetWaves(who, request) {
		return refusal(pb.Reply_DENIED, "%s may not write %q", who, request.Object)
	}
	return nil
}

// permitAcknowledge lets a client acknowledge a loss only for its own name.
func permitAcknowledge(who *pki.Identity, request *pb.Request) *pb.Reply {
	if len(request.GetAcknowledge().GetNames()) > 0 {
		return requireRole(who, pki.Admin)
	}
	return requireRole(who, pki.Admin, pki.Client)
}

// permitLabels keeps the fleet's names and labels from its appliances.
func permitLabels(who *pki.Identity, _ *pb.Request) *pb.Reply {
	if who.Role == pki.Admin || who.Role == pki.Operator || who.Role == pki.Client && who.CanPlan() {
		return nil
	}
	return refusal(pb.Reply_DENIED, "%s may not read labels. Use the profile of an admin, of an operator, or of a name that was enrolled with --rollouts", who)
}

func permitMapChange(who *pki.Identity, request *pb.Request) *pb.Reply {
	change := request.GetChangeMap()
	if who.Role == pki.Admin && len(change.GetAnchors()) > 0 && change.IfVersion == nil { // A late copy of it would undo a replacement.
		return refusal(pb.Reply_INVALID, "a change of anchors must name the map's version")
	}
	return requireRole(who, pki.Admin)
}

func permitList(who *pki.Identity, request *pb.Request) *pb.Reply {
	switch list := request.GetList(); {
	case len(list.GetPrefix()) > proof.MaxObjectName:
		return refusal(pb.Reply_INVALID, "a prefix has at most %d bytes", proof.MaxObjectName)
	case list.GetFirst() > list.GetLast():
		return refusal(pb.Reply_INVALID, "the range of hashes is empty")
	case !who.CanSee(string(list.GetPrefix())):
		return refusal(pb.Reply_DENIED, "%s may not list %q", who, list.GetPrefix())
	case request.IsBan() && !who.CanClose(string(list.Prefix)):
		return refusal(pb.Reply_DENIED, "%s may not write all that starts with %q", who, list.Prefix)
	}
	return nil
}

// permitRecords gives a client only summaries. An ID may have been made from the contents, so it is for readers.
func permitRecords(who *pki.Identity, request *pb.Request) *pb.Reply {
	call := request.GetReadRecords()
	from, prefix, summary := call.GetFrom(), string(call.GetPrefix()), call.GetSummary()
	switch {
	case len(prefix) > proof.MaxObjectName:
		return refusal(pb.Reply_INVALID, "a prefix has at most %d bytes", proof.MaxObjectName)
	case summary == pb.ReadRecords_NONE && who.Role != pki.Admin && who.Role != pki.Node && who.Role != pki.Archiver:
		return refusal(pb.Reply_DENIED, "%s may not read the cluster's records", who)
	case summary != pb.ReadRecords_NONE && !who.CanFollow(prefix):
		return refusal(pb.Reply_DENIED, "%s may not follow %q", who, prefix)
	case summary == pb.ReadRecords_WITH_IDS && !who.CanRead(prefix):
		return refusal(pb.Reply_DENIED, "%s may not read %q", who, prefix)
	case summary != pb.ReadRecords_NONE && !call.EqualVT(&pb.ReadRecords{From: from, Prefix: call.Prefix, Skip: call.Skip, WaitMs: call.WaitMs, Summary: summary}):
		return refusal(pb.Reply_DENIED, "a summary comes with nothing else")
	case from == nil || from.First > from.Last:
		return refusal(pb.Reply_INVALID, "the range of hashes is empty")
	}
	return nil
}

// These are the usual limits of a Rule.
const (
	// Small is enough for evidence twice over, which is the largest call on an object.
	Small = 4 << 10
	// Large is for a change of the map or of the register, such as a few thousand revocations.
	Large = 128 << 10
	// Unlimited leaves only the limit of a frame. It is for calls that only nodes send.
	Unlimited = math.MaxInt
)

// checkSize keeps a request near the weight that queues give it, and within a frame once it is forwarded.
func checkSize(request *pb.Request, size, limit int) *pb.Reply {
	switch contents := len(request.GetCommit().GetCiphertext()); {
	case contents > proof.MaxContents+seal.Overhead || request.GetCommit().UnpackedSize() > proof.MaxContents:
		return refusal(pb.Reply_INVALID, "the contents are over the limit of %d bytes", proof.MaxContents)
	case size-contents > limit:
		return refusal(pb.Reply_INVALID, "the request has %d bytes beside any contents, which is over the limit of %d", size-contents, limit)
	}
	return nil
}

// forwardingAdds is more than a request grows by when it is forwarded, beside its caller's name.
const forwardingAdds = 64

// sizeAsSent leaves out what another node may have added to a request, so that it gets the same answer through any node.
func (s *Sender) sizeAsSent(request *pb.Request, size int) int {
	if s.Who.Role != pki.Node {
		return size
	}
	return size - len(request.Caller) - forwardingAdds
}
