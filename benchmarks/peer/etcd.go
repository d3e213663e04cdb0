package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	api "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// etcd is some clusters of three members, which divide the objects. Calls go straight to the leaders.
type etcd struct {
	clusters, threads, connections int
	tls                            bool // The members listen for a fleet too.
}

// The first byte of a key.
const (
	contentsKey = 'c' // etcd's version of the key is the object's
	fenceKey    = 'f'
	recordKey   = 'r'
)

func (e etcd) start(ctx context.Context, c *cluster) error {
	for i := range 3 * e.clusters {
		var members []string
		for m := i - i%3; len(members) < 3; m++ {
			members = append(members, fmt.Sprintf("%d=http://%s", m, c.peerAddress(m)))
		}
		name, clients, peers := strconv.Itoa(i), "http://"+c.address(i), "http://"+c.peerAddress(i)
		argv := []string{"etcd", "--name=" + name, "--data-dir=" + name, "--log-level=error",
			"--initial-cluster=" + strings.Join(members, ","), "--advertise-client-urls=" + clients,
			"--listen-peer-urls=" + peers, "--initial-advertise-peer-urls=" + peers,
			"--quota-backend-bytes=8589934592", "--snapshot-count=100000",
			"--backend-batch-limit=1000", "--backend-batch-interval=20ms"}
		if e.tls { // With HTTP on a socket of its own, gRPC over TLS doesn't go through Go's slower HTTP server.
			clients += ",https://" + c.fleetAddress(i)
			argv = append(argv, "--listen-client-http-urls=unix://http:"+name,
				"--cert-file="+serverFile, "--key-file="+serverFile, "--trusted-ca-file="+rootFile, "--client-cert-auth")
		}
		if err := c.serve(ctx, goRuntime(e.threads), append(argv, "--listen-client-urls="+clients)...); err != nil {
			return err
		}
	}
	s, err := e.dialLeaders(ctx, c.ports)
	if err != nil {
		return err
	}
	return load.Each(ctx, *objects, 1024, func(ctx context.Context, at load.Job) error {
		_, err := s.leader(at.Object).Put(ctx, &api.PutRequest{Key: numbered(fenceKey, at.Object), Value: []byte{fence}})
		return err
	})
}

func (e etcd) connect(ctx context.Context, at location) (store, error) {
	return e.dialLeaders(ctx, at.ports)
}

func (e etcd) dialLeaders(ctx context.Context, p ports) (*etcdStore, error) {
	s := &etcdStore{clusters: e.clusters}
	for i := range e.clusters * e.connections {
		leader, err := findLeader(ctx, p, i%e.clusters)
		if err != nil {
			return nil, err
		}
		conn, err := dialEtcd(p.address(leader), insecure.NewCredentials())
		if err != nil {
			return nil, err
		}
		s.leaders = append(s.leaders, api.NewKVClient(conn))
	}
	return s, nil
}

func (e etcd) open(ctx context.Context, c *cluster) (addresses []string, _ error) {
	for i := range e.clusters {
		leader, err := findLeader(ctx, c.ports, i)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, c.fleetAddress(leader))
	}
	return addresses, nil
}

// dial fixes the windows of flow control, so that the client doesn't ping the server to size them.
func (etcd) dial(_ context.Context, address string, config *tls.Config) (committer, error) {
	conn, err := dialEtcd(address, credentials.NewTLS(config), grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(4<<10),
		grpc.WithStaticConnWindowSize(1<<20), grpc.WithStaticStreamWindowSize(1<<20))
	return &etcdStore{leaders: []api.KVClient{api.NewKVClient(conn)}}, err
}

func dialEtcd(address string, security credentials.TransportCredentials, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, append(options, grpc.WithNoProxy(), grpc.WithTransportCredentials(security))...)
}

// findLeader waits for a cluster to have a leader, and returns that server's number.
func findLeader(ctx context.Context, p ports, number int) (int, error) {
	return eventually(ctx, func(ctx context.Context) (int, error) {
		for server := 3 * number; server < 3*number+3; server++ {
			conn, err := dialEtcd(p.address(server), insecure.NewCredentials())
			if err != nil {
				return 0, err
			}
			s, err := api.NewMaintenanceClient(conn).Status(ctx, new(api.StatusRequest))
			if _ = conn.Close(); err == nil && s.Leader == s.Header.MemberId {
				return server, nil
			}
		}
		return 0, errors.New("no member of etcd leads")
	})
}

type etcdStore struct {
	clusters int
	leaders  []api.KVClient // connection i goes to the cluster i modulo clusters
}

func (s *etcdStore) leader(object int) api.KVClient { return s.leaders[object%len(s.leaders)] }

func numbered(kind byte, object int) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, uint32(object))
}

func (s *etcdStore) commit(ctx context.Context, c *change) (uint64, error) {
	versionIs := func(key []byte, version int64) *api.Compare {
		return &api.Compare{Key: key, Target: api.Compare_VERSION, TargetUnion: &api.Compare_Version{Version: version}}
	}
	put := func(key, value []byte) *api.RequestOp {
		return &api.RequestOp{Request: &api.RequestOp_RequestPut{RequestPut: &api.PutRequest{Key: key, Value: value}}}
	}
	object, record := numbered(contentsKey, c.object), append([]byte{recordKey}, c.id[:]...)
	fenceHolds := &api.Compare{Key: numbered(fenceKey, c.object), Target: api.Compare_VALUE, TargetUnion: &api.Compare_Value{Value: []byte{byte(c.fence)}}}
	txn := &api.TxnRequest{
		Compare: []*api.Compare{versionIs(record, 0), fenceHolds, versionIs(object, c.expected.Version)},
		Success: []*api.RequestOp{put(object, c.contents), put(record, binary.AppendVarint(c.digest[:], c.expected.Version+1))},
	}
	busy := func(err error) bool {
		return err != nil && rpctypes.ErrorDesc(err) == rpctypes.ErrTooManyRequests.Error()
	}
	reply, err := whileBusy(busy, func() (*api.TxnResponse, error) { return s.leader(c.object).Txn(ctx, txn) })
	if err == nil && !reply.Succeeded {
		err = errRefused
	}
	return 0, err
}

func (s *etcdStore) get(ctx context.Context, object int) (int64, []byte, error) {
	reply, err := s.leader(object).Range(ctx, &api.RangeRequest{Key: numbered(contentsKey, object)})
	if len(reply.GetKvs()) == 0 {
		return 0, nil, err
	}
	return reply.Kvs[0].Version, reply.Kvs[0].Value, nil
}

func (s *etcdStore) countRecords(ctx context.Context) (n int64, err error) {
	for _, leader := range s.leaders[:s.clusters] {
		reply, failed := leader.Range(ctx, &api.RangeRequest{Key: []byte{recordKey}, RangeEnd: []byte{recordKey + 1}, CountOnly: true})
		n, err = n+reply.GetCount(), errors.Join(err, failed)
	}
	return n, err
}

func (*etcdStore) checksFence() bool { return true }
