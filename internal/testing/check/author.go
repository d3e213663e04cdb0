package check

// IsNamed records the enrolled name of the client, so that the authors of its versions can be checked.
func (c *Client) IsNamed(name string) {
	c.name = Fingerprint([]byte(name))
	c.witness.Recorder.Record(Event{Op: Named, Client: c.number, Request: c.name})
}

// authors checks that a version has one author, who had sent its ID before anyone knew the verdict.
func (c *checker) authors(t *transaction) {
	var first *Event
	for _, e := range t.answers {
		switch {
		case e.Op != Learn || e.Request == 0 || e.Kind != Receipt:
		case first == nil:
			first = e
		case e.Request != first.Request:
			c.broke(Authored, "one version has two authors", first, e)
		}
	}
	if first == nil {
		return
	}
	for _, o := range t.offers {
		if name, known := c.names[o.Client]; (!known || name == first.Request) && !c.before(t.verdict.End, o.Start) {
			return
		}
	}
	c.broke(Authored, "the author had not sent the ID when it committed", append([]*Event{first}, t.offers[:min(len(t.offers), 4)]...)...)
}
