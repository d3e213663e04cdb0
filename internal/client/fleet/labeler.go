package fleet

import "github.com/ledgerlock/ledgerlock/internal/shared/label"

// Labeler finds the labels of a survey's appliances.
type Labeler struct {
	Names  *label.Directory
	layout label.Layout
	// byLayout means that a template was given, so that an object's name alone decides, as it does in a rollout.
	byLayout bool
}

// NewLabeler takes a template that may be empty. The result still needs its Names.
func NewLabeler(template, prefix string) (Labeler, error) {
	layout, err := label.ParseLayout(template, prefix)
	return Labeler{Names: new(label.Directory), layout: layout, byLayout: template != ""}, err
}

// Of returns the labels of the agent's name, or of the name in the object's if there is no agent, and whether the register knows that name.
func (l Labeler) Of(a Appliance) (label.Set, bool) {
	if a.Agent == "" || l.byLayout {
		return l.Names.Of(l.layout.NameOf(a.Object))
	}
	return l.Names.Of(a.Agent)
}
