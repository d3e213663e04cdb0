package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var senders = []pki.Identity{
	{Role: pki.Client, Name: "s", Write: []string{"other"}}, // This is a stranger.
	{Role: pki.Client, Name: "r", Read: []string{"config"}},
	{Role: pki.Client, Name: "w", Write: []string{"config"}},
	{Role: pki.Admin, Name: "a"},
	{Role: pki.Admin, Name: "m", Named: true},
	{Role: pki.Node, Name: "n"},
	{Role: pki.Client, Name: "f", Follow: []string{""}},
	{Role: pki.Archiver, Name: "v"},
	{Role: pki.Operator, Name: "o"},
}

// eachKind visits every call of the protocol, with a way to make a request for it.
func eachKind(visit func(name string, request func() *pb.Request)) {
	calls := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("call").Fields()
	for i := range calls.Len() {
		visit(string(calls.Get(i).Name()), func() *pb.Request {
			request := &pb.Request{Object: "config"}
			request.ProtoReflect().Mutable(calls.Get(i))
			if records := request.GetReadRecords(); records != nil {
				records.From = new(pb.RecordsPosition)
			}
			return request
		})
	}
}

// admitted returns the call of a request with some size, which has a Reply if it was refused.
func admitted(r *envtest.Rig, who pki.Identity, request *pb.Request, size int) *call.Call {
	from := access.New(r.Env).NewSender(who, nil)
	c := &call.Call{Origin: call.OriginOf(who.Role), Request: request, Size: size}
	c.Reply = kindOf(request).admit(&from, c)
	return c
}

func withMap(t *testing.T, body func(*envtest.Rig)) {
	envtest.Run(t, func(r *envtest.Rig) {
		r.Access.FollowMap(r.Map())
		body(r)
	})
}

// The table must name every call of the protocol, so a new one can't go unchecked.
func TestWhoMayMakeEachCall(t *testing.T) {
	const all = "srwamnfvo"
	allowed := map[string]string{
		"ping": all, "unwatch": all, "show_proof": all,
		"prepare": "rwamn", "read": "rwamno", "lookup": "rwamno", "evidence": "rwamno", "watch": "rwamn", "list": "amno",
		"commit": "wamn", "open": "wamn", "resolve": "wamno", "acknowledge": "srwamf", "contacts": "srwamfo", "ticket": "srwf",
		"cluster_status": "amo", "labels": "amo", "read_records": "amnv", "read_control": "amv",
		"rotate_keys": "am", "use_root": "am", "access": "am", "resume": "am", "change_map": "am",
		"follow": "n", "node_status": "n", "install_keys": "n", "control": "n", "probe": "n", "retain": "n", "release": "n",
		"node_evidence": "n", "acknowledgements": "n", "split": "n", "restate": "n",
	}
	withMap(t, func(r *envtest.Rig) {
		eachKind(func(name string, request func() *pb.Request) {
			got := ""
			for _, who := range senders {
				if admitted(r, who, request(), 0).Admitted() {
					got += who.Name
				}
			}
			if got != allowed[name] || got == "" {
				t.Errorf("%s is allowed to %q, want %q", name, got, allowed[name])
			}
			if k := kindOf(request()); (k.here == nil) == (k.atLeader == nil) || k.purpose == 0 {
				t.Errorf("%s must have one handler, and a purpose", name)
			}
		})
		must.Equal(t, admitted(r, senders[3], new(pb.Request), 0).Reply.GetDetail(), pb.UnknownCall)
	})
}

// forgeries has a lie for each field that a node relies on, and that a client therefore may not set.
var forgeries = map[protoreflect.Name]func(*pb.Request){
	"caller":            func(r *pb.Request) { r.Caller = "victim" },
	"checked":           func(r *pb.Request) { r.Checked = 1 << 40 },
	"for_admin":         func(r *pb.Request) { r.ForAdmin = true },
	"relay":             func(r *pb.Request) { r.Relay = true },
	"unhurried":         func(r *pb.Request) { r.Unhurried = true },
	"author_span":       func(r *pb.Request) { r.AuthorSpan = 3 },
	"author_unrecorded": func(r *pb.Request) { r.AuthorUnrecorded = true },
	"growth":            func(r *pb.Request) { r.Growth = &pb.Growth{Used: -1 << 40} },
	"seen_is_expected":  func(r *pb.Request) { r.SeenIsExpected = true },
	"own_acknowledgement": func(r *pb.Request) {
		r.OwnAcknowledgement = &pb.OwnAcknowledgement{Epoch: 9, Restore: "another restore"}
	},
	"list": func(r *pb.Request) {
		if list := r.GetList(); list != nil {
			list.ByAdmin = true
		}
	},
}

// clientsOwn are the other fields of a request. A client that lies in one of them misleads only itself.
var clientsOwn = []protoreflect.Name{
	"tag", "object", "shard", "seen", "seen_epoch", "key_generation", "would_move", "told", "turn_ms", "turn_token",
	"patience_ms", "sent_ms", "abandoned", "ciphertext_of", "persists", "would_reseal", "beginning", "directory",
}

func TestEachFieldOfARequestIsTrustedOrTheClientsOwn(t *testing.T) {
	fields := new(pb.Request).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		isCall := field.ContainingOneof() != nil && field.ContainingOneof().Name() == "call"
		if !isCall && forgeries[field.Name()] == nil && !slices.Contains(clientsOwn, field.Name()) {
			t.Errorf("add %s to forgeries, or to clientsOwn", field.Name())
		}
	}
}

// A forged request is refused, or it becomes the very request that an honest sender would have sent.
func TestNoForgedFieldOutlastsAdmission(t *testing.T) {
	describe := func(c *call.Call) string {
		c.Request.OwnAcknowledgement = nil // It is neither forwarded nor logged, and counts only through told.
		return fmt.Sprint(c.Caller.Name(), c.Caller.IsAdmin(), c.Caller.Checked(), c.Caller.IsOwn(), c.Request)
	}
	withMap(t, func(r *envtest.Rig) {
		compared := 0
		eachKind(func(kind string, request func() *pb.Request) {
			for _, who := range senders {
				if who.Role == pki.Node {
					continue
				}
				honest := admitted(r, who, request(), 0)
				if honest.Admitted() {
					got := honest.Request
					must.Equal(t, fmt.Sprint(got.Caller, got.ForAdmin, got.Checked != 0), fmt.Sprint(who.Name, who.Role == pki.Admin, who.Revocable()))
				}
				for field, forge := range forgeries {
					lie := request()
					forge(lie)
					switch forged := admitted(r, who, lie, 0); {
					case !forged.Admitted():
					case !honest.Admitted() || describe(forged) != describe(honest):
						t.Errorf("%s has forged %s in a %s: %s", who, field, kind, describe(forged))
					default:
						compared++
					}
				}
			}
		})
		must.Equal(t, compared > 500, true)
	})
}

func TestANodesWordForItsCallerCounts(t *testing.T) {
	withMap(t, func(r *envtest.Rig) {
		request := &pb.Request{Object: "config", Caller: "alice", ForAdmin: true, Checked: 7, Call: &pb.Request_Read{Read: new(pb.Read)}}
		c := admitted(r, pki.Identity{Role: pki.Node, Name: "n"}, request, 0)
		must.Equal(t, fmt.Sprintf("%s %t %d", c.Caller.Name(), c.Caller.IsAdmin(), c.Caller.Checked()), "alice true 7")
	})
}

// A transport that leaves out a call's origin, mistakes it, or skips its admission gets nothing served.
func TestACallNeedsAnOriginAndACallerThatFitsIt(t *testing.T) {
	withMap(t, func(r *envtest.Rig) {
		router := route.New(r.Env, 1<<20, nil, r.Loops.NewCall) // It has no groups, so a call that passed would end the test.
		read := func() *pb.Request {
			return &pb.Request{Object: "config", ForAdmin: true, Call: &pb.Request_Read{Read: new(pb.Read)}}
		}
		reader, node := senders[1], senders[5]
		callers := map[call.Origin]access.Caller{
			0: {}, call.Client: admitted(r, reader, read(), 0).Caller, call.Forwarded: admitted(r, node, read(), 0).Caller, call.Own: access.Own(read()),
		}
		for origin := range callers {
			for fits, caller := range callers {
				var replies envtest.Replies
				c := r.Loops.NewCall(read(), replies.Add)
				c.Origin, c.Caller = origin, caller
				if origin == fits && origin != 0 {
					must.Equal(t, c.Admitted(), true)
					continue
				}
				router.Route(c, nil)
				must.Equal(t, replies.String(), "DENIED")
			}
			for _, who := range []pki.Identity{reader, node} {
				from := access.New(r.Env).NewSender(who, nil)
				refusal := kindOf(read()).admit(&from, &call.Call{Origin: origin, Request: read()})
				must.Equal(t, refusal == nil, origin == call.OriginOf(who.Role))
			}
		}
	})
}

func TestOnlyContentsMayMakeARequestLarge(t *testing.T) {
	withMap(t, func(r *envtest.Rig) {
		const contents = 100_000
		for size, request := range map[int]*pb.Request{
			access.Small:            {Object: "config", Call: &pb.Request_Evidence{Evidence: new(pb.Proof)}},
			access.Small + contents: {Object: "config", Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: make([]byte, contents)}}},
		} {
			must.Equal(t, admitted(r, senders[2], request, size).Admitted(), true)
			must.Equal(t, admitted(r, senders[2], request, size+1).Reply.GetStatus(), pb.Reply_INVALID)
		}
	})
}

func TestAdmittingACommitAllocatesNothing(t *testing.T) {
	withMap(t, func(r *envtest.Rig) {
		from := access.New(r.Env).NewSender(senders[2], nil)
		c := &call.Call{Origin: call.Client, Request: &pb.Request{Object: "config", Call: &pb.Request_Commit{Commit: new(pb.Transaction)}}}
		allocations := testing.AllocsPerRun(100, func() {
			c.Reply = c.Caller.Finish(c.Request, kindOf(c.Request).admit(&from, c))
		})
		must.Equal(t, c.Admitted() && allocations == 0, true)
	})
}

func TestOldLevelsAreServedOnlyWhatTheyNeed(t *testing.T) {
	refused := func(role pki.Role, inUse, ofClient uint32) string {
		var names []string
		eachKind(func(name string, request func() *pb.Request) {
			if kindOf(request()).checkLevels(request(), role, inUse, ofClient) != nil {
				names = append(names, name)
			}
		})
		return strings.Join(names, " ")
	}
	const old, previous = pb.PreviousLevel - 1, pb.PreviousLevel
	const service = "prepare commit open resolve lookup read evidence list watch contacts labels acknowledge ticket read_records read_control"
	for _, role := range []pki.Role{pki.Admin, pki.Client} {
		must.Equal(t, refused(role, previous, previous)+refused(role, previous, pb.Level)+refused(role, pb.Level, pb.Level), "")
		must.Equal(t, refused(role, pb.AdminsLevel-1, pb.Level), service)
	}
	must.Equal(t, refused(pki.Client, old, pb.Level), service)
	must.Equal(t, refused(pki.Admin, old, pb.Level), "commit open resolve")
	must.Equal(t, refused(pki.Admin, previous, old), "cluster_status rotate_keys change_map use_root resume access")
	must.Equal(t, refused(pki.Admin, pb.Level, previous), "rotate_keys change_map use_root resume access")
}

func TestAMapOfLevel1IsReadButNotChanged(t *testing.T) {
	waits := func(inUse uint32, change *pb.MapChange) bool {
		request := &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}}
		return kindOf(request).checkLevels(request, pki.Admin, inUse, pb.Level).GetStatus() == pb.Reply_BUSY
	}
	change := &pb.MapChange{IfVersion: new(uint64(1))}
	must.Equal(t, waits(1, change), true)
	must.Equal(t, waits(1, new(pb.MapChange)), false)
	must.Equal(t, waits(pb.Level2, change), false)
}
