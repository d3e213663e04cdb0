package ledger

import (
	"cmp"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fence stops the requests that were made before it, but a write that is still running can fetch the new fence, and make another.
// So the shard keeps each name's last Open of an object, and such a request says which fence its write knew when it began.
// If its author has opened the object since, the request is turned back with no verdict, and so is every copy of it.
// Each state directory's last Open is kept too, since a write may pass another directory's, which must not hide its own.
//
// A request that replaces the very fence that its write began with needs none of this, since any later Open has moved that.
// So the usual commit has no beginning, and reads no opener.

// openers returns the names of the openers that an Open sets, or that a commit is checked against. The author's comes first.
func openers(request *pb.Request) []string {
	// An Open that a leader of release 0.5 has logged has no author.
	if request.Beginning == nil && request.GetOpen() == nil || loggedAuthor(request) == "" {
		return nil
	}
	names := []string{proof.Opener(request.Object, loggedAuthor(request))}
	if token := cmp.Or(request.GetOpen().GetToken(), request.Directory); token != 0 {
		names = append(names, proof.DirectoryOpener(request.Object, token))
	}
	return names
}

// HeadsRead returns the names of the heads on which the decision of a logged request depends: its object's, and a commit's openers.
func HeadsRead(request *pb.Request) []string {
	switch {
	case request.Object == "":
		return nil
	case request.GetCommit() == nil:
		return []string{request.Object}
	}
	return append(openers(request), request.Object)
}

// keptOpeners is openers, from the feature level on that has them.
func (d decision) keptOpeners(request *pb.Request) []string {
	if d.shard.Level < pb.Level4 {
		return nil
	}
	return openers(request)
}

// keepOpen records that an Open has taken the object's fence. An opener's nonce is the Open's token.
func (d decision) keepOpen(request *pb.Request) error {
	opener := d.Statement
	opener.Head, opener.Fence.Nonce = proof.Head{}, request.GetOpen().Token
	for _, name := range d.keptOpeners(request) {
		opener.Object = name
		if err := d.ledger.store.RecordState(opener, false); err != nil {
			return err
		}
	}
	return nil
}

// lastOpen returns the fence that the last Open of a request's author has taken, with its token as the nonce, or zero.
func (d decision) lastOpen(request *pb.Request) (proof.Writer, error) {
	names := d.keptOpeners(request)
	if len(names) == 0 {
		return proof.Writer{}, nil
	}
	opener, err := d.ledger.store.Object(names[0])
	return opener.Fence, err
}

// overtaken reports whether a commit's author or directory may have opened the object since its write began.
// If so, the result names the earlier of those Opens. A write that passes it then meets the later one.
func (d decision) overtaken(request *pb.Request) (overtaken bool, _ error) {
	for _, name := range d.keptOpeners(request) {
		opener, err := d.ledger.store.Object(name)
		if err != nil {
			return false, err
		}
		if open := opener.Fence; open.Compare(proof.WriterOf(request.Beginning)) > 0 && (!overtaken || open.Compare(d.LastOpen) < 0) {
			d.LastOpen, overtaken = open, true
		}
	}
	return overtaken, nil
}
