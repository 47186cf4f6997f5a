package pdf

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// The flags of a field (ISO 32000-1, 12.7.4).
const (
	multiline  = 1 << 12
	password   = 1 << 13
	radio      = 1 << 15
	pushButton = 1 << 16
	comb       = 1 << 24
)

// fieldPicture returns what a reader shows of a field: its stored picture, unless it has none or the form says that those are stale.
func (d *document) fieldPicture(widget dict, rect box) (object, error) {
	if lost(widget["Parent"]) {
		return nil, errDamaged
	}
	kind, value, flags := as[name](widget.inherited("FT")), widget.inherited("V"), int(as[float64](widget.inherited("Ff")))
	stale := as[bool](d.form["NeedAppearances"]) && value != nil
	looks := as[dict](widget["MK"])
	words := label{alignment: as[float64](widget.inherited("Q")), turn: int(as[float64](looks["R"]))}.styled(d.form["DA"]).styled(widget.inherited("DA"))

	state, states := as[name](widget["AS"]), as[dict](as[dict](widget["AP"])["N"])
	chosen, group := as[name](value)+name(as[string](value)), groupOf(widget)
	// A button's own state outranks its field's value (ISO 32000-1, 12.7.4.2.3). But some fillers set only the value, and leave all buttons off.
	if kind == "Btn" && states[chosen] != nil && (state == "" || stale) && !slices.ContainsFunc(group, isOn) {
		state = chosen
	}
	hasText := (kind == "Tx" || kind == "Ch") && value != nil
	if stored := storedPicture(widget, state); stored != nil && (!stale || !hasText) {
		// If the stored picture cannot be drawn, as for want of its font, the value still can.
		if err := d.useStored(stored); err == nil || !hasText {
			return stored, err
		}
	}

	var err error
	switch {
	case rect.width() < 1 || rect.height() < 1:
		return nil, nil // A reader shows nothing of it.
	case kind == "Btn" && flags&pushButton != 0:
		words.alignment = 1
		words.text, err = d.textOf(looks["CA"])
	case kind == "Btn" && state != "" && state != "Off" && (states == nil || states[state] != nil):
		words.text, words.alignment = "✓", 1
	case kind == "Btn" && state == "" && states == nil && chosen != "Off" && !slices.ContainsFunc(group, isOn):
		// Nothing says which value ticks this button, so any but the usual one is spelled out.
		words.alignment = 1
		if words.text, err = d.textOf(value); len(group) == 1 && flags&radio == 0 && (chosen == "Yes" || chosen == "On") {
			words.text = "✓"
		}
	case hasText:
		words.text, err = d.valueOf(widget)
		if kind == "Tx" && flags&password != 0 {
			words.text = strings.Repeat("*", utf8.RuneCountInString(words.text))
		}
		if words.fromTop = flags&multiline != 0; flags&comb != 0 {
			words.cells = int(as[float64](widget.inherited("MaxLen")))
		} else {
			words.text = strings.TrimSpace(words.text)
		}
	}
	drawing := frame(rect, numbersOf(looks["BG"]), numbersOf(looks["BC"]), borderWidth(widget))
	if words.text != "" && err == nil {
		drawing, err = d.set(drawing, words, rect)
	}
	return newForm(drawing, rect, nil), err
}

// groupOf returns the widgets of a widget's field.
func groupOf(widget dict) array {
	if kids := as[array](as[dict](widget["Parent"])["Kids"]); widget["T"] == nil && len(kids) > 0 {
		return kids
	}
	return array{widget}
}

func isOn(button object) bool {
	state := as[name](as[dict](button)["AS"])
	return state != "" && state != "Off"
}

// valueOf returns a field's text, with any spaces that pad it. A choice may store a code, for which its options give the words.
func (d *document) valueOf(widget dict) (string, error) {
	// Options may share a code, and then I says which are chosen. So those are tried first.
	options := as[array](widget.inherited("Opt"))
	var chosen array
	for _, at := range numbersOf(widget.inherited("I")) {
		if at >= 0 && at < float64(len(options)) {
			chosen = append(chosen, options[int(at)])
		}
	}
	options = append(chosen, options...)
	format, err := d.textOf(as[dict](as[dict](widget.inherited("AA"))["F"])["JS"])
	if err != nil {
		return "", err
	}
	var lines []string
	for _, value := range listOf(widget.inherited("V")) {
		for _, option := range options {
			if pair := as[array](option); len(pair) == 2 && as[string](pair[0]) == as[string](value) {
				value = pair[1]
				break
			}
		}
		if number, ok := as[object](value).(float64); ok {
			value = strconv.FormatFloat(number, 'f', -1, 64)
		}
		line, err := d.paddedText(value)
		if err != nil {
			return "", err
		}
		// Of the usual formats, only this one shows another number than the field stores.
		if number, err := strconv.ParseFloat(line, 64); err == nil && strings.Contains(format, "AFPercent_Format") {
			line = strconv.FormatFloat(100*number, 'g', 12, 64) + "%"
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n"), nil
}
