//go:build !linux

package host

func readAttributes(string) (map[string][]byte, error) { return nil, nil }

func (osFile) setAttributes(map[string][]byte) error { return nil }
