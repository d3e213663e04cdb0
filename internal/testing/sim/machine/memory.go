package machine

// Memory returns a directory in the machine's memory. It outlasts a process that is killed, but not a reboot.
func (m *Machine) Memory() *Disk {
	if m.memory == nil {
		m.memory = m.world.NewDisk(m.Name + "'s memory")
	}
	return m.memory
}

// Reboot clears the machine's memory. The caller has ended its processes.
func (m *Machine) Reboot() { m.memory = nil }
