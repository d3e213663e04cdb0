// Package objectcmd has the commands that commit, resolve, read, watch and verify objects.
package objectcmd
