package adminapi

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

const maxGrace = 100 * 365 * 24 * time.Hour

// changeIssuer carries out a call on the tokens or the online issuer, once the node's register is current. A repeat records nothing.
func (a *API) changeIssuer(c *call.Call, call *pb.AccessCall) {
	t, answer := a.Access.View().Table, func() { c.Answer(&pb.Reply{Access: a.read(call)}) }
	if (register.NeedsLevel4(call.GetCreateToken()) || call.GetTokenNames() != nil) && !a.hasLevel4(c, "tokens with names or labels") {
		return
	}
	record, err := issuerRecord(t, a.Map(), call, c.Caller.Sender().Who)
	if err != nil {
		c.Fail(pb.Reply_INVALID, "%v", err)
		return
	}
	// A name that joins again may have seen what was lost, so it must be told. A rehearsal has none of the old clients.
	if token := record.Token; token != nil && t.MayLackJoins() && a.own.Current().CA.Rehearsal() == "" {
		token.LossRestore, token.LossEpoch = "", 0
	}
	change := new(pb.ControlCall)
	change.Record, _ = record.MarshalVT() // The message has no field that can fail to encode.
	if !a.keepsApart(c, record, change) {
		return
	}
	_, replaces := call.Call.(*pb.AccessCall_ReplaceIssuer)
	if first := t.NewestIssuer() == nil && len(change.Record) > 0; !first && !replaces {
		a.changeAccess(c, change, answer)
		return
	}
	a.cluster.AskControl(new(pb.ControlCall), func(reply *pb.Reply) {
		if reply.Control.GetKeyring() == nil {
			c.Fail(pb.Reply_UNAVAILABLE, "the control group is starting, or does not answer")
			return
		}
		public, wrapped, err := a.roots.Current().NewIssuerKey(control.Root(reply.Control.Keyring))
		if err != nil {
			c.Fail(pb.Reply_UNAVAILABLE, "this node can't make a key for the issuer: %v", err)
			return
		}
		change.Issuer = &pb.IssuerChange{Key: &pb.IssuerKey{Public: public, Wrapped: wrapped}, Replaces: call.GetReplaceIssuer()}
		a.changeAccess(c, change, answer)
	})
}

// issuerRecord returns what an admin's call adds to the access log, beside any new key. It may be empty.
func issuerRecord(t *register.Table, m *pb.ClusterMap, call *pb.AccessCall, admin pki.Identity) (*pb.AccessChange, error) {
	record := new(pb.AccessChange)
	switch call := call.Call.(type) {
	case *pb.AccessCall_CreateToken:
		token := call.CreateToken.CloneVT()
		if err := register.CheckToken(token); err != nil {
			return nil, err
		}
		if token.Admin, token.AdminEnrolled = "", 0; admin.Named {
			token.Admin, token.AdminEnrolled = admin.Name, admin.Enrolled
		}
		if t.Token(pki.KeyID(token.Key)) == nil {
			record.Token = token
			return record, checkTokenName(t, m, token)
		}
	case *pb.AccessCall_TokenNames:
		if t.Token(call.TokenNames.GetToken()).GetToken().GetListed() == 0 {
			return nil, errors.New("there is no such token, or it has no list")
		}
		record.TokenNames = call.TokenNames
	case *pb.AccessCall_RevokeToken:
		if token := t.Token(call.RevokeToken); token != nil && !token.Revoked {
			record.RevokedTokens = []string{call.RevokeToken}
		}
	case *pb.AccessCall_RetireIssuersBefore:
		keys := t.Issuer().Keys
		record.RetiredIssuers = keys[:max(slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, call.RetireIssuersBefore) }), 0)]
	case *pb.AccessCall_Grace:
		if ms := call.Grace.GetMs(); ms < 0 || ms > maxGrace.Milliseconds() {
			return nil, errors.New("the grace must be from 0 to 100 years")
		}
		if call.Grace.GetRevision() > t.Issuer().Grace.GetRevision() {
			record.Grace = call.Grace
		}
	case *pb.AccessCall_Renewers:
		if err := register.CheckRenewers(call.Renewers.GetPatterns()); err != nil {
			return nil, err
		}
		if call.Renewers.GetRevision() > t.Issuer().Renewers.GetRevision() {
			record.Renewers = call.Renewers
		}
	}
	return record, nil
}

// checkTokenName refuses a new token for one name that could not use it. The issuer checks that again at the join.
func checkTokenName(t *register.Table, m *pb.ClusterMap, token *pb.Token) error {
	switch {
	case token.Name == "":
		return nil
	case register.IsReserved(m, token.Name):
		return fmt.Errorf("the name %q is the first admin's, or a machine's", token.Name)
	case token.Replaces != 0:
		return t.CheckReplaceable(token.Name, token.Replaces)
	}
	return t.CheckVacant(token.Name, token.Rights)
}

// listTokens returns as many of the tokens after an ID as fit in a reply.
func listTokens(t *register.Table, after string) (page []*pb.TokenState) {
	size := 0
	for token := range t.Tokens(after) {
		if page, size = append(page, token), size+token.SizeVT(); size > maxPage {
			break
		}
	}
	return page
}
