package access

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

const (
	// maxEnvelope bounds all of a request but its contents. The largest is evidence, at about half of this.
	maxEnvelope = 4 << 10
	// maxChange bounds an admin's change of the map or of the register, such as a few thousand revocations.
	maxChange = 128 << 10
)

// permit checks that the holder of a certificate may make a request.
func permit(who pki.Identity, request *pb.Request) (pb.Reply_Status, error) {
	var allowed bool
	var act string
	switch request.Call.(type) {
	case *pb.Request_Ping, *pb.Request_Unwatch, *pb.Request_ShowProof:
		return pb.Reply_OK, nil
	case *pb.Request_List:
		return permitList(who, request)
	case *pb.Request_ReadRecords:
		return permitRecords(who, request)
	case *pb.Request_Commit, *pb.Request_Open, *pb.Request_Resolve:
		allowed, act = who.CanWrite(request.Object), "write"
	case *pb.Request_Prepare, *pb.Request_Read, *pb.Request_Lookup, *pb.Request_Evidence, *pb.Request_Watch:
		allowed, act = who.CanRead(request.Object), "read"
		if request.TurnToken != 0 { // A turn holds up the object's writers.
			allowed, act = who.CanWrite(request.Object), "write"
		}
	case *pb.Request_Contacts: // Package contact checks the right to each marker, away from the event loop.
		allowed = who.Role == pki.Admin || who.Role == pki.Client
	case *pb.Request_Acknowledge:
		allowed = who.Role == pki.Admin || who.Role == pki.Client && len(request.GetAcknowledge().GetNames()) == 0
	case *pb.Request_ReadControl:
		allowed = who.Role == pki.Admin || who.Role == pki.Archiver
	case *pb.Request_ClusterStatus:
		allowed = who.Role == pki.Admin || who.Role == pki.Operator
	case *pb.Request_RotateKeys, *pb.Request_ChangeMap, *pb.Request_UseRoot, *pb.Request_Access, *pb.Request_Resume:
		allowed = who.Role == pki.Admin
		if change := request.GetChangeMap(); allowed && len(change.GetAnchors()) > 0 && change.IfVersion == nil { // A late copy of it would undo a replacement.
			return pb.Reply_INVALID, errors.New("a change of anchors must name the map's version: upgrade the ledgerlock command")
		}
	case *pb.Request_NodeStatus, *pb.Request_InstallKeys, *pb.Request_Control, *pb.Request_Probe, *pb.Request_Split,
		*pb.Request_Retain, *pb.Request_Restate, *pb.Request_Release, *pb.Request_Follow, *pb.Request_NodeEvidence, *pb.Request_Acknowledgements:
		allowed = who.Role == pki.Node
	default:
		return pb.Reply_INVALID, errors.New(pb.UnknownCall)
	}
	if act == "" {
		if request.Object = ""; !allowed {
			return pb.Reply_DENIED, fmt.Errorf("%s may not administer the cluster", who)
		}
		return pb.Reply_OK, nil
	}
	if err := proof.CheckObject(request.Object); err != nil {
		return pb.Reply_INVALID, err
	}
	if !allowed && !mayUseRoot(who, request, act == "write") && !maySetWaves(who, request) {
		return pb.Reply_DENIED, fmt.Errorf("%s may not %s %q", who, act, request.Object)
	}
	return pb.Reply_OK, nil
}

// checkLevel refuses to let a release from before the access log administer the cluster. It would take the map for all that there is.
func (c *Client) checkLevel(call *frontend.Call) bool {
	switch call.Request.Call.(type) {
	case *pb.Request_ClusterStatus, *pb.Request_ChangeMap, *pb.Request_RotateKeys, *pb.Request_UseRoot:
		if c.level < register.Level {
			call.Fail(pb.Reply_INVALID, "this release is too old to administer the cluster: upgrade the ledgerlock command")
			return false
		}
	}
	return true
}

// checkSize keeps a request near the weight that queues give it, and within a frame once it is forwarded.
func checkSize(request *pb.Request, frame int) error {
	switch contents := len(request.GetCommit().GetCiphertext()); {
	case frame <= maxChange && (request.GetChangeMap() != nil || request.GetAccess() != nil || request.GetControl() != nil):
	case frame <= maxChange && (len(request.GetAcknowledge().GetNames()) > 0 || request.GetAcknowledgements() != nil):
	case contents > proof.MaxContents+seal.Overhead || request.GetCommit().UnpackedSize() > proof.MaxContents:
		return fmt.Errorf("the contents are over the limit of %d bytes", proof.MaxContents)
	case frame <= pb.MaxContactsCall && request.GetContacts() != nil, request.GetNodeStatus() != nil:
	case request.GetFollow() != nil: // Only nodes send it.
	case len(request.GetPing().GetPadding()) == pb.PingPadding && frame <= pb.PingPadding+maxEnvelope:
	case frame-contents > maxEnvelope:
		return fmt.Errorf("the request has %d bytes beside any contents, which is over the limit of %d", frame-contents, maxEnvelope)
	}
	return nil
}

// permitList is permit for a List.
func permitList(who pki.Identity, request *pb.Request) (pb.Reply_Status, error) {
	list := request.GetList()
	switch request.Object = ""; {
	case len(list.GetPrefix()) > proof.MaxObjectName:
		return pb.Reply_INVALID, fmt.Errorf("a prefix has at most %d bytes", proof.MaxObjectName)
	case list.GetFirst() > list.GetLast():
		return pb.Reply_INVALID, errors.New("the range of hashes is empty")
	case !who.CanRead(string(list.GetPrefix())):
		return pb.Reply_DENIED, fmt.Errorf("%s may not list %q", who, list.GetPrefix())
	case request.IsBan() && !who.CanWrite(string(list.Prefix)):
		return pb.Reply_DENIED, fmt.Errorf("%s may not write all that starts with %q", who, list.Prefix)
	case request.IsBan() && who.Role != pki.Node:
		list.ByAdmin = who.Role == pki.Admin
	}
	return pb.Reply_OK, nil
}

// permitRecords is permit for a ReadRecords. A client gets only summaries. An ID may have been made from the contents, so it is for readers.
func permitRecords(who pki.Identity, request *pb.Request) (pb.Reply_Status, error) {
	call := request.GetReadRecords()
	from, prefix, summary := call.GetFrom(), string(call.GetPrefix()), call.GetSummary()
	switch request.Object = ""; {
	case len(prefix) > proof.MaxObjectName:
		return pb.Reply_INVALID, fmt.Errorf("a prefix has at most %d bytes", proof.MaxObjectName)
	case summary == pb.ReadRecords_NONE && who.Role != pki.Admin && who.Role != pki.Node && who.Role != pki.Archiver:
		return pb.Reply_DENIED, fmt.Errorf("%s may not read the cluster's records", who)
	case summary != pb.ReadRecords_NONE && !who.CanFollow(prefix):
		return pb.Reply_DENIED, fmt.Errorf("%s may not follow %q", who, prefix)
	case summary == pb.ReadRecords_WITH_IDS && !who.CanRead(prefix):
		return pb.Reply_DENIED, fmt.Errorf("%s may not read %q", who, prefix)
	case summary != pb.ReadRecords_NONE && !call.EqualVT(&pb.ReadRecords{From: from, Prefix: call.Prefix, Skip: call.Skip, WaitMs: call.WaitMs, Summary: summary}):
		return pb.Reply_DENIED, errors.New("a summary comes with nothing else")
	case from == nil || from.First > from.Last:
		return pb.Reply_INVALID, errors.New("the range of hashes is empty")
	}
	return pb.Reply_OK, nil
}
