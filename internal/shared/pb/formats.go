package pb

// This file has every number by which a release tells what it can read, with the migration that leads to each.
// A release opens all that earlier ones have stored, and refuses a higher number with a message that says so.

// Replicas of two builds must apply an entry alike. So whatever an older node would ignore, or apply differently,
// waits until its feature level is in use (level.go). An entry is replayed by the rules of the level that it was logged at,
// which is why the state machines still name the levels that are no longer served.
const (
	// Level1 is that of releases 0.1 to 0.3, and of whatever records no level.
	Level1 = 1

	// Level2 came with release 0.4. It adds the access log, anchors' lives, rollouts' plans, acknowledgements of losses,
	// pages of keys, a record of every fence, changes of zones, and removals that can be cancelled.
	//
	// Migrations:
	//   - The map's register and revocations become the access log (register.Upgrade).
	//   - Earlier IDs get no plan, and earlier losses need no acknowledgement (control/legacy.go).
	//   - Each shard restates its objects, and leaves its earlier keys unpaged (ledger/legacy.go, ledger/unpaged_keys.go).
	//   - An anchor's disk counts only after an admin's confirmation (anchor/level1.go).
	Level2 = 2

	// Level3 came with release 0.5. It adds bans, tenures, seeds of losses, swaps of voters, splits that can be cancelled,
	// and replacements of anchors that are final. It needs no migration.
	Level3 = 3

	// Level4 came with release 0.6. It adds the admins' record, ticket keys, and each name's last Open of an object.
	//
	// Migration: finish-upgrade begins the record from the admin's files (adminrecord/oldfiles.go).
	Level4 = 4

	// Level5 came with release 0.7. It adds:
	//   - the values by which a restore puts verdicts in doubt (store/doubts.go).
	//   - the restating of openers. A shard with a hole or a forked cut in its past restates itself once more (ledger/legacy.go).
	//   - enrolled keys in the access log (register/keys.go), and tokens that give a name the rights that it has by then (register/replace.go).
	//   - the refusal of a replacing join that was judged before a new CA's list (control/issuer.go).
	//   - interim keys and their end (issuer/returning.go), and the keys that earlier releases enrolled (register/keys.go).
	//   - tickets that outlast the removal of a node whose folder is destroyed (control/tickets.go).
	//   - the time of each node's last move (control/readdress.go).
	Level5 = 5

	// Level is this build's.
	Level = Level5

	// PreviousLevel is that of the release that a rolling upgrade starts from, and the lowest at which this build serves clients.
	// A machine of a lower one is refused at its hello.
	PreviousLevel = Level4

	// AdminsLevel is the lowest at which admins can read and change a cluster. The control group raises a lower one by itself.
	// Going further needs the admins' record, which finish-upgrade or a restore begins.
	AdminsLevel = Level3
)

// These are the formats that this build writes. Each layout is described beside the code that reads it.
const (
	WireFormat  = 1
	ProofFormat = 1

	FolderFormat    = 1
	DataFormat      = 1 // A node's marker adds 100 for each feature level in use.
	LogFormat       = 1
	StoreFormat     = 1 // Opening one from before release 0.5 gives its values their second rows (store/values.go).
	AccessLogFormat = 1
	HandoverFormat  = 1 // A node ignores any other, since it can do without.
	AnchorFormat    = 2 // Format 1 is read alike.

	BackupFormat  = 6 // Formats 1 to 5 are read alike.
	ArchiveFormat = 3 // Formats 1 and 2 are read alike.
	RecordFormat  = 1

	ProfileFormat      = 1 // Release 0.1's admin profile holds the CA's key, until "keys ca split" moves that.
	StateFormat        = 1 // Opening a directory takes in the side files of earlier releases (intent/sidefiles.go).
	CursorFormat       = 1
	SavedRequestFormat = 1

	AgentRecordFormat = 3 // Format 1 is written outside trials, and format 2 is only read (agent/legacy.go).
	ReportFormat      = 1
	EnvelopeFormat    = 1
	PlanFormat        = 2 // Format 1 is the record of a rollout from before Level2, which is only read (fleet/old_record.go).
)
