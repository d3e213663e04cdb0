package ledgerlock

import (
	"encoding/json"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// addAuthorsAndDeletion appends the vectors of feature level 1, and leaves the first release's as they are.
func (v vectors) addAuthorsAndDeletion(all fields, receipt proof.Statement, id ID) fields {
	deletion := receipt
	deletion.ID, deletion.Digest, deletion.Previous, deletion.Head.Version = id, proof.DeletionDigest, receipt.Head.Hash, 2
	deletion.Head.Hash = deletion.Link()
	authored := func(s proof.Statement, author string) proof.Statement {
		s.Author = author
		return *s.Authorship()
	}
	added := []proof.Statement{deletion, authored(receipt, "site-7"), authored(deletion, "Zoë")}
	proofs := v.attest(append(added, receipt)...)
	verdict := func(receipt, authorship *pb.Proof) Verdict {
		f := v.fact(receipt)
		if authorship != nil {
			f.Author, f.authorship = v.fact(authorship).Author, authorship
		}
		return f.verdict()
	}
	extend := func(key string, more ...fields) { all[key] = append(all[key].([]fields), more...) }
	deleted, withAuthor := verdict(proofs[0], nil), verdict(proofs[3], proofs[1])

	all["deletion_digest"] = proof.DeletionDigest
	extend("statements", v.describe(added)...)
	extend("verdicts", v.goodVerdict(deleted), v.goodVerdict(withAuthor), v.goodVerdict(verdict(proofs[0], proofs[2])))
	extend("bad_verdicts",
		v.badVerdict("a deletion that is not shown", deleted, `"deleted":true,`, ""),
		v.badVerdict("a changed author", withAuthor, `"site-7"`, `"site-8"`),
		v.badVerdict("an author without a proof", deleted, `"proof"`, `"author":"site-7","proof"`),
		v.badVerdict("the author of another version", verdict(proofs[3], proofs[2]), "", ""),
	)
	return all
}

func (v vectors) goodVerdict(verdict Verdict) fields {
	text := must.Get(json.Marshal(verdict))
	verified := must.Get(Verify(text, []byte(v.certificates.CA)))
	return fields{"json": string(text), "outcome": verified.Outcome, "matches_first_sealing": verified.Matches([]byte(vectorContents))}
}
