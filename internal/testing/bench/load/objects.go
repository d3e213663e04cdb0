package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const zipfExponent = 0.9

// Objects draws objects by Zipf's law, from those that are not in flight. Object 0 is the most popular.
type Objects struct {
	cumulative []float64
	// guide[k] is the first object that a draw from the k-th equal part of the total weight can land on.
	guide    []int32
	inFlight []atomic.Bool
}

// NewObjects makes n objects.
func NewObjects(n int) *Objects {
	o := &Objects{make([]float64, n), make([]int32, n), make([]atomic.Bool, n)}
	total := 0.0
	for i := range n {
		total += math.Pow(float64(i+1), -zipfExponent)
		o.cumulative[i] = total
	}
	for k := range n {
		first, _ := slices.BinarySearch(o.cumulative, total*float64(k)/float64(n))
		o.guide[k] = int32(first)
	}
	return o
}

// Len is the number of objects.
func (o *Objects) Len() int { return len(o.cumulative) }

func (o *Objects) acquire() int {
	n := o.Len()
	for {
		u := rand.Float64()
		i := int(o.guide[min(n-1, int(u*float64(n)))])
		for weight := u * o.cumulative[n-1]; o.cumulative[i] < weight; {
			i++
		}
		if !o.inFlight[i].Load() && !o.inFlight[i].Swap(true) {
			return i
		}
	}
}

func (o *Objects) release(i int) { o.inFlight[i].Store(false) }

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
