//go:build !linux

package host

func (f osFile) makeDirect(size int64) error { return f.Truncate(size) }

func adviseHuge([]byte) {}
