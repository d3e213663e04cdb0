package pb

// DropUnknown removes the fields that this release doesn't know from a commit, an Open or a Resolve.
// No binding covers them and nothing has checked them, so they must be neither stored nor served.
// It changes nothing in a request that has none.
func (r *Request) DropUnknown() {
	if t := r.GetCommit(); t != nil {
		drop(&t.unknownFields)
		if t.Expected != nil {
			drop(&t.Expected.unknownFields)
		}
		t.Writer.dropUnknown()
		t.Replaces.dropUnknown()
		for _, w := range t.Wraps {
			drop(&w.unknownFields)
		}
	}
	if o := r.GetOpen(); o != nil {
		drop(&o.unknownFields)
		o.Writer.dropUnknown()
		o.Replaces.dropUnknown()
	}
	if resolve := r.GetResolve(); resolve != nil {
		drop(&resolve.unknownFields)
	}
}

func (w *Writer) dropUnknown() {
	if w != nil {
		drop(&w.unknownFields)
	}
}

func drop(unknown *[]byte) {
	if len(*unknown) > 0 {
		*unknown = nil
	}
}
