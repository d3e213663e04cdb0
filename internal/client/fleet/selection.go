package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

// Labels are read once, when a plan is made. The plan then has only the objects that its selector chose, each with its ring,
// so no later change of labels adds an object, or moves one to another wave.
//
// A ring is the objects that one wave's selector is the first to choose. Rings are numbered from 0, and the last has all other objects.
// So a plan without such waves has one ring.

// maxRings bounds the waves that are selectors.
const maxRings = 31

// selection is what a plan has asked of the labels. Its selectors are in their canonical form.
type selection struct {
	Select string   `json:"select,omitzero"`
	Rings  []string `json:"rings,omitzero"`
	// Template is that of the label.Layout. It is empty if no labels were needed.
	Template string `json:"template,omitzero"`
}

// chooser applies a selection to objects.
type chooser struct {
	selection
	selector label.Selector
	rings    []label.Selector
	layout   label.Layout
	labels   *label.Directory

	// These count the objects that have been noted: those with a name that the register knows, and those that are chosen, by ring.
	known  int
	chosen [maxRings + 1]int
}

// newChooser returns one that has no labels yet.
func (r Rollout) newChooser() (c *chooser, err error) {
	c = new(chooser)
	if r.Select != "" {
		if c.selector, err = label.Parse(r.Select); err != nil {
			return nil, err
		}
	}
	for _, w := range r.Waves {
		if w.Selector == "" {
			continue
		}
		ring, err := label.Parse(w.Selector)
		if err != nil {
			return nil, err
		}
		c.rings, c.Rings = append(c.rings, ring), append(c.Rings, ring.String())
	}
	if c.Select = c.selector.String(); c.Select == "" && len(c.Rings) == 0 {
		if r.Template != "" {
			return nil, errors.New("a template goes with a selector")
		}
		return c, nil
	}
	c.layout, err = label.ParseLayout(r.Template, r.Prefix)
	c.Template = c.layout.String()
	return c, err
}

func (c *chooser) readLabels(ctx context.Context, f Fleet) error {
	if c.Template == "" {
		return nil
	}
	labels, err := f.allLabels(ctx)
	if err != nil {
		return fmt.Errorf("reading the labels: %w", err)
	}
	c.labels = labels
	return nil
}

// choose reports whether the plan is to have an entry, and gives that its ring. No selector chooses the object of an unknown name.
func (c *chooser) choose(e *entry) bool {
	if c.Template == "" {
		return true
	}
	set, known := c.labels.Of(c.layout.NameOf(e.Object))
	if known {
		c.known++
	}
	if !c.selector.IsZero() && (!known || !c.selector.Matches(set)) {
		return false
	}
	for int(e.Ring) < len(c.rings) && (!known || !c.rings[e.Ring].Matches(set)) {
		e.Ring++
	}
	if e.Skip == "" {
		c.chosen[e.Ring]++
	}
	return true
}

// checkChosen refuses a selector that has chosen none of the objects, as a misspelt one would.
func (c *chooser) checkChosen() error {
	hint := ""
	if c.known == 0 {
		hint = fmt.Sprintf(": no object fits %q with a name that the register has. If the name is elsewhere, give a template", c.Template)
	}
	if c.Select != "" && slices.Max(c.chosen[:]) == 0 {
		return fmt.Errorf("the selector %q %w%s", c.Select, label.ErrNoMatch, hint)
	}
	switch ring := slices.Index(c.chosen[:len(c.Rings)], 0); {
	case ring > 0:
		return fmt.Errorf("the wave %q %w that the waves before it lack", c.Rings[ring], label.ErrNoMatch)
	case ring == 0:
		return fmt.Errorf("the wave %q %w%s", c.Rings[ring], label.ErrNoMatch, hint)
	}
	return nil
}

// compare returns a difference unless a run's selection is the planned one. A run may do without the rings.
func (s selection) compare(planned selection) error {
	switch {
	case s.Select != planned.Select && planned.Select == "":
		return differs("it has no selector")
	case s.Select != planned.Select:
		return differs("it has only the objects that %q chose", planned.Select)
	case len(s.Rings) > 0 && len(planned.Rings) == 0:
		return differs("it has no selectors as waves, which only the run that makes a plan can give")
	case len(s.Rings) > 0 && !slices.Equal(s.Rings, planned.Rings):
		return differs("its waves have the selectors %q, and a plan never changes", planned.Rings)
	case s.Template != "" && s.Template != planned.Template:
		return differs("it has found the names by the template %q", planned.Template)
	}
	return nil
}

// ringSet has a bit for each of some rings.
type ringSet uint32

func (s ringSet) with(ring uint8) ringSet { return s | 1<<ring }

// before returns those of the rings that come before one.
func (s ringSet) before(ring uint8) ringSet { return s & (1<<ring - 1) }

// first returns the set of only the first of the rings.
func (s ringSet) first() ringSet { return s & -s }

// last returns the last of the rings, or 0 if there is none.
func (s ringSet) last() uint8 { return uint8(max(bits.Len32(uint32(s))-1, 0)) }

// rings is what a run knows of its plan's rings. The zero value is for a run whose waves have no selector, which takes all as one ring.
type rings struct {
	last uint8
	// of has the ring of each object of the plan that is not in the last.
	of map[nameKey]uint8
	// planned has those that need a commit, and unchanged those before the last in which some object held its contents already.
	// Both go by the stored plan, so every run agrees.
	planned, unchanged ringSet
	// sizes counts the run's targets, and left those that have not been reported. The run's lock guards that.
	sizes, left [maxRings + 1]int
}

func (r *run) findRings() {
	if !slices.ContainsFunc(r.Waves, func(w Wave) bool { return w.Selector != "" }) {
		r.rings.left[0] = r.left
		return
	}
	g := &r.rings
	g.last, g.of = uint8(len(r.plan.Rings)), map[nameKey]uint8{}
	var hotfixed ringSet
	for e := range r.plan.pages.all() {
		switch ring := g.ofEntry(e); e.Skip {
		case "":
			g.planned = g.planned.with(ring)
		case skipUnchanged:
			g.unchanged = g.unchanged.with(ring).before(g.last)
		case skipHotfix:
			hotfixed = hotfixed.with(ring)
		default:
			continue
		}
		if e.Ring < g.last {
			g.of[keyOfName(e.Object)] = e.Ring
		}
	}
	g.planned |= hotfixed &^ g.unchanged // Nothing can try the change in a ring that has only hotfixes.
	for e := range r.targets {
		g.sizes[g.ofEntry(e)]++
	}
	g.left = g.sizes
}

func (g *rings) ofEntry(e entry) uint8 { return min(e.Ring, g.last) }

func (g *rings) ofObject(object string) uint8 {
	if g.last > 0 {
		if ring, found := g.of[keyOfName(object)]; found {
			return ring
		}
	}
	return g.last
}

// next returns the first ring that has a target left, or else the last.
func (g *rings) next() (ring uint8) {
	for ring < g.last && g.left[ring] == 0 {
		ring++
	}
	return ring
}

// waveEnds returns the number of objects at which each wave would end, if none had moved.
func (g *rings) waveEnds(waves []Wave, objects int) (ends []int) {
	ring, inRings := 0, 0
	for _, w := range waves {
		if w.Selector != "" {
			ring, inRings = ring+1, inRings+g.sizes[ring]
		}
		ends = append(ends, max(inRings, w.Size(objects)))
	}
	return ends
}

// waveSizes returns the number of objects at which each wave ends, for a run that has come to a ring.
// It is negative for a selector, and for a share or a number that comes after the ring's own selector.
func waveSizes(waves []Wave, objects int, ring uint8) (sizes []int) {
	selected := uint8(0)
	for _, w := range waves {
		size := w.Size(objects)
		if w.Selector != "" {
			selected++
		}
		if w.Selector != "" || selected > ring {
			size = -1
		}
		sizes = append(sizes, size)
	}
	sizes[len(sizes)-1] = objects
	return sizes
}
