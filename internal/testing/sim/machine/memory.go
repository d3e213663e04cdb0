package machine

// memories are two directories in a machine's memory. Its processes are given one of them.
type memories struct {
	byLocation map[string]*Disk
	switched   bool
}

// MemoryLocation names the directory that Memory returns.
func (m *Machine) MemoryLocation() string {
	if m.memory.switched {
		return "other memory"
	}
	return "memory"
}

// Memory returns a directory in the machine's memory. It outlasts a process that is killed, but not a reboot.
func (m *Machine) Memory() *Disk {
	location := m.MemoryLocation()
	if m.memory.byLocation == nil {
		m.memory.byLocation = map[string]*Disk{}
	}
	if m.memory.byLocation[location] == nil {
		m.memory.byLocation[location] = m.world.NewDisk(m.Name + "'s " + location)
	}
	return m.memory.byLocation[location]
}

// SwitchMemory gives the next processes the other directory, and leaves this one as it is.
func (m *Machine) SwitchMemory() { m.memory.switched = !m.memory.switched }

// EndMemory deletes the directory at a location. It never fails.
func (m *Machine) EndMemory(location string) error {
	delete(m.memory.byLocation, location)
	return nil
}

// Reboot clears the machine's memory. The caller has ended its processes.
func (m *Machine) Reboot() { m.memory.byLocation = nil }
