package pb

// newNodePrefix starts the names of the map's values that mark a node from its addition until its first start.
const newNodePrefix = "new-node/"

// MarkNew returns the value that goes with a node's addition.
func MarkNew(node string) *Value { return &Value{Name: newNodePrefix + node, Data: []byte{1}} }

// MarkStarted returns the value that deletes the one of MarkNew.
func MarkStarted(node string) *Value { return &Value{Name: newNodePrefix + node} }

// IsNew reports whether a node has been added, and has yet to start.
func (m *ClusterMap) IsNew(node string) bool { return m.Value(newNodePrefix+node) != nil }
