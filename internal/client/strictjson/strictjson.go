// Package strictjson checks that JSON shows a value and nothing else, so that no field beside a proof can mislead its reader.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// ShowsOnly compares JSON with that of what is proven, whatever its spacing and order.
func ShowsOnly(shown []byte, proven any) error {
	expected, err := json.Marshal(proven)
	if err != nil || bytes.Equal(shown, expected) {
		return err
	}
	want, got := map[string]json.Token{}, map[string]json.Token{}
	if err := errors.Join(flatten(decoder(expected), "", want), flatten(decoder(shown), "", got)); err != nil {
		return err
	}
	for _, field := range slices.Sorted(maps.Keys(got)) {
		if value, ok := want[field]; !ok {
			return fmt.Errorf("it does not cover the field %q", field)
		} else if value != got[field] {
			return fmt.Errorf("the field %q shows %.80q, and the proof says %.80q", field, fmt.Sprint(got[field]), fmt.Sprint(value))
		}
	}
	for _, field := range slices.Sorted(maps.Keys(want)) {
		if _, ok := got[field]; !ok {
			return fmt.Errorf("the field %q is missing", field)
		}
	}
	return nil
}

func decoder(data []byte) *json.Decoder {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	return d
}

// flatten notes the first token of the next value, and of all within it, by their paths.
func flatten(d *json.Decoder, path string, fields map[string]json.Token) error {
	token, err := d.Token()
	if err != nil {
		return err
	}
	if _, repeated := fields[path]; repeated {
		return fmt.Errorf("the field %q is repeated", path)
	}
	if fields[path] = token; token == json.Delim('[') {
		return fmt.Errorf("it does not cover the field %q", path)
	}
	if token != json.Delim('{') {
		return nil
	}
	for d.More() {
		name, err := d.Token()
		if err == nil {
			err = flatten(d, path+"."+pathElement(fmt.Sprint(name)), fields)
		}
		if err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

// pathElement quotes a name that could otherwise pass for the path of a field within another.
func pathElement(name string) string {
	if strings.ContainsAny(name, `."`) {
		return strconv.Quote(name)
	}
	return name
}
