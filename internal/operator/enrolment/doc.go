// Package enrolment issues and renews profiles and certificates, for one name (enroll.go) or for a list (enroll_list.go, names.go).
//
// Each is first checked against the cluster's register of names (registrar.go, readmit.go, prefixes.go).
// A Registrar owns the copy of that register which lies beside the admin's profile.
package enrolment
