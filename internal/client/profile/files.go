package profile

// The files that a new cluster has beside the machines' folders. Each folder has a copy of the CA's certificate too.
const (
	AdminFile = "admin.toml"
	CAFile    = "ca.pem"
)

// RegisterDir is beside the first admin's profile. It holds a copy of the cluster's register and revocations, so that
// names can be enrolled with no cluster running, and so that a restore forgets no revocation that the admin knew of.
const RegisterDir = "ca.register"
