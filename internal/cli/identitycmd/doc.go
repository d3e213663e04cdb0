// Package identitycmd has the commands that manage clients, certificates and keys.
package identitycmd
