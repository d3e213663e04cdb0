package host

import "os"

// ApplyToOpen is Apply for a new file or directory that only its owner may use. What is made in a directory afterwards inherits as in the original.
func (a *Access) ApplyToOpen(f *os.File) error { return a.Apply(osFile{f}) }
