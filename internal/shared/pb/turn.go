package pb

import "time"

// MaxTurn is the longest that a leader keeps an object for one writer, whatever its request asks for.
const MaxTurn = 5 * time.Second
