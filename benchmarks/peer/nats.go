package main

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// jetStream is some NATS servers that fsync every write, with some streams of three replicas.
// An object is a subject. The job is lighter than the others': a publish has only one condition on
// the stream's state, so no fence is compared, and IDs are remembered for a time, without their digests.
type jetStream struct {
	servers, streams, threads, connections int
	tls                                    bool // The servers require mutual TLS, since each has only one port for clients.
}

// A server's name is its address, so that a stream's leader can be dialed. Its tags name the servers whose streams it holds.
const natsSettings = `
server_name: %[1]q
listen: %[1]q
server_tags: ["with-%[6]d", "with-%[7]d", "with-%[8]d"]
cluster { name: "bench", listen: %[2]q, routes: ["nats://%[3]s", "nats://%[4]s", "nats://%[5]s"] }
jetstream { store_dir: "%[6]d", sync_interval: "always", max_file_store: 10GB }
`

const natsTLS = `tls { cert_file: "server.pem", key_file: "server.pem", ca_file: "ca.pem", verify: true, timeout: 30 }
ping_interval: "1h"
`

func (j jetStream) start(ctx context.Context, c *cluster) error {
	for i := range j.servers {
		path := filepath.Join(c.dir, strconv.Itoa(i)+".conf")
		settings := fmt.Appendf(nil, natsSettings, c.address(i), c.peerAddress(i), c.peerAddress(0), c.peerAddress(1), c.peerAddress(2), i,
			(i+j.servers-1)%j.servers, (i+j.servers-2)%j.servers)
		if j.tls {
			settings = append(settings, natsTLS...)
		}
		if err := os.WriteFile(path, settings, 0o600); err != nil {
			return err
		}
		if err := c.serve(ctx, goRuntime(j.threads), "nats-server", "--config", path); err != nil {
			return err
		}
	}
	return nil
}

// connect also creates the streams, and has the servers lead them in turn.
func (j jetStream) connect(ctx context.Context, at location) (store, error) {
	var options []nats.Option
	if j.tls {
		own := filepath.Join(at.dir, serverFile)
		options = append(options, nats.ClientCert(own, own), nats.RootCAs(filepath.Join(at.dir, rootFile)))
	}
	s := &natsStore{streamCount: j.streams}
	for i := range j.streams * j.connections {
		route, err := eventually(ctx, func(context.Context) (jetstream.JetStream, error) { return dialNATS(j.leader(at, i), options...) })
		if err != nil {
			return nil, err
		}
		s.routes = append(s.routes, route)
	}
	for i := range j.streams {
		stream, err := eventually(ctx, func(ctx context.Context) (jetstream.Stream, error) {
			return createStream(ctx, s.routes[0], strconv.Itoa(i), fmt.Sprintf("with-%d", i%j.servers), j.leader(at, i))
		})
		if err != nil {
			return nil, err
		}
		s.streams = append(s.streams, stream)
	}
	return s, nil
}

// leader is the address of the server that is to lead the stream i, modulo their number.
func (j jetStream) leader(at location, i int) string { return at.address(i % j.streams % j.servers) }

func (j jetStream) open(_ context.Context, c *cluster) (addresses []string, _ error) {
	for i := range j.streams {
		addresses = append(addresses, j.leader(c.location, i))
	}
	return addresses, nil
}

func (j jetStream) dial(_ context.Context, address string, config *tls.Config) (committer, error) {
	route, err := dialNATS(address, nats.Secure(config), nats.Timeout(time.Minute), nats.SetCustomDialer(quietDialer))
	return &natsStore{streamCount: j.streams, routes: []jetstream.JetStream{route}}, err
}

func dialNATS(address string, options ...nats.Option) (jetstream.JetStream, error) {
	conn, err := nats.Connect(address, append(options, nats.NoReconnect())...)
	if err != nil {
		return nil, err
	}
	return jetstream.New(conn, jetstream.WithDefaultTimeout(time.Minute))
}

// createStream places a stream on the three servers with a tag. It fails until the named one leads it.
func createStream(ctx context.Context, admin jetstream.JetStream, name, tag, leader string) (jetstream.Stream, error) {
	stream, err := admin.CreateStream(ctx, jetstream.StreamConfig{
		Name: name, Subjects: []string{name + ".*"}, Replicas: 3, Storage: jetstream.FileStorage, Duplicates: time.Hour,
		Placement: &jetstream.Placement{Tags: []string{tag}},
	})
	if err != nil || stream.CachedInfo().Cluster.Leader == leader {
		return stream, err
	}
	_, err = admin.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+name, fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, leader))
	return nil, errors.Join(fmt.Errorf("%s does not lead the stream %s", leader, name), err)
}

type natsStore struct {
	streamCount int
	streams     []jetstream.Stream
	routes      []jetstream.JetStream // connection i goes to the leader of the stream i modulo len(streams)
}

func (s *natsStore) subject(object int) string {
	return strconv.Itoa(object%s.streamCount) + "." + strconv.Itoa(object)
}

func isNATSError(err error, code jetstream.ErrorCode) bool {
	failure, ok := errors.AsType[*jetstream.APIError](err)
	return ok && failure.ErrorCode == code
}

func (s *natsStore) commit(ctx context.Context, c *change) (uint64, error) {
	m := &nats.Msg{Subject: s.subject(c.object), Data: c.contents, Header: nats.Header{}}
	m.Header.Set(jetstream.MsgIDHeader, hex.EncodeToString(c.id[:]))
	m.Header.Set(jetstream.ExpectedLastSubjSeqHeader, strconv.FormatUint(c.expected.Position, 10))
	m.Header.Set("d", hex.EncodeToString(c.digest[:]))
	m.Header.Set("v", strconv.FormatInt(c.expected.Version+1, 10))
	// The leader gives this code until it has cleared the subject's previous message from its in-flight set.
	busy := func(err error) bool { return isNATSError(err, 10164) }
	ack, err := whileBusy(busy, func() (*jetstream.PubAck, error) { return s.routes[c.object%len(s.routes)].PublishMsg(ctx, m) })
	if isNATSError(err, jetstream.JSErrCodeStreamWrongLastSequence) || err == nil && ack.Duplicate {
		return 0, errRefused
	}
	if err != nil {
		return 0, err
	}
	return ack.Sequence, nil
}

func (s *natsStore) get(ctx context.Context, object int) (int64, []byte, error) {
	m, err := s.streams[object%len(s.streams)].GetLastMsgForSubject(ctx, s.subject(object))
	if err != nil {
		return 0, nil, err
	}
	version, err := strconv.ParseInt(m.Header.Get("v"), 10, 64)
	return version, m.Data, err
}

func (s *natsStore) countRecords(ctx context.Context) (n int64, err error) {
	for _, stream := range s.streams {
		info, err := stream.Info(ctx)
		if err != nil {
			return 0, err
		}
		n += int64(info.State.Msgs)
	}
	return n, nil
}

func (*natsStore) checksFence() bool { return false }
