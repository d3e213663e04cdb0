package intent

// home is the node that the client dials first. The key says which profile it is for.
type home struct {
	key, address string
	unlogged     bool
}

// Home returns the address that was kept under a key, or "". It does not wait for the log to be read.
func (d *Directory) Home(key string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if h := d.state.home; h.key == key {
		return h.address
	}
	return ""
}

// KeepHome replaces the home. That alone is no reason to open the directory.
func (d *Directory) KeepHome(key, address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if h := &d.state.home; h.address != address || address != "" && h.key != key {
		if *h = (home{key, address, true}); d.loaded.Load() {
			d.changed()
		}
	}
}

// apply takes in a record, unless this process has a newer home to write.
func (h *home) apply(key string, address []byte) {
	if !h.unlogged {
		*h = home{key: key, address: string(address)}
	}
}

// appendTo appends the home's record, if the log lacks it.
func (h *home) appendTo(b []byte) []byte {
	if !h.unlogged {
		return b
	}
	h.unlogged = false
	return appendRecord(b, kindHome, h.key, []byte(h.address))
}
