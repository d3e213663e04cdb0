//go:build !linux

package agent

import "errors"

var errNoNamespaces = errors.New("only Linux has mount namespaces")

func inNamespace(func() error) error { return errNoNamespaces }
func bind(string, string) error      { return errNoNamespaces }
func (*view) enter() error           { return errNoNamespaces }
