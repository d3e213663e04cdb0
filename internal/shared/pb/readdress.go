package pb

// Addresses are those that an admin has given a node in its folder, for machines that have moved.
//
// Each machine counts the changes of its address, and a NewAddress has the count that it would make. It is news only
// while the map's count is lower. So it reaches the map once, and can never undo a later change, however long it is kept.
type Addresses []*NewAddress

// News returns a machine's new address, or nil if the one with this count still holds.
func (all Addresses) News(name, address string, moves uint32) *NewAddress {
	return first(all, func(a *NewAddress) bool { return a.Name == name && a.Moves > moves && a.Address != address })
}

// Locate returns the address at which to dial a machine.
func (all Addresses) Locate(name, address string, moves uint32) string {
	if news := all.News(name, address, moves); news != nil {
		return news.Address
	}
	return address
}

// Lacking returns those that are news to a map.
func (all Addresses) Lacking(m *ClusterMap) (lacking Addresses) {
	for _, machine := range m.Addresses() {
		if news := all.News(machine.Name, machine.Address, machine.Moves); news != nil {
			lacking = append(lacking, news)
		}
	}
	return lacking
}

// Addresses returns where the map has each node and anchor.
func (m *ClusterMap) Addresses() (all Addresses) {
	for _, n := range m.Nodes {
		all = append(all, &NewAddress{Name: n.Name, Address: n.Address, Moves: n.Moves})
	}
	for _, a := range m.Anchors {
		all = append(all, &NewAddress{Name: a.Name, Address: a.Address, Moves: a.Moves})
	}
	return all
}

// Readdress changes the map by those that are news to it.
func (m *ClusterMap) Readdress(all Addresses) {
	for _, n := range m.Nodes {
		if news := all.News(n.Name, n.Address, n.Moves); news != nil {
			n.Address, n.Moves = news.Address, news.Moves
		}
	}
	for _, a := range m.Anchors {
		if news := all.News(a.Name, a.Address, a.Moves); news != nil {
			a.Address, a.Moves = news.Address, news.Moves
		}
	}
}

// MovesOfSuccessor returns the count with which an anchor's replacement starts. The upper half counts the replacements,
// and the lower half the moves since the last one. So a successor outranks its predecessor's folder, however often that was moved.
func (m *ClusterMap) MovesOfSuccessor(a *AnchorInfo) uint32 {
	if m.LevelInUse() < Level3 {
		return a.Moves + 1
	}
	return (a.Moves>>16 + 1) << 16
}
