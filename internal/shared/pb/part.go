package pb

import "cmp"

// LogOf returns the shard whose log a part of a backup holds. That is an ancestor if nothing was left of the part's own shard.
func (p *Part) LogOf() *ShardInfo { return cmp.Or(p.Source, p.Shard) }
