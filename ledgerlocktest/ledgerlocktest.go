// Package ledgerlocktest starts a real Ledgerlock cluster for an application's own tests.
//
//	func TestDeploy(t *testing.T) {
//		cluster := ledgerlocktest.Start(t)
//		client := cluster.Client(t, cluster.Enroll(t, "appliance-17", "appliance-17/"))
//		...
//	}
//
// The cluster is three nodes and three anchors, each a process of its own on loopback. The go command builds
// them once, from the version of Ledgerlock that the application's module requires, so no installation is needed.
package ledgerlocktest

import (
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Cluster is a running cluster. Its methods fail the test if they can't do their job.
type Cluster struct{ local *local.Cluster }

// Start returns a new, healthy cluster. It is removed when the test ends, and shows its logs if the test failed.
func Start(t testing.TB) *Cluster {
	t.Helper()
	return &Cluster{local.StartTest(t, local.Options{})}
}

// Admin returns a profile that may write every object, and rotate the keys.
func (c *Cluster) Admin() *ledgerlock.Profile { return c.local.AdminProfile() }

// AdminFile is the path of that profile, for a program under test.
func (c *Cluster) AdminFile() string { return c.local.Path(profile.AdminFile) }

// CAFile is the path of the CA's certificate, which verifies verdicts offline.
func (c *Cluster) CAFile() string { return c.local.Path(profile.CAFile) }

// Enroll returns the profile of a new client, which may write and read the objects under the prefixes, and plan rollouts.
func (c *Cluster) Enroll(t testing.TB, name string, prefixes ...string) *ledgerlock.Profile {
	t.Helper()
	profile, err := enrolment.EnrollPlanner(c.Admin(), name, prefixes)
	check(t, err)
	return profile
}

// Client returns a client that is closed when the test ends. Its state directory is empty, unless an option names another.
func (c *Cluster) Client(t testing.TB, profile *ledgerlock.Profile, options ...ledgerlock.Option) *ledgerlock.Client {
	t.Helper()
	client, err := ledgerlock.New(profile, append([]ledgerlock.Option{ledgerlock.WithStateDir(t.TempDir())}, options...)...)
	check(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// Pause freezes every node, and keeps their connections open. A write that is sent meanwhile is Unknown
// when its context ends, and may commit after Resume.
func (c *Cluster) Pause(t testing.TB) {
	t.Helper()
	for _, name := range c.local.Nodes() {
		check(t, c.local.Pause(name))
	}
}

// Resume ends a Pause.
func (c *Cluster) Resume(t testing.TB) {
	t.Helper()
	for _, name := range c.local.Nodes() {
		check(t, c.local.Resume(name))
	}
}

// Crash kills every process, and starts it again. Calls wait until the cluster is back.
func (c *Cluster) Crash(t testing.TB) {
	t.Helper()
	for _, name := range c.local.Machines() {
		check(t, c.local.Kill(name))
	}
	for _, name := range c.local.Machines() {
		check(t, c.local.Restart(name))
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
