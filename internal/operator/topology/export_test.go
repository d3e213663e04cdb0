package topology

// LookupHost lets a test replace name resolution.
var LookupHost = &lookupHost
