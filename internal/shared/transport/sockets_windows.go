package transport

import "errors"

// fileLimit fails, and so keeps a server from listening.
func fileLimit() (uint64, error) { return 0, errors.New("nodes and anchors don't run on Windows") }

func (*socket) hungUp() bool { return false }
