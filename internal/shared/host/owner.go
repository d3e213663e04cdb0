package host

import "os"

// LeaveToOwner gives a file that root has just made to the user whose directory it is in, who could not open it otherwise.
// If the directory is root's own, the file gets the owner of the one that is named like. For any other user it does nothing.
// Nor does it where root may not give files away, as in a container, since root then needs the file for itself.
func LeaveToOwner(dir Dir, f File, like string) {
	d, onThisMachine := dir.(osDir)
	file, isReal := f.(osFile)
	if !onThisMachine || !isReal || os.Geteuid() != 0 {
		return
	}
	for _, name := range []string{".", like} {
		if info, err := os.Stat(d.path(name)); err == nil && OwnerOf(info) != 0 {
			_ = file.chownLike(info)
			return
		}
	}
}
