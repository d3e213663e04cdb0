package host

import "os"

// ApplyToDir is Apply for a new directory of mode 0700. What is made in it afterwards inherits as in the original.
func (a *Access) ApplyToDir(dir *os.File) error { return a.Apply(osFile{dir}) }
