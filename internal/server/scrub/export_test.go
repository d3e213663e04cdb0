package scrub

// AfterOneScrub returns a Scrubber that has read all of its store once.
func AfterOneScrub() *Scrubber {
	sc := new(Scrubber)
	sc.counts.scrubs = 1
	return sc
}
