package pb

// maxUnpacked is just over the largest contents, so that a larger claim is still refused, and overflows nothing.
const maxUnpacked = 1<<20 + 1

// UnpackedSize is how many bytes opening a transaction will unpack. It is 0 for one that is nil, or not compressed.
func (t *Transaction) UnpackedSize() int { return int(min(t.GetPlainSize(), maxUnpacked)) }
