package pb

// FitRoom takes the contents out of the reply to a read that has no room for them.
func (r *Reply) FitRoom(read *Read) {
	if read.Room != 0 && r.SizeVT() > int(read.Room) {
		r.Contents = nil
	}
}

// LackedRoom reports whether FitRoom has taken the contents out of a reply. Its first proof is the state.
func (r *Reply) LackedRoom(read *Read) bool {
	return read.Room != 0 && read.Contents && len(r.Proofs) > 1 && len(r.Contents) == 0
}
