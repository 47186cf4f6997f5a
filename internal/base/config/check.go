package config

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// check walks a document beside the type that it is meant for. encoding/json
// alone would take the last of two equal keys, ignore case, cut a long list to
// fit an array, and not say where a bad value stands.
func check(data []byte, v any) error {
	var whole json.RawMessage
	err := json.Unmarshal(data, &whole)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(data[:max(syntax.Offset-1, 0)], []byte("\n"))
		return fmt.Errorf("line %d: not JSON: %w", line, err)
	} else if err != nil {
		return err
	}
	return checkValue(whole, reflect.TypeOf(v), "")
}

func checkValue(raw json.RawMessage, t reflect.Type, key string) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	p := reflect.PointerTo(t)
	custom := p.Implements(reflect.TypeFor[json.Unmarshaler]()) || p.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	switch kind := t.Kind(); {
	case !custom && raw[0] == '{' && (kind == reflect.Struct || kind == reflect.Map):
		return checkObject(raw, t, key)
	case !custom && raw[0] == '[' && (kind == reflect.Slice || kind == reflect.Array):
		return checkList(raw, t, key)
	}
	err := json.Unmarshal(raw, reflect.New(t).Interface())
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		err = fmt.Errorf("found a JSON %s, want %s", wrong.Value, describe(t, custom))
	}
	if err != nil && key != "" {
		return fmt.Errorf("key %q: %w", key, err)
	}
	return err
}

func checkObject(raw json.RawMessage, t reflect.Type, key string) error {
	known, seen := map[string]reflect.Type{}, map[string]bool{}
	if t.Kind() == reflect.Struct {
		addFields(known, t)
	}
	dec := json.NewDecoder(bytes.NewReader(raw))
	if _, err := dec.Token(); err != nil {
		return err
	}
	for dec.More() {
		token, err := dec.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		full := strings.TrimPrefix(key+"."+name, ".")
		var value json.RawMessage
		if err := dec.Decode(&value); err != nil {
			return err
		}
		valueType, ok := known[name]
		switch {
		case seen[name]:
			return fmt.Errorf("key %q stands twice", full)
		case t.Kind() == reflect.Map:
			valueType = t.Elem()
		case !ok:
			return fmt.Errorf("unknown key %q (known here: %s)", full, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		seen[name] = true
		if err := checkValue(value, valueType, full); err != nil {
			return err
		}
	}
	return nil
}

func checkList(raw json.RawMessage, t reflect.Type, key string) error {
	var items []json.RawMessage
	if err := json.Unmarshal(raw, &items); err != nil {
		return err
	}
	if t.Kind() == reflect.Array && len(items) != t.Len() {
		return fmt.Errorf("key %q: found %d items, want %d", key, len(items), t.Len())
	}
	for i, item := range items {
		if err := checkValue(item, t.Elem(), fmt.Sprintf("%s[%d]", key, i)); err != nil {
			return err
		}
	}
	return nil
}

// addFields adds t's JSON keys to known, with those of embedded structs.
func addFields(known map[string]reflect.Type, t reflect.Type) {
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		inner := field.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		switch {
		case name == "" && field.Anonymous && inner.Kind() == reflect.Struct:
			embedded := map[string]reflect.Type{}
			addFields(embedded, inner)
			maps.Copy(embedded, known) // the outer struct's fields win
			maps.Copy(known, embedded)
		case name == "-" || !field.IsExported():
		case name == "":
			known[field.Name] = field.Type
		default:
			known[name] = field.Type
		}
	}
}

func describe(t reflect.Type, custom bool) string {
	switch kind := t.Kind(); {
	case custom || kind == reflect.String:
		return "a string"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Struct || kind == reflect.Map:
		return "an object"
	case kind == reflect.Slice || kind == reflect.Array:
		return "a list"
	default:
		return "a number (" + kind.String() + ")"
	}
}
