package host

// Space is a measurement of a file system. The free amounts are those that an ordinary user may take.
type Space struct {
	Bytes, FreeBytes   int64 // Both are 0 if the size is not known.
	Inodes, FreeInodes int64 // Both are 0 if there is no known limit.
}

// FreeSpace returns the bytes that an ordinary user may still write to a directory's disk, if that is known.
func FreeSpace(dir Dir) (bytes int64, known bool) {
	d, onThisMachine := dir.(osDir)
	if !onThisMachine {
		return 0, false
	}
	s := SpaceOf(string(d))
	return s.FreeBytes, s.Bytes > 0
}
