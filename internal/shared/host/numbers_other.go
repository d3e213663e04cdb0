//go:build !linux

package host

import "io"

func (osDir) LockFileID(string) uint64 { return 0 }
func (osDir) TagPath(uint32) io.Closer { return nil }
func (osDir) PathTags() []uint32       { return nil }
