package monitor

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// collector makes the metrics at each scrape, from the same messages that the status is made of.
// docs/metrics.md lists them, and a test keeps the two alike.
type collector struct{ *Machine }

// Describe announces nothing, since the series change with the machine's replicas.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	s, identity := scrape{out: metrics}, c.credentials.Identity
	s.with("role", string(identity.Role)).with("release", Release()).gauge("info", "The machine's role and release.", 1)
	s.flag("ready", "Whether /readyz succeeds.", c.ready() == nil)
	s.gauge("start_time_seconds", "When the process started.", float64(c.started.Unix()))
	s.gauge("certificate_expiry_time_seconds", "When the machine's certificate ends.", float64(c.credentials.Current().Certificate.NotAfter.Unix()))
	if size, free := c.diskSpace(); size > 0 {
		s.gauge("disk_size_bytes", "The size of the data directory's file system.", float64(size))
		s.gauge("disk_free_bytes", "The space left on it.", float64(free))
	}
	if space := host.SpaceOf(c.dataDir); space.Inodes > 0 {
		s.gauge("disk_inodes", "The files that the file system can hold, if it has a limit.", float64(space.Inodes))
		s.gauge("disk_free_inodes", "How many more it can hold.", float64(space.FreeInodes))
	}
	if identity.Role == pki.Anchor {
		s.anchor(&c.Anchor)
	} else if view := c.node.Load(); view != nil {
		s.node(view.Status(), view.Map())
		s.flag("anchors_cold", "Whether the node waits because too many of its anchors have lost their memory.", view.AnchorsCold())
	}
}

func (s scrape) syncs(h *pb.Histogram) {
	s.histogram("sync_duration_seconds", "Each write and fsync of a node's log, or of an anchor's records.", h)
}

func (s scrape) anchor(m *anchor.Metrics) {
	s.syncs(m.Syncs.Message())
	s.flag("anchor_remembers", "Whether the anchor's memory outlasts its process.", m.Remembers.Load())
	s.gauge("anchor_peers_down", "The other anchors of its set that do not answer it.", float64(m.PeersDown.Load()))
	s.counter("anchor_outranked_total", "How often another copy of the anchor has taken its place.", m.Outranked.Load())
}

func (s scrape) node(status *pb.NodeStatus, m *pb.ClusterMap) {
	f := status.Figures
	s.gauge("connections", "Open connections that carry requests.", float64(status.Connections))
	s.datagrams(f)
	s.gauge("handshakes_waiting", "Clients that wait for their turn to connect.", float64(f.WaitingHandshakes))
	s.counter("clients_turned_away_total", "Clients' connections for which this node had no room.", f.TurnedAway)
	s.counter("handshakes_total", "TLS handshakes that this node has accepted.", f.FullHandshakes+f.ResumedHandshakes)
	s.counter("handshakes_resumed_total", "Those that resumed a session.", f.ResumedHandshakes)
	s.counter("joins_total", "Certificates that this node has issued for a token.", f.Joins)
	s.counter("renewals_total", "Certificates that this node has renewed.", f.Renewals)
	s.gauge("access_log_bytes", "The size of this node's copy of the access log.", float64(f.AccessLogBytes))
	s.gauge("watches", "Watches that this node holds for its clients.", float64(f.Watches))
	s.histogram("commit_duration_seconds", "From a client's commit reaching this node to its signed answer leaving.", f.Commit)
	s.histogram("durable_duration_seconds", "A replica's write, until it is synced and anchored.", f.Durable)
	s.syncs(f.Sync)
	s.gauge("disk_reserve_bytes", "The space that commits and copies leave free.", float64(f.DiskReserveBytes))
	s.flag("disk_short", "Whether the node has less space than its reserve.", f.ShortOfSpace)
	for _, c := range f.Closures {
		s.with("reason", c.Name).counter("closures_total", "IDs that were closed.", c.Count)
	}
	s.counter("refusals_total", "Attempts that were refused, and which their client may follow with another.", f.Refusals)
	s.counter("turns_total", "Turns that were given to the writers of busy objects.", f.Turns)
	s.counter("lapsed_turns_total", "Turns that ran out unused, while other writers may have waited.", f.LapsedTurns)
	s.counter("repeats_total", "Requests that were answered from their ID's record.", f.Repeats)
	for _, c := range f.Failures {
		s.with("status", c.Name).counter("failures_total", "Replies to clients that carried no statement.", c.Count)
	}
	s.gauge("clock_skew_seconds", "How far its clock is ahead of the cluster's time. 0 while they are within 30 seconds.", float64(status.ClockSkewMs)/1e3)
	s.gauge("missing_root_keys", "Root keys that its next start needs, and would not find in its folder.", float64(len(status.Identity.MissingRootKeys)))
	if first := status.Identity.ClientExpiresMs; first > 0 {
		s.gauge("client_certificate_expiry_time_seconds", "When the first certificate of its connected clients and admins ends.", float64(first)/1e3)
	}
	s.slowness("slow", "Whether the node is much slower than its peers, or has yet to prove healthy.", status.Slowness,
		pb.Slowness_DISK, pb.Slowness_NETWORK, pb.Slowness_PROCESSOR, pb.Slowness_ANCHORS)
	s.links(status, m)
	for _, a := range status.Anchors {
		s.with("anchor", a.Name).slowness("anchor_slow", "Whether the anchor is much slower than the node's others.", a.Slowness,
			pb.Slowness_DISK, pb.Slowness_NETWORK, pb.Slowness_UNKNOWN)
		s.with("anchor", a.Name).flag("anchor_usable", "Whether the anchor stores this node's writes.", a.Problem == "")
	}
	for _, r := range status.Replicas {
		s.with("shard", fmt.Sprint(r.Shard)).replica(r)
		if r.Shard == control.Group && r.Joined {
			s.control(r.Figures, m)
		}
	}
}

func (s scrape) datagrams(f *pb.NodeFigures) {
	const calls = "Clients' calls, by what has carried them."
	s.with("transport", "datagram").counter("calls_total", calls, f.Datagrams.Calls)
	s.with("transport", "tls").counter("calls_total", calls, f.ConnectionCalls)
	s.counter("hold_backs_total", "Replies that told a client to hold new commits back.", f.HoldBacks)
	s.gauge("retry_gap_seconds", "The time in which each client gains a retry.", float64(f.GapMs)/1000)
	s.gauge("retry_depth", "The retries that an idle client may make at once.", float64(f.Depth))
	s.flag("serves_datagrams", "Whether the node takes calls by UDP.", f.Datagrams.Off == "")
	s.counter("tickets_total", "Tickets that it has given to clients.", f.Datagrams.Tickets)
	for _, d := range f.Datagrams.Dropped {
		s.with("reason", d.Reason).counter("datagrams_dropped_total", "Datagrams that it has not served.", d.Count)
	}
}

// links has a series for each node that shares a group with this one, for each of its anchors, and for any other broken link.
func (s scrape) links(status *pb.NodeStatus, m *pb.ClusterMap) {
	broken := map[string]bool{}
	for _, id := range m.GroupMates(status.Id) {
		broken[m.Node(id).GetName()] = false
	}
	for _, a := range status.Anchors {
		broken[a.Name] = false
	}
	for _, l := range status.Links.GetBroken() {
		broken[l.To] = true
	}
	for to, isBroken := range broken {
		s.with("to", to).flag("link_broken", "Whether the latest test of its link to that machine has failed.", isBroken)
	}
}

func (s scrape) slowness(name, help string, found *pb.Slowness, causes ...pb.Slowness_Cause) {
	for _, cause := range causes {
		s.with("cause", cause.Name()).flag(name, help, found != nil && found.Cause == cause)
	}
}

func (s scrape) replica(r *pb.ReplicaStatus) {
	f := r.Figures
	s.flag("replica_joined", "Whether the replica is in its group. A stale one is not.", r.Joined)
	s.flag("replica_new", "Whether a move or a split is still making it.", f.GetNew())
	s.flag("replica_leader", "Whether it leads its group.", r.Leader)
	s.gauge("replica_term", "Its Raft term, which rises with each election.", float64(r.Term))
	s.counter("replica_handovers_total", "How often it has begun to give the lead away, because its node was slow or busy.", f.GetHandovers())
	s.gauge("replica_applied_index", "The last entry that it has applied.", float64(r.Applied))
	if r.Shard == control.Group {
		return
	}
	if f != nil && f.ShardCommits != nil {
		s.counter("shard_commits_total", "The shard's new versions, as far as this replica has applied them. Every replica counts them all.", *f.ShardCommits)
	}
	s.counter("reads_total", "Reads and opened sessions that it has answered, as leader.", f.GetReads())
	s.gauge("replica_key_generation", "Its active key generation.", float64(f.GetKeyGeneration()))
	s.flag("replica_key_overdue", "Whether it would refuse commits, for want of news from the control group.", f.GetOverdue())
	s.flag("replica_no_room", "Whether it leads, and refuses new commits for lack of disk space.", f.GetNoRoom())
	s.flag("replica_halted", "Whether a client's proof has shown that its shard was rolled back.", f.GetHalted())
	s.store(r.Store)
}

func (s scrape) store(m *pb.StoreStatus) {
	s.gauge("replica_epoch", "Rises with each accepted loss.", float64(m.GetEpoch()))
	s.counter("replica_scrubs_total", "Times that it has checked all of its store.", m.GetScrubs())
	s.counter("replica_mended_total", "Versions whose contents were damaged here, and came from a peer.", m.GetMended())
	s.gauge("replica_damaged_versions", "Versions whose contents are damaged here, and that no peer could supply.", float64(m.GetUnmended()))
	var history, lag int64
	if r := m.GetRetention(); r.GetHistoryMs() > 0 {
		history, lag = r.HistoryMs, time.Now().UnixMilli()-r.ClockMs
	}
	s.gauge("replica_history_retention_seconds", "How long verdicts stay. 0 is for ever.", float64(history)/1e3)
	s.gauge("replica_retention_lag_seconds", "How far the clock of that retention is behind this machine's.", float64(lag)/1e3)
}

// control gives the facts about the whole cluster. Only the control group's members do, so that their
// number doesn't grow with nodes times shards.
func (s scrape) control(f *pb.ReplicaFigures, m *pb.ClusterMap) {
	for _, shard := range m.Shards {
		if !shard.Unborn { // Until a split child is initialized, its parent serves for it.
			s.with("shard", fmt.Sprint(shard.Id)).gauge("shard_replicas", "The replicas that the map gives a shard.", float64(len(shard.Members)))
		}
	}
	s.room(m)
	s.gauge("key_rotation_period_seconds", "The time between scheduled rotations.", float64(m.Settings.RotateEveryMs)/1e3)
	if f.GetKeyGeneration() > 0 {
		s.gauge("key_generation", "The active key generation.", float64(f.KeyGeneration))
		s.gauge("key_retired_below", "Every shard has moved past the generations below this one.", float64(f.RetiredBelow))
		s.gauge("key_rotation_time_seconds", "When the active generation was made active.", float64(f.RotatedMs)/1e3)
		s.gauge("keyring_revision", "Rises with each revocation, and each change of the root key.", float64(f.KeyringRevision))
		s.gauge("keyring_installed_revision", "The newest revision that every shard has.", float64(f.InstalledRevision))
	}
}
