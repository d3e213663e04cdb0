package label

import (
	"fmt"
	"strings"
)

// NamePlace stands for a name in a template.
const NamePlace = "{name}"

// Layout says whose an object is. Its template, such as fleet/*/{name}/config, must fit the first of the object's parts between slashes.
// A part of * fits any. So an object's name alone decides, and no appliance can claim another's object.
type Layout struct {
	parts []string
	// at is the part that has the name, between before and after.
	at            int
	before, after string
}

// LayoutUnder is the layout in which the name is the part that follows a prefix's last slash.
func LayoutUnder(prefix string) Layout {
	parts := strings.Split(prefix, "/")
	parts[len(parts)-1] = NamePlace
	return Layout{parts: parts, at: len(parts) - 1}
}

// ParseLayout reads a template. If that is empty, it returns LayoutUnder the prefix.
func ParseLayout(template, prefix string) (Layout, error) {
	if template == "" {
		return LayoutUnder(prefix), nil
	}
	start, rest, found := strings.Cut(strings.TrimSuffix(template, "/"), NamePlace)
	if !found || strings.ContainsAny(start+rest, "{}") {
		return Layout{}, fmt.Errorf("the template %.100q needs %s once, and no other braces, as in fleet/%[2]s/config", template, NamePlace)
	}
	l := Layout{parts: strings.Split(start+NamePlace+rest, "/"), at: strings.Count(start, "/")}
	l.before, l.after, _ = strings.Cut(l.parts[l.at], NamePlace)
	return l, nil
}

// NameOf returns the name in an object's, or nothing if the object does not fit.
func (l Layout) NameOf(object string) (name string) {
	rest, more := object, true
	for i, wanted := range l.parts {
		if !more {
			return ""
		}
		var part string
		part, rest, more = strings.Cut(rest, "/")
		fits := part == wanted || wanted == "*"
		if i == l.at {
			if name, fits = strings.CutPrefix(part, l.before); fits {
				name, fits = strings.CutSuffix(name, l.after)
			}
		}
		if !fits {
			return ""
		}
	}
	return name
}

// String returns the template.
func (l Layout) String() string { return strings.Join(l.parts, "/") }
