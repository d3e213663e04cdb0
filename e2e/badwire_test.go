package e2e

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func frame(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func hello(format uint32, purpose pb.Hello_Purpose) []byte {
	return frame(must((&pb.Hello{WireFormat: format, Purpose: purpose}).MarshalVT()))
}

// dial connects to node-1 without the library, which would not send what these tests do.
func (c cluster) dial(as *ledgerlock.Profile) net.Conn {
	stream := must(transport.TLS{Credentials: as.Credentials}.Dial(c.t.Context(), c.AdminProfile().Addresses[0], pki.Node, patience))
	c.t.Cleanup(func() { _ = stream.Close() })
	conn := stream.(net.Conn)
	check(c.t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func readFrame(t *testing.T, conn net.Conn) []byte {
	t.Helper()
	var size uint32
	check(t, binary.Read(conn, binary.BigEndian, &size))
	body := make([]byte, size)
	must(io.ReadFull(conn, body))
	return body
}

func TestBadFramesEndOnlyTheirConnection(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	load := c.startLoad()
	client := must(enrolment.Enroll(c.AdminProfile(), "appliance", nil, []string{"mine/"}))
	greeting := hello(transport.Format, pb.Hello_REQUESTS)
	for _, bad := range []struct {
		name, cause string
		bytes       []byte
	}{
		// Only the length is sent, so a node that waited to buffer the rest would never answer.
		{"oversized frame", "over the limit", binary.BigEndian.AppendUint32(greeting, transport.MaxRequest+1)},
		{"oversized hello", "over the limit", []byte("GET / HTTP/1.1\r\n\r\n")},
		{"malformed frame", "malformed frame", append(hello(transport.Format, pb.Hello_REQUESTS), frame([]byte{0xff, 0xff, 0xff})...)},
		{"newer wire format", "wire format 2", hello(transport.Format+1, pb.Hello_REQUESTS)},
		{"a client speaks Raft", "appliance", hello(transport.Format, pb.Hello_RAFT)},
		{"a client asks for a replica's log", "appliance", hello(transport.Format, pb.Hello_TRANSFER)},
	} {
		logged := len(c.Log("node-1"))
		conn := c.dial(client)
		must(conn.Write(bad.bytes))
		answer, err := io.ReadAll(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s: the node kept the connection", bad.name)
		}
		eventually(t, "the node names the cause of: "+bad.name, func() bool {
			return strings.Contains(string(answer)+c.Log("node-1")[logged:], bad.cause)
		})
	}
	load.progress()
	load.finish(0)
}

func TestNodeJudgesRequestsItself(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	conn := c.dial(must(enrolment.Enroll(c.AdminProfile(), "appliance", []string{"shared/"}, []string{"mine/"})))
	must(conn.Write(hello(transport.Format, pb.Hello_REQUESTS)))
	readFrame(t, conn)
	id, nonce := proof.NewID(time.Now()), make([]byte, 16)
	open := &pb.Request_Open{Open: &pb.Open{Writer: &pb.Writer{Number: 1, Nonce: 1}, Nonce: nonce}}
	commit := &pb.Request_Commit{Commit: &pb.Transaction{Id: id[:]}}
	prepare := &pb.Request_Prepare{Prepare: &pb.Prepare{}}
	for status, requests := range map[pb.Reply_Status][]*pb.Request{
		pb.Reply_DENIED: {
			{Object: "theirs/a", Call: prepare},
			{Object: "theirs/a", Call: &pb.Request_Read{Read: &pb.Read{Nonce: nonce}}},
			{Object: "theirs/a", Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: id[:]}}},
			{Object: "shared/a", Call: commit},
			{Object: "shared/a", Call: open},
			{Object: "shared/a", Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id[:]}}},
			{Call: &pb.Request_ClusterStatus{ClusterStatus: &pb.ClusterStatusCall{}}},
			{Call: &pb.Request_RotateKeys{RotateKeys: &pb.RotateKeys{From: 1}}},
			{Call: &pb.Request_NodeStatus{NodeStatus: &pb.NodeStatusCall{}}},
			{Shard: 1, Call: &pb.Request_InstallKeys{InstallKeys: &pb.Keyring{Active: 9}}},
			{Call: &pb.Request_Control{Control: &pb.ControlCall{}}},
		},
		pb.Reply_INVALID: {
			{Object: "mine/a"},
			{Object: "mine/a", Call: commit},
			{Object: "mine/a", Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: []byte("short")}}},
			{Object: "mine/" + strings.Repeat("x", proof.MaxObjectName), Call: prepare},
		},
	} {
		for _, request := range requests {
			request.Tag = 1
			must(conn.Write(frame(must(request.MarshalVT()))))
			var reply pb.Reply
			check(t, reply.UnmarshalVT(readFrame(t, conn)))
			if reply.Status != status || reply.Detail == "" || reply.Keys != nil || len(reply.Proofs) > 0 {
				t.Errorf("%v\n got %v\nwant %v with a cause, and nothing else", request, &reply, status)
			}
		}
	}
}

func TestPrefixesAndRoles(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, sh := c.admin(), newShell(t, filepath.Join(t.TempDir(), "a1.toml"))
	admin.run(ok, "enroll", "a1", "--write", "a1/", "--read", "shared,all/", "--out", sh.profile)
	admin.with("news").run(ok, "commit", "shared,all/news", "-")
	admin.with("secret").run(ok, "commit", "a2/config", "-")

	sh.with("mine").run(ok, "commit", "a1/config", "-")
	sh.run(ok, "get", "shared,all/news").says("news")
	for _, args := range [][]string{
		{"get", "a2/config"}, {"log", "a2/config"}, {"commit", "a2/config", "-"},
		{"commit", "shared,all/news", "-"}, {"reconcile", "shared,all/news"}, {"resolve", "shared,all/news", sh.newID()},
		{"status"}, {"keys", "rotate"},
	} {
		sh.with("x").run(failed, args...).says("a1", "may not")
	}
	sh.run(failed, "enroll", "a3", "--write", "", "--out", filepath.Join(t.TempDir(), "a3.toml")).says("no ca_key")
	if _, err := newClient(t, must(ledgerlock.LoadProfile(sh.profile))).Get(patient(t), "a2/config"); !errors.Is(err, ledgerlock.ErrDenied) {
		t.Errorf("the library's error is %v", err)
	}
	admin.run(ok, "log", "shared,all/news", "--json").verdict("committed")
}

func TestWrongCertificate(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.AdminProfile()
	try := func(credentials *pki.Credentials, cause string) {
		t.Helper()
		p := &ledgerlock.Profile{Credentials: credentials, Addresses: admin.Addresses}
		// The time-out is one that the test would not sit out: the answer must not depend on it.
		newShell(t, file(t, p.Marshal())).with("x").run(failed, "commit", "a", "-", "--timeout", "1h").says(cause)
	}
	everything := pki.Identity{Role: pki.Client, Name: "appliance", Write: []string{""}}
	stranger := must(must(pki.NewIssuer(time.Now())).Issue(everything, time.Now()))
	try(stranger, "was not issued by cluster")
	issuer := must(admin.Issuer())
	try(must(issuer.Issue(everything, time.Now().AddDate(-20, 0, 0))), "certificate")

	// A stranger who accepts the node's certificate is still refused by the node.
	stranger.CA = admin.Credentials.CA
	if answer, err := io.ReadAll(c.dial(&ledgerlock.Profile{Credentials: stranger})); len(answer) > 0 || err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("a stranger got %q, %v", answer, err)
	}
	if history := c.admin().run(ok, "log", "a", "--json").verdicts(); len(history) != 0 {
		t.Errorf("they committed %+v", history)
	}
}
