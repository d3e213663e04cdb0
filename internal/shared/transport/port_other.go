//go:build !linux

package transport

// OpenPorts implements Listener. Only nodes on Linux serve datagrams.
func (*tlsListener) OpenPorts(int) ([]Port, error) { return nil, ErrNoDatagrams }
