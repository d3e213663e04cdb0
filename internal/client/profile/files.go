package profile

// The files that a new cluster has beside the machines' folders. Each folder has a copy of the CA's certificate too.
const (
	AdminFile = "admin.toml"
	CAFile    = "ca.pem"
)

// RegisterDir is beside the first admin's profile. It holds the notes of the keys that this has issued, which a replacement
// of the CA needs. Releases up to 0.5 also kept there what is now in the admins' record.
const RegisterDir = "ca.register"
