package ledgerlock

import "github.com/ledgerlock/ledgerlock/internal/client/link"

// ErrDamaged means that every replica has been asked for a version's contents, and none has an intact copy. The version's
// receipt and all other versions can still be read, and the object can be written. The contents return only if a good disk does.
var ErrDamaged = link.ErrDamaged
