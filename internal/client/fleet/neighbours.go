package fleet

import "context"

// recordNeighbours stores the heads of all objects in the top directory of a narrower prefix, since a later wave may
// name any part of that. This record names no change, so the ID is not yet any contents' outside the run's own prefix.
func (r *run) recordNeighbours(ctx context.Context) error {
	top := DefaultPrefix([]string{r.prefix})
	if top == "" || top == r.prefix || !r.Identity.CanWrite(top) || r.covered(top, func(wider *record) bool { return wider.complete }) {
		return nil
	}
	s, err := r.Fleet.survey(ctx, r.id, top)
	if err != nil {
		return err
	}
	var entries []entry
	for object := range s.targets() {
		entries = append(entries, entry{Object: object, Start: s.start(object)})
	}
	return s.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error {
		return s.records[top].extend(ctx, s.Client, change{}, "", entries, answered)
	})
}
