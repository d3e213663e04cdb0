package faults

// overloadUnderFire breaks machines while the clients offer far more than the cluster can take. Calls are then turned away, or
// give up, while leaders change and replicas are repaired. Each must still get one verdict once the load has fallen back.
func overloadUnderFire(r *run) {
	r.inject("overload", "all clients")
	r.setRate(16 * r.Rate)
	c := r.newChaos()
	c.rounds(r.Duration)
	r.setRate(r.Rate)
	r.admin.calm(now())
	c.awaitRepair(nil)
}
