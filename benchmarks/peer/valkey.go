package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	vk "github.com/valkey-io/valkey-go"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// valkey is some primaries, which divide the objects, with two replicas each. Every server syncs each write to its log.
// A connection sends the waiting changes as one call of a function, and then waits for the primary's disk and one replica's.
type valkey struct {
	grouping
	primaries, ioThreads int
	hz                   int // A primary looks after its clients so often in a second.
	hugePages            bool
	tls                  bool // The primaries listen for a fleet too.
}

func tunedValkey(t tuning, primaries int) valkey {
	return valkey{primaries: t("primaries", primaries), ioThreads: t("io-threads", 1), hz: t("hz", 10), hugePages: t("huge-pages", 1) > 0}
}

const valkeySettings = `
bind 127.0.0.1
appendonly yes
appendfsync always
repl-diskless-sync-delay 0

# No snapshot or rewrite of the log falls inside a run, and a replica that lags is never dropped.
save ""
auto-aof-rewrite-percentage 0
client-output-buffer-limit replica 0 0 0
latency-tracking no
disable-thp no
`

// valkeyTLS follows the port on which a primary listens for a fleet.
var valkeyTLS = strings.Fields(`--tls-cert-file ../server.pem --tls-key-file ../server.pem --tls-ca-cert-file ../ca.pem --tls-auth-clients yes
	--tls-protocols TLSv1.3 --tls-ciphersuites TLS_AES_128_GCM_SHA256 --tls-session-caching no
	--maxclients 19000 --tcp-backlog 4096 --tcp-keepalive 0 --max-new-tls-connections-per-cycle 100`)

// An object's head (its version and fence) has a key of its own, so that the function never reads contents.
const headKey = 'h'

// The function takes three keys for each change (head, record and contents) and four values (the expected head, and the three
// new ones). It reads once and writes once for the whole group. It answers with a y or an n for each change.
// The second function does the same for a single change, with less work.
const valkeyFunction = `#!lua name=bench
server.register_function('commit', function(keys, values)
  local n, reads = #keys / 3, {}
  for i = 1, n do
    reads[2*i-1], reads[2*i] = keys[3*i-2], keys[3*i-1]
  end
  local stored = server.call('MGET', unpack(reads))
  local written, writes, w, answers = {}, {}, 0, {}
  for i = 1, n do
    local head, record = keys[3*i-2], keys[3*i-1]
    if (written[head] or stored[2*i-1]) == values[4*i-3] and not (written[record] or stored[2*i]) then
      written[head], written[record] = values[4*i-2], true
      writes[w+1], writes[w+2] = head, values[4*i-2]
      writes[w+3], writes[w+4] = record, values[4*i-1]
      writes[w+5], writes[w+6] = keys[3*i], values[4*i]
      w, answers[i] = w + 6, 'y'
    else
      answers[i] = 'n'
    end
  end
  if w > 0 then server.call('MSET', unpack(writes)) end
  return table.concat(answers)
end)
server.register_function('commit_one', function(keys, values)
  local stored = server.call('MGET', keys[1], keys[2])
  if stored[1] ~= values[1] or stored[2] then return 0 end
  server.call('MSET', keys[1], values[2], keys[2], values[3], keys[3], values[4])
  return 1
end)`

func (v valkey) start(ctx context.Context, c *cluster) error {
	settings := filepath.Join(c.dir, "valkey.conf")
	if err := os.WriteFile(settings, []byte(valkeySettings), 0o600); err != nil {
		return err
	}
	var env []string
	if v.hugePages { // They are safe where nothing forks. OpenSSL uses the C library's allocator.
		env = []string{"JE_MALLOC_CONF=thp:always", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"}
	}
	for i := range 3 * v.primaries {
		dir := filepath.Join(c.dir, strconv.Itoa(i))
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		if err := c.serve(ctx, env, append([]string{"valkey-server", settings, "--port", c.port(i), "--dir", dir}, v.flags(c, i)...)...); err != nil {
			return err
		}
	}
	s, err := v.dialPrimaries(ctx, c.ports)
	if err != nil {
		return err
	}
	for _, shard := range s {
		defer shard.primary.Close()
	}
	return load.Each(ctx, *objects, 1024, func(ctx context.Context, at load.Job) error {
		primary := s.shard(at.Object).primary
		return primary.Do(ctx, primary.B().Set().Key(valkeyKey(headKey, at.Object)).Value(valkeyHead(0, fence)).Build()).Error()
	})
}

// flags makes every third server a primary, and the two after it its replicas.
func (v valkey) flags(c *cluster, server int) []string {
	if primary := server - server%3; server != primary {
		return []string{"--replicaof", loopback, c.port(primary)}
	}
	flags := []string{"--io-threads", strconv.Itoa(v.ioThreads), "--hz", strconv.Itoa(v.hz)}
	if v.tls {
		flags = append(append(flags, "--tls-port", c.fleetPort(server/3)), valkeyTLS...)
	}
	return flags
}

func (v valkey) connect(ctx context.Context, at location) (store, error) {
	s, err := v.dialPrimaries(ctx, at.ports)
	for _, shard := range s {
		for range v.connections {
			conn, _ := shard.primary.Dedicate() // WAITAOF covers only the writes of its own connection.
			go shard.waiting.serve(func(calls []*call) error { return sendToValkey(conn, calls) })
		}
	}
	return s, err
}

func (v valkey) dialPrimaries(ctx context.Context, p ports) (s valkeyStore, _ error) {
	for i := range v.primaries {
		primary, err := eventually(ctx, func(ctx context.Context) (vk.Client, error) { return dialPrimary(ctx, p.address(3*i)) })
		if err != nil {
			return nil, err
		}
		s = append(s, valkeyShard{primary, newQueue(v.grouping)})
	}
	return s, nil
}

// dialPrimary connects and loads the function. It fails until both replicas are in step.
func dialPrimary(ctx context.Context, address string) (vk.Client, error) {
	primary, err := vk.NewClient(vk.ClientOption{InitAddress: []string{address}, ForceSingleClient: true, DisableCache: true, DisableRetry: true})
	if err != nil {
		return nil, err
	}
	info, err := primary.Do(ctx, primary.B().Info().Section("replication").Build()).ToString()
	if online := strings.Count(info, "state=online"); err == nil && online != 2 {
		err = fmt.Errorf("%d of 2 replicas are online", online)
	}
	if err == nil {
		err = primary.Do(ctx, primary.B().FunctionLoad().Replace().FunctionCode(valkeyFunction).Build()).Error()
	}
	if err != nil {
		primary.Close()
	}
	return primary, err
}

func valkeyKey(kind byte, object int) string { return string(numbered(kind, object)) }

func valkeyHead(version, fence int64) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(version)), uint32(fence)))
}

// appendValkeyChange adds a change's arguments for the function.
func appendValkeyChange(keys, values []string, c *change) (_, _ []string) {
	next := c.expected.Version + 1
	return append(keys, valkeyKey(headKey, c.object), string(recordKey)+string(c.id[:]), valkeyKey(contentsKey, c.object)),
		append(values, valkeyHead(c.expected.Version, c.fence), valkeyHead(next, c.fence),
			string(binary.AppendVarint(c.digest[:], next)), vk.BinaryString(c.contents))
}

func sendToValkey(conn vk.DedicatedClient, calls []*call) error {
	keys, values := make([]string, 0, 3*len(calls)), make([]string, 0, 4*len(calls))
	for _, c := range calls {
		keys, values = appendValkeyChange(keys, values, c.change)
	}
	// A replica reports its synced offset only when it is asked, or once a second, and it answers before it syncs what came with the question.
	// So WAIT asks first, and WAITAOF asks again once the sync is over.
	replies := conn.DoMulti(context.Background(),
		conn.B().Fcall().Function("commit").Numkeys(int64(len(keys))).Key(keys...).Arg(values...).Build(),
		conn.B().Wait().Numreplicas(1).Timeout(0).Build(),
		conn.B().Waitaof().Numlocal(1).Numreplicas(1).Timeout(0).Build())
	answers, err1 := replies[0].ToString()
	synced, err2 := replies[2].AsIntSlice()
	if err := errors.Join(err1, replies[1].Error(), err2); err != nil {
		return err
	}
	if synced[0] < 1 || synced[1] < 1 {
		return fmt.Errorf("only %d primaries and %d replicas have synced the group", synced[0], synced[1])
	}
	for i, c := range calls {
		c.refused = answers[i] != 'y'
	}
	return nil
}

type valkeyShard struct {
	primary vk.Client
	waiting *queue
}

type valkeyStore []valkeyShard

func (s valkeyStore) shard(object int) valkeyShard { return s[object%len(s)] }

func (s valkeyStore) commit(_ context.Context, c *change) (uint64, error) {
	return 0, s.shard(c.object).waiting.commit(c)
}

func (s valkeyStore) get(ctx context.Context, object int) (int64, []byte, error) {
	primary := s.shard(object).primary
	values, err := primary.Do(ctx, primary.B().Mget().Key(valkeyKey(headKey, object), valkeyKey(contentsKey, object)).Build()).AsStrSlice()
	if err != nil || values[0] == "" {
		return 0, nil, err
	}
	return int64(binary.BigEndian.Uint64([]byte(values[0]))), []byte(values[1]), nil
}

// countRecords counts the keys that are neither heads nor contents.
func (s valkeyStore) countRecords(ctx context.Context) (n int64, err error) {
	for _, shard := range s {
		keys, failed := shard.primary.Do(ctx, shard.primary.B().Dbsize().Build()).AsInt64()
		n, err = n+keys, errors.Join(err, failed)
	}
	return n - 2*int64(*objects), err
}

func (valkeyStore) checksFence() bool { return true }
