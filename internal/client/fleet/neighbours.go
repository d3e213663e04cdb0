package fleet

import "context"

// surveyNeighbours lists the top directory of a narrower prefix, since a later wave may name any part of that.
// It returns nil if their heads need no record, or if the profile may not write one.
func (r *run) surveyNeighbours(ctx context.Context) (*survey, error) {
	top := DefaultPrefix([]string{r.prefix})
	if top == "" || top == r.prefix || !r.Identity.CanWrite(top) || r.covered(top, func(wider *record) bool { return wider.complete }) {
		return nil, nil
	}
	return r.Fleet.survey(ctx, r.id, top)
}

// recordNeighbours stores the heads of that survey. This record names no change, so the ID is not yet any contents'
// outside the run's own prefix.
func (r *run) recordNeighbours(ctx context.Context, s *survey) error {
	var entries []entry
	for object := range s.targets() {
		entries = append(entries, entry{Object: object, Start: s.start(object)})
	}
	top := s.records[s.prefix]
	top.own = r.notesFor(s, s.prefix)
	return s.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error {
		return top.extend(ctx, s.Client, change{}, "", entries, answered)
	})
}
