// Package enrolment issues and renews profiles and certificates, for one name (enroll.go) or for a list (enroll_list.go, names.go).
//
// Each is first checked against the cluster's register of names (registrar.go, readmit.go, prefixes.go), and entered in that.
package enrolment
