package load

import (
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	zipfExponent = 0.9
	// maxDraws bounds the draws for one call. Only a load that has a large part of the objects in flight needs so many.
	maxDraws = 16
)

// Objects draws objects by Zipf's law, from those that are not in flight. Object 0 is the most popular.
type Objects struct {
	cumulative []float64
	// guide[k] is the first object that a draw from the k-th equal part of the total weight can land on.
	guide []int32
	// idle has a bit for each object that is not in flight.
	idle []atomic.Uint64
}

// NewObjects makes n objects.
func NewObjects(n int) *Objects {
	o := &Objects{make([]float64, n), make([]int32, n), make([]atomic.Uint64, (n+63)/64)}
	total := 0.0
	for i := range n {
		total += math.Pow(float64(i+1), -zipfExponent)
		o.cumulative[i] = total
		o.release(i)
	}
	for k := range n {
		first, _ := slices.BinarySearch(o.cumulative, total*float64(k)/float64(n))
		o.guide[k] = int32(first)
	}
	return o
}

// Len is the number of objects.
func (o *Objects) Len() int { return len(o.cumulative) }

// acquire takes an object that is not in flight, if there is one. When the draws fail, it takes one that follows the last of them.
func (o *Objects) acquire() (i int, found bool) {
	for range maxDraws {
		if i = o.draw(); o.take(i) {
			return i, true
		}
	}
	for step := range o.idle {
		word := (i/64 + step) % len(o.idle)
		for idle := o.idle[word].Load(); idle != 0; idle = o.idle[word].Load() {
			if next := 64*word + bits.TrailingZeros64(idle); o.take(next) {
				return next, true
			}
		}
	}
	return 0, false
}

func (o *Objects) draw() int {
	n, u := o.Len(), rand.Float64()
	i := int(o.guide[min(n-1, int(u*float64(n)))])
	for weight := u * o.cumulative[n-1]; o.cumulative[i] < weight; {
		i++
	}
	return i
}

func (o *Objects) take(i int) bool {
	word, bit := &o.idle[i/64], uint64(1)<<(i%64)
	return word.Load()&bit != 0 && word.And(^bit)&bit != 0
}

func (o *Objects) release(i int) { o.idle[i/64].Or(1 << (i % 64)) }

// Each visits the objects 0 to n-1, width at a time, and stops at the first error.
func Each(ctx context.Context, n, width int, visit func(context.Context, Job) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, width) {
		group.Go(func() error {
			scratch := NewScratch()
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				if err := context.Cause(ctx); err != nil {
					return err
				}
				if err := visit(ctx, Job{Object: i - 1, Scratch: scratch}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
