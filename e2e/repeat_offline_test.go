package e2e

import "testing"

// Exit code 1 would say that nothing was sent, of a line whose first run may have committed.
func TestARepeatedCommitThatCannotReachTheClusterIsStillUnknown(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id := d.doubt(true, "a")
	d.cluster.each(d.cluster.Nodes(), d.cluster.Kill)
	d.commit(unknown, "a", "--timeout", "1s").says("same line", id).isUnknownWithoutID()
	d.with("other contents").run(failed, "commit", "a", "-", "--timeout", "1s").says("nothing was sent")

	d.cluster.each(d.cluster.Nodes(), d.cluster.restart)
	d.commit(ok, "a", "--timeout", patience.String()).commits(id, 1)
	d.isAt("a", 1)
}
