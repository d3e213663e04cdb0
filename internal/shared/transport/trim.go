package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"reflect"
)

// noCertificate stands in for those that trim has dropped.
var noCertificate = new(x509.Certificate)

// handshakeOnly names the fields that run the handshake, and make session tickets.
var handshakeOnly = []string{"handshakeFn", "resumptionSecret"}

// trim drops what crypto/tls keeps of an accepted connection's handshake, and never reads again. That is a third of
// the connection's memory, and half of what the garbage collector has to mark. Nothing else may be using the connection.
//
// The package offers no way to do so. TestTrimDropsWhatTheHandshakeLeft fails if a release of Go changes what this relies on.
func trim(conn *tls.Conn) {
	certificates := conn.ConnectionState().PeerCertificates // This is the connection's own slice.
	for i := range certificates {
		certificates[i] = noCertificate
	}
	if buffer := handshakeBuffer(conn); buffer != nil && buffer.Len() == 0 {
		*buffer = bytes.Buffer{}
	}
	for _, name := range handshakeOnly {
		if field := reflect.ValueOf(conn).Elem().FieldByName(name); field.IsValid() {
			reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetZero()
		}
	}
}

// handshakeBuffer returns the buffer in which a connection gathers handshake messages, or nil if it has no such field.
func handshakeBuffer(conn *tls.Conn) *bytes.Buffer { return bufferOf(conn, "hand") }

// recordBuffer is handshakeBuffer for the bytes that have arrived, and are not yet a whole record.
func recordBuffer(conn *tls.Conn) *bytes.Buffer { return bufferOf(conn, "rawInput") }

func bufferOf(conn *tls.Conn, name string) *bytes.Buffer {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[bytes.Buffer]() {
		return nil
	}
	return (*bytes.Buffer)(field.Addr().UnsafePointer())
}
