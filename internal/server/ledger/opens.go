package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fence stops the requests that were made before it, but a write that is still running can fetch the new fence, and make another.
// So the shard keeps each name's last Open of an object, and such a request says which fence its write knew when it began.
// If its author has opened the object since, the request is turned back with no verdict, and so is every copy of it.
//
// A request that replaces the very fence that its write began with needs none of this, since any later Open has moved that.
// So the usual commit has no beginning, and reads no opener.

// keepOpen records that an author has taken the object's fence. The opener's nonce is the Open's token.
func (d decision) keepOpen(author string, token uint64) error {
	if !d.keepsOpens(author) {
		return nil
	}
	opener := d.Statement
	opener.Object, opener.Head, opener.Fence.Nonce = proof.Opener(d.object, author), proof.Head{}, token
	return d.ledger.store.RecordState(opener, false)
}

// keepsOpens is false for an Open that a leader of release 0.5 has logged, which has no author.
func (d decision) keepsOpens(author string) bool { return d.shard.Level >= pb.Level4 && author != "" }

// lastOpen returns the fence that an author's last Open has taken, with its token as the nonce, or zero.
func (d decision) lastOpen(author string) (proof.Writer, error) {
	if !d.keepsOpens(author) {
		return proof.Writer{}, nil
	}
	opener, err := d.ledger.store.Object(proof.Opener(d.object, author))
	return opener.Fence, err
}

// overtaken reports whether a commit's author may have opened the object since its write began. If so, the result names that Open.
func (d decision) overtaken(request *pb.Request) (bool, error) {
	if request.Beginning == nil {
		return false, nil
	}
	open, err := d.lastOpen(loggedAuthor(request))
	if err != nil || open.Compare(proof.WriterOf(request.Beginning)) <= 0 {
		return false, err
	}
	d.LastOpen = open
	return true, nil
}

// openerRead returns the name of the opener that applying a request may read, or "".
func openerRead(request *pb.Request) string {
	if request.Beginning == nil && request.GetOpen() == nil {
		return ""
	}
	return proof.Opener(request.Object, loggedAuthor(request))
}
