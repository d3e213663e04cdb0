// Package cli has what the commands of ledgerlock share: running one, its flags, its client, its
// output and its exit code. The commands are in the packages below this one, which don't import each
// other. cmd/ledgerlock lists them.
package cli
