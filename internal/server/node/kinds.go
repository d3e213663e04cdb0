package node

import (
	"reflect"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// kind is how a node treats one kind of call. The zero value is refused as unknown.
type kind struct {
	purpose purpose
	right   access.Right
	limit   int // This bounds the bytes of a request beside any contents.
	// Exactly one of these takes an admitted call over, and it never waits. Here runs on the event loop of the node that
	// the call was sent to. AtLeader runs on the node that leads the call's group, once the router has brought it there.
	here     func(*handler, *session.Session, *call.Call)
	atLeader shard.Handler
}

// purpose decides at which feature levels a kind of call is served.
type purpose uint8

const (
	// writing waits until the cluster is at a level that serves clients, since no lower one records Opens. Any release may ask for it.
	writing purpose = iota + 1
	// service is like writing, but admins get it from pb.AdminsLevel on.
	service
	// inspection is always served, to any release that a rolling upgrade may start from.
	inspection
	// administration may be what a cluster needs in order to raise itself. A release below the level in use may not ask for it,
	// since that would leave out what the level requires of an admin.
	administration
	// upkeep is always served.
	upkeep
)

var (
	admins = access.Only(pki.Admin)
	nodes  = access.Only(pki.Node)
)

// kinds has every kind of call, by the type of its request's Call.
var kinds = map[reflect.Type]kind{
	of[pb.Request_Ping]():      {upkeep, access.Anyone, pb.PingPadding + access.Small, (*handler).pong, nil},
	of[pb.Request_Unwatch]():   {upkeep, access.Anyone, access.Small, (*handler).unwatch, nil},
	of[pb.Request_ShowProof](): {upkeep, access.Anyone, access.Small, (*handler).showProof, nil},

	of[pb.Request_Commit]():      {writing, access.ToWrite, access.Small, nil, shard.Commit},
	of[pb.Request_Open]():        {writing, access.ToWrite, access.Small, nil, shard.Propose},
	of[pb.Request_Resolve]():     {writing, access.ToWrite, access.Small, nil, shard.Propose},
	of[pb.Request_Prepare]():     {service, access.ToRead, access.Small, nil, shard.Prepare},
	of[pb.Request_Read]():        {service, access.ToRead, access.Small, nil, shard.Propose},
	of[pb.Request_Lookup]():      {service, access.ToRead, access.Small, nil, shard.Propose},
	of[pb.Request_Evidence]():    {service, access.ToRead, access.Small, nil, shard.Propose},
	of[pb.Request_Watch]():       {service, access.ToRead, access.Small, (*handler).watch, nil},
	of[pb.Request_List]():        {service, access.ToList, access.Small, nil, shard.List},
	of[pb.Request_ReadRecords](): {service, access.ToReadRecords, access.Small, nil, shard.ReadRecords},
	of[pb.Request_Ticket]():      {service, access.Only(pki.Client), access.Small, (*handler).giveTicket, nil},
	of[pb.Request_Acknowledge](): {service, access.ToAcknowledge, access.Large, (*handler).acknowledge, nil},
	// Package contact checks the right to each marker, away from the event loop.
	of[pb.Request_Contacts](): {service, access.Only(pki.Admin, pki.Client, pki.Operator), pb.MaxContactsCall, (*handler).inquire, nil},
	of[pb.Request_Labels]():   {service, access.ToReadLabels, access.Large, (*handler).serveLabels, nil},

	of[pb.Request_ClusterStatus](): {inspection, access.Only(pki.Admin, pki.Operator), access.Small, (*handler).clusterStatus, nil},
	of[pb.Request_ReadControl]():   {service, access.Only(pki.Admin, pki.Archiver), access.Small, (*handler).readControl, nil},
	of[pb.Request_ChangeMap]():     {administration, access.ToChangeMap, access.Large, (*handler).changeMap, nil},
	of[pb.Request_Access]():        {administration, admins, access.Large, (*handler).serveAccess, nil},
	of[pb.Request_RotateKeys]():    {administration, admins, access.Small, (*handler).rotateKeys, nil},
	of[pb.Request_UseRoot]():       {administration, admins, access.Small, (*handler).useRoot, nil},
	of[pb.Request_Resume]():        {administration, admins, access.Small, (*handler).serveResume, nil},

	of[pb.Request_NodeStatus]():       {upkeep, nodes, access.Unlimited, (*handler).nodeStatus, nil},
	of[pb.Request_NodeEvidence]():     {upkeep, nodes, access.Small, (*handler).nodeEvidence, nil},
	of[pb.Request_Follow]():           {upkeep, nodes, access.Unlimited, nil, shard.Follow},
	of[pb.Request_InstallKeys]():      {upkeep, nodes, access.Small, nil, shard.InstallKeys},
	of[pb.Request_Split]():            {upkeep, nodes, access.Small, nil, shard.Split},
	of[pb.Request_Control]():          {upkeep, nodes, access.Large, nil, shard.Propose},
	of[pb.Request_Acknowledgements](): {upkeep, nodes, access.Large, nil, shard.Propose},
	of[pb.Request_Probe]():            {upkeep, nodes, access.Small, nil, shard.Propose},
	of[pb.Request_Retain]():           {upkeep, nodes, access.Small, nil, shard.Propose},
	of[pb.Request_Restate]():          {upkeep, nodes, access.Small, nil, shard.Propose},
	of[pb.Request_Release]():          {upkeep, nodes, access.Small, nil, shard.Propose},
}

func of[T any]() reflect.Type { return reflect.TypeFor[*T]() }

func kindOf(request *pb.Request) kind { return kinds[reflect.TypeOf(request.Call)] }

// checkLevels refuses a client's call if the cluster's feature level, or that of the client's release, is too low for it.
func (k kind) checkLevels(request *pb.Request, role pki.Role, inUse, ofClient uint32) *pb.Reply {
	mayBeIgnored := inUse < pb.Level2 && request.GetChangeMap().SizeVT() > 0 // A map of level 1 has no place for zones, or for a removal's state.
	needs := uint32(pb.PreviousLevel)
	if k.purpose == service && role == pki.Admin {
		needs = pb.AdminsLevel
	}
	switch {
	case (k.purpose == writing || k.purpose == service) && inUse < needs, mayBeIgnored:
		return call.BusyReply("the cluster's feature level is too old, or this node has yet to hear that it was raised: " + pb.HowToUpgrade)
	case k.purpose == inspection && ofClient < pb.PreviousLevel, k.purpose == administration && ofClient < max(inUse, pb.PreviousLevel):
		return &pb.Reply{Status: pb.Reply_INVALID, Detail: "this release is too old to administer the cluster: upgrade the ledgerlock command"}
	}
	return nil
}

// admit gives a call its caller, or else returns the reply that refuses it.
func (k kind) admit(from *access.Sender, c *call.Call) (refusal *pb.Reply) {
	if c.Origin != call.OriginOf(from.Who.Role) {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: call.NotAdmitted}
	}
	c.Caller, refusal = from.Admit(c.Request, c.Size, access.Rule{Right: k.right, Limit: k.limit})
	return refusal
}
