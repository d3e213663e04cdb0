package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	api "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerlock/ledgerlock/internal/testing/bench/load"
)

// etcd is some clusters of three members, which divide the objects. Calls go straight to the leaders.
type etcd struct{ clusters, threads, connections int }

// The first byte of a key.
const (
	contentsKey = 'c' // etcd's version of the key is the object's
	fenceKey    = 'f'
	recordKey   = 'r'
)

func (e etcd) start(ctx context.Context, c *cluster) (store, error) {
	for i := range 3 * e.clusters {
		var members []string
		for m := i - i%3; len(members) < 3; m++ {
			members = append(members, fmt.Sprintf("%d=http://%s", m, c.peerAddress(m)))
		}
		name, clients, peers := strconv.Itoa(i), "http://"+c.address(i), "http://"+c.peerAddress(i)
		err := c.serve(ctx, goRuntime(e.threads), "etcd", "--name="+name, "--data-dir="+name, "--log-level=error",
			"--initial-cluster="+strings.Join(members, ","),
			"--listen-client-urls="+clients, "--advertise-client-urls="+clients,
			"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers,
			"--quota-backend-bytes=8589934592", "--snapshot-count=100000",
			"--backend-batch-limit=1000", "--backend-batch-interval=20ms")
		if err != nil {
			return nil, err
		}
	}
	s := &etcdStore{clusters: e.clusters}
	for i := range e.clusters * e.connections {
		conn, err := eventually(ctx, func(ctx context.Context) (*grpc.ClientConn, error) { return dialLeader(ctx, c, i%e.clusters) })
		if err != nil {
			return nil, err
		}
		s.leaders = append(s.leaders, api.NewKVClient(conn))
	}
	return s, load.Each(ctx, objects, 1024, func(ctx context.Context, at load.Job) error {
		_, err := s.leader(at.Object).Put(ctx, &api.PutRequest{Key: numbered(fenceKey, at.Object), Value: []byte{fence}})
		return err
	})
}

func dialLeader(ctx context.Context, c *cluster, number int) (*grpc.ClientConn, error) {
	for member := range 3 {
		conn, err := grpc.NewClient("passthrough:///"+c.address(3*number+member), grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		if s, err := api.NewMaintenanceClient(conn).Status(ctx, new(api.StatusRequest)); err == nil && s.Leader == s.Header.MemberId {
			return conn, nil
		}
		_ = conn.Close()
	}
	return nil, errors.New("no member of etcd leads")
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
		Compare: []*api.Compare{versionIs(record, 0), fenceHolds, versionIs(object, c.expected.version)},
		Success: []*api.RequestOp{put(object, c.contents), put(record, binary.AppendVarint(c.digest[:], c.expected.version+1))},
	}
	busy := func(err error) bool { return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) }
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
