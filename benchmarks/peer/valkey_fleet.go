package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"strings"
)

// valkeyFleet has each client connect to its object's primary.
type valkeyFleet struct {
	primaries int
	// waitFirst sends WAIT before WAITAOF. See sendToValkey.
	waitFirst bool
	// oneReply has the server skip the replies that it would send before the last wait is over, since each costs it a packet.
	// The client then learns the outcome by reading the ID's record.
	oneReply bool
}

func (v valkeyFleet) open(_ context.Context, c *cluster) ([]string, error) {
	return c.fleetAddresses(v.primaries), nil
}

// valkeyClient speaks the protocol itself, because valkey-go expects a reply to every command.
type valkeyClient struct {
	valkeyFleet
	conn    net.Conn
	replies *bufio.Reader
	request []byte
}

func (v valkeyFleet) dial(ctx context.Context, address string, config *tls.Config) (committer, error) {
	conn, err := dialTLS(ctx, address, config)
	return &valkeyClient{valkeyFleet: v, conn: conn, replies: bufio.NewReaderSize(conn, 256)}, err
}

// add appends a command to the request.
func (v *valkeyClient) add(words ...string) {
	b := append(strconv.AppendInt(append(v.request, '*'), int64(len(words)), 10), "\r\n"...)
	for _, word := range words {
		b = append(strconv.AppendInt(append(b, '$'), int64(len(word)), 10), "\r\n"...)
		b = append(append(b, word...), "\r\n"...)
	}
	v.request = b
}

func (v *valkeyClient) commit(_ context.Context, c *change) (uint64, error) {
	keys, values := appendValkeyChange(nil, nil, c)
	recordKey, record := keys[1], values[2]
	v.request = v.request[:0]
	early := func(words ...string) {
		if v.oneReply {
			v.add("CLIENT", "REPLY", "SKIP")
		}
		v.add(words...)
	}
	early(append(append([]string{"FCALL", "commit_one", "3"}, keys...), values...)...)
	if v.waitFirst {
		early("WAIT", "1", "0")
	}
	v.add("WAITAOF", "1", "1", "0")
	if v.oneReply {
		v.add("GET", recordKey)
	}
	if _, err := v.conn.Write(v.request); err != nil {
		return 0, err
	}

	var outcome, primaries, replicas string
	fields, success := []*string{&outcome, &primaries, &replicas}, "1"
	if v.oneReply {
		fields, success = []*string{&primaries, &replicas, &outcome}, record
	} else if v.waitFirst {
		fields = []*string{&outcome, new(string), &primaries, &replicas}
	}
	for _, field := range fields {
		var err error
		if *field, err = v.readValue(); err != nil {
			return 0, err
		}
	}
	switch {
	case primaries != "1" || replicas != "1" && replicas != "2":
		return 0, fmt.Errorf("%q primaries and %q replicas have synced the change", primaries, replicas)
	case outcome != success:
		return 0, errRefused
	}
	return 0, nil
}

// readValue returns the next number or string in the replies. A null is empty.
func (v *valkeyClient) readValue() (string, error) {
	line, err := v.replies.ReadString('\n')
	if err != nil {
		return "", err
	}
	switch kind, text := line[0], strings.TrimSpace(line[1:]); kind {
	case '*':
		return v.readValue()
	case ':':
		return text, nil
	case '$':
		size, err := strconv.Atoi(text)
		if err != nil || size < 0 {
			return "", err
		}
		value, err := v.replies.Peek(size + 2)
		if err != nil {
			return "", err
		}
		text = string(value[:size])
		_, err = v.replies.Discard(len(value))
		return text, err
	}
	return "", fmt.Errorf("the server says %q", line)
}

func (*valkeyClient) checksFence() bool { return true }
