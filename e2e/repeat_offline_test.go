package e2e

import "testing"

// Exit code 1 would say that nothing was sent, of a line whose first run may have committed.
func TestARepeatedCommitThatCannotReachTheClusterIsStillUnknown(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "a")
	d.cluster.each(d.cluster.Nodes(), d.cluster.Kill)
	if again := d.commit(unknown, "a", "--timeout", "1s").says("same line").verdict("unknown"); again.ID != id {
		t.Errorf("it names the ID %s, not %s", again.ID, id)
	}
	d.with("other contents").run(failed, "commit", "a", "-", "--timeout", "1s").says("nothing was sent")

	d.cluster.each(d.cluster.Nodes(), d.cluster.restart)
	d.commit(ok, "a", "--timeout", patience.String()).commits(id, 1)
	d.isAt("a", 1)
}
