package access

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The table must name every call of the protocol, so a new one can't go unchecked.
func TestWhoMayMakeEachCall(t *testing.T) {
	callers := []pki.Identity{
		{Role: pki.Client, Name: "s", Write: []string{"other"}}, // a stranger
		{Role: pki.Client, Name: "r", Read: []string{"config"}},
		{Role: pki.Client, Name: "w", Write: []string{"config"}},
		{Role: pki.Admin, Name: "a"},
		{Role: pki.Node, Name: "n"},
		{Role: pki.Client, Name: "f", Follow: []string{""}},
		{Role: pki.Archiver, Name: "v"},
	}
	allowed := map[string]string{
		"ping": "srwanfv", "prepare": "rwan", "read": "rwan", "lookup": "rwan", "evidence": "rwan",
		"list": "an", "watch": "rwan", "unwatch": "srwanfv", "follow": "n",
		"commit": "wan", "open": "wan", "resolve": "wan", "cluster_status": "a", "rotate_keys": "a",
		"node_status": "n", "install_keys": "n", "control": "n", "probe": "n", "retain": "n", "release": "n",
		"use_root": "a", "access": "a",
		"show_proof": "srwanfv", "resume": "a", "node_evidence": "n",
		"acknowledge": "srwaf", "acknowledgements": "n", "contacts": "srwaf",
		"change_map": "a", "split": "n", "restate": "n", "read_records": "anv", "read_control": "av",
	}
	calls := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("call").Fields()
	for i := range calls.Len() {
		got := ""
		for _, who := range callers {
			request := &pb.Request{Object: "config"}
			request.ProtoReflect().Mutable(calls.Get(i))
			if call := request.GetReadRecords(); call != nil {
				call.From = new(pb.RecordsPosition)
			}
			if _, err := permit(who, request); err == nil {
				got += who.Name
			}
		}
		if name := string(calls.Get(i).Name()); got != allowed[name] {
			t.Errorf("%s is allowed to %q, want %q", name, got, allowed[name])
		}
	}
}

func TestOnlyContentsMayMakeARequestLarge(t *testing.T) {
	evidence := &pb.Request{Call: &pb.Request_Evidence{Evidence: new(pb.Proof)}}
	must.Do(checkSize(evidence, maxEnvelope))
	must.Fail(t, checkSize(evidence, maxEnvelope+1), "beside any contents")

	const contents = 100_000
	commit := &pb.Request{Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: make([]byte, contents)}}}
	must.Do(checkSize(commit, contents+maxEnvelope))
	must.Fail(t, checkSize(commit, contents+maxEnvelope+1), "beside any contents")
}
