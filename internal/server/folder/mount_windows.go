package folder

// onOtherDisks reports whether two paths are known to lie on different file systems.
func onOtherDisks(_, _ string) bool { return false }
