// Package sample has a function of each shape that a rule can break.
package sample

import "errors"

const limit = 3

// AtStart is computed before any init function runs.
var AtStart = start()

func start() string { return "started" }

type box[T any] struct{}

func (box[T]) unnamed(int, ...T) string { return "unnamed" }

func generic[A, B any](_ int, all ...A) int { return len(all) }

func named(errors int) (n int, err error) {
	defer func() { n += errors }()
	n, spare := 1, 0
again:
	if spare++; spare < 2 {
		goto again
	}
	return
}

func set(to *error) { *to = errors.ErrUnsupported }

func rescue(saved *bool) { *saved = recover() != nil }

// Greeting is tested only through the command.
func Greeting() string { return "hello" }

func untested() int { return 7 }
