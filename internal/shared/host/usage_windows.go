package host

import "time"

// processorTime is only asked of servers, which don't run on Windows.
func processorTime() time.Duration { return 0 }
