// Package renewal gets a client its certificates from the cluster's online issuer: the first by a token (token.go),
// and each later one by the one before (renewer.go). Either takes one short connection, which proves only that the client holds its key.
package renewal

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// firstPatience is how long a dial may take, and then the reply. It doubles with each try.
const firstPatience = 5 * time.Second

// applicant asks for a certificate.
type applicant struct {
	rt      host.Runtime
	network transport.Network
	name    string
	key     crypto.Signer
	// own is the CA that the client has, or nil. A renewal may leave it with that, though the cluster has a newer one.
	own *pki.CA
	// check refuses the CA that the other end of a stream names, unless that is the cluster's.
	check func(*pki.CA, transport.Stream) error
}

// isFinal reports whether asking again would only repeat an error.
func isFinal(err error) bool {
	return errors.Is(err, link.ErrDenied) || errors.Is(err, link.ErrInvalid) || errors.Is(err, transport.ErrCertificate)
}

// Undecided reports whether a renewal has failed with neither a certificate nor a refusal.
func Undecided(err error) bool {
	return err != nil && !isFinal(err) && !errors.As(err, new(unsavedError))
}

// applyAtAny tries each address once, until a node of the cluster decides. A wrong certificate is final only if every address has one.
func (a *applicant) applyAtAny(ctx context.Context, addresses []string, application *pb.Application, tries int) (_ *pki.Credentials, failure error) {
	for _, address := range addresses {
		issued, err := a.apply(ctx, address, application, min(firstPatience<<min(tries, 4), transport.MaxDial))
		if err == nil || errors.Is(err, link.ErrDenied) || errors.Is(err, link.ErrInvalid) {
			return issued, err
		}
		if failure == nil || isFinal(failure) || ctx.Err() == nil && errors.Is(err, errUndecided) {
			failure = fmt.Errorf("%s: %w", link.Printable(address), err)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return nil, failure
}

var errUndecided = errors.New("the node can't decide")

func (a *applicant) apply(ctx context.Context, address string, application *pb.Application, patience time.Duration) (*pki.Credentials, error) {
	stream, err := a.network.Dial(ctx, address, pki.Node, patience)
	if err != nil {
		return nil, err
	}
	conn := transport.NewConn(a.rt, stream, &pb.Hello{Purpose: pb.Hello_APPLY})
	defer conn.Close()
	_, stop := transport.Watch(ctx, a.rt, conn, patience)
	defer stop()
	ca, err := a.checkCluster(conn, stream)
	if err != nil {
		return nil, err
	}
	conn.Send(application)
	reply := new(pb.Reply)
	if err := conn.Receive(reply, transport.MaxRequest); err != nil {
		return nil, err
	}
	if reply.Status == pb.Reply_UNAVAILABLE {
		return nil, fmt.Errorf("%w: %s", errUndecided, link.Printable(reply.Detail))
	} else if err := link.StatusError(reply); err != nil {
		return nil, err
	}
	issued, err := pki.NewCredentials(ca, reply.Issued, a.key)
	if err != nil && a.own != nil {
		issued, err = pki.NewCredentials(a.own, reply.Issued, a.key)
	}
	if err == nil && (issued.Identity.Role != pki.Client || issued.Identity.Name != a.name) {
		return nil, fmt.Errorf("%w: the new certificate is that of %s", transport.ErrProtocol, issued.Identity)
	}
	return issued, err
}

// checkCluster returns the CA that the other end names, if that is the cluster's, and has certified it as a node.
func (a *applicant) checkCluster(conn *transport.Conn, stream transport.Stream) (*pki.CA, error) {
	notice := new(pb.Reply)
	_, err := conn.ReceiveHello()
	if transport.IsRefusal(err) {
		return nil, fmt.Errorf("%w: it takes no joins or renewals, so it is no node, or runs an earlier release and must be upgraded", transport.ErrCertificate)
	} else if err == nil {
		err = conn.Receive(notice, transport.MaxRequest)
	}
	if err != nil {
		return nil, err
	}
	ca, err := pki.ParseCA(notice.Ca)
	if err == nil && !ca.Issued(ca.Certificate) { // Anyone could otherwise add to the machines that it lists.
		err = errors.New("its CA has not signed its own certificate")
	}
	if err == nil {
		err = a.check(ca, stream)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", transport.ErrCertificate, err)
	}
	return ca, transport.CheckNode(stream, ca)
}
