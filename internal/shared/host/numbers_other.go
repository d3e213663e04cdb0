//go:build !linux

package host

import "io"

func (osDir) LockFileID(string) uint64       { return 0 }
func (d osDir) TagPath(tag uint32) io.Closer { return d.tagInCache(tag) }
func (d osDir) PathTags() []uint32           { return d.tagsInCache() }
