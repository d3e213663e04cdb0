package ledger

import (
	"cmp"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A version's author is the name in the certificate of the caller whose request committed. The node that the caller
// speaks to writes it into the request, and it enters the log with that. Replicas copy it into the receipt's record,
// where it outlives the contents. A retry is answered from that record, so it changes nothing.
//
// Entries from before feature level 1 leave the author in the request alone. See journal/authors.md.

// logAuthor gives the logged form of a commit or an Open its author.
func logAuthor(logged *pb.Request, author string) {
	if logged.AuthorSpan = uint32(proof.SpanOf(logged.Object, author)); logged.AuthorSpan == 0 {
		logged.Caller = author
	}
}

// loggedAuthor is the author in the logged form of a commit or an Open, or empty.
func loggedAuthor(logged *pb.Request) string {
	return cmp.Or(logged.Caller, proof.Span(logged.AuthorSpan).In(logged.Object))
}

// recordedAuthor is the author that the record of a commit's receipt gets, or empty.
func recordedAuthor(logged *pb.Request) string {
	if logged.AuthorUnrecorded {
		return ""
	}
	return loggedAuthor(logged)
}

// attestAuthor adds the statement of a receipt's author to a reply, if it has one.
// Logged is the receipt's request, or nil if that has not been read or has been dropped.
func attestAuthor(cluster pki.ClusterID, receipt *store.Found, logged *pb.Request, reply *pb.Reply) {
	if receipt.Author == "" && logged != nil {
		receipt.Author = loggedAuthor(logged)
	}
	if receipt.Author != "" {
		reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: receipt.Authorship().Encode(cluster)})
	}
}
