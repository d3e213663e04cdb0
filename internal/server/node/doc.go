// Package node wires a node together from its parts, and runs it (node.go).
//
// It sorts the connections that it accepts (serve.go), passes each call to the part that serves it (handler.go),
// and gathers what the parts know into a status (status.go, monitor.go). docs/internals/architecture.md says what each part does.
package node
