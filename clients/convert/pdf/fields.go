package pdf

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"larchmere.example/blindlot/clients/convert/refusal"
)

var (
	errButton   = refusal.Rejected("has a box that may or may not be ticked: %s", advice)
	errScripted = refusal.Rejected("has a field whose text a script decides: %s", advice)

	// plainFormat matches the standard scripts. Of those, only the one for percentages shows another number than the field stores.
	plainFormat = regexp.MustCompile(`^\s*(AF(Number|Date|Time|Special|Percent)_Format(Ex)?\(("[^"]*"|[^"()])*\)[;\s]*)?$`)
)

// The flags of a field (ISO 32000-1, 12.7.4).
const (
	multiline  = 1 << 12
	password   = 1 << 13
	pushButton = 1 << 16
	comb       = 1 << 24
	rich       = 1 << 25
)

// fieldPicture returns what a reader shows of a field. That is its stored picture, unless it has none, or the form says
// that those may be stale and this one shows other words than the value.
func (d *document) fieldPicture(widget dict, rect box) (_ object, err error) {
	if lost(widget["Parent"]) {
		return nil, errDamaged
	}
	kind, flags := as[name](widget.inherited("FT")), int(as[float64](widget.inherited("Ff")))
	stale, hasText := as[bool](d.form["NeedAppearances"]), (kind == "Tx" || kind == "Ch") && widget.inherited("V") != nil
	looks, state := as[dict](widget["MK"]), as[name](widget["AS"])
	words := label{turn: int(as[float64](looks["R"]))}.styled(d.form["DA"]).styled(widget.inherited("DA"))
	if words.alignment = as[float64](widget.inherited("Q")); widget.inherited("Q") == nil {
		words.alignment = as[float64](d.form["Q"])
	}
	switch {
	case kind == "Btn" && flags&pushButton != 0:
		words.alignment = 1
		words.text, err = d.textOf(looks["CA"])
	case kind == "Btn":
		if state, err = buttonState(widget, stale); state != off {
			words.text, words.font, words.alignment = "✓", "", 1
		}
	case hasText:
		if words.text, err = d.valueOf(widget); kind == "Tx" && flags&password != 0 {
			words.text = strings.Repeat("*", utf8.RuneCountInString(words.text))
		}
		if words.multiline = flags&multiline != 0; flags&comb != 0 && !words.multiline {
			words.cells = int(as[float64](widget.inherited("MaxLen")))
		}
	}
	if err != nil {
		return nil, err
	}
	if stored := storedPicture(widget, state); stored != nil {
		// If the stored picture cannot be drawn, as for want of its font, the value still can.
		shown, err := d.useStored(stored)
		if !hasText || err == nil && (!stale || bytes.Equal(withoutSpaces([]byte(shown)), withoutSpaces([]byte(words.text)))) {
			return stored, err
		}
	}
	if rect.width() < 1 || rect.height() < 1 {
		return nil, nil // A reader shows nothing of it.
	}

	drawing := frame(rect, numbersOf(looks["BG"]), numbersOf(looks["BC"]), borderWidth(widget))
	if strings.TrimSpace(words.text) == "" {
		return newForm(drawing, rect, nil), nil
	}
	if hasText {
		if words.text, err = d.formatted(words.text, widget); err != nil {
			return nil, err
		}
	}
	if kind == "Tx" && flags&(rich|password) == rich {
		if words.text, err = d.withRichText(words.text, widget.inherited("RV")); err != nil {
			return nil, err
		}
	}
	drawing, err = d.set(drawing, words, rect)
	return newForm(drawing, rect, nil), err
}

// formatted returns what a value means after its field's script of formatting.
func (d *document) formatted(value string, widget dict) (string, error) {
	script, err := d.textOf(as[dict](as[dict](widget.inherited("AA"))["F"])["JS"])
	if err != nil || !plainFormat.MatchString(script) {
		return "", cmp.Or(err, errScripted)
	}
	if !strings.Contains(script, "AFPercent_Format") || strings.HasSuffix(value, "%") {
		return value, nil
	}
	number, err := strconv.ParseFloat(strings.TrimSpace(value), 64)
	if err != nil {
		return "", errScripted
	}
	return strconv.FormatFloat(100*number, 'g', 12, 64) + "%", nil
}

const off name = "Off"

// buttonState returns the state in which a box or radio button is shown. Its own state, AS, outranks its field's value.
// It fails where some readers would show a tick and others none.
func buttonState(widget dict, stale bool) (name, error) {
	state, value := as[name](widget["AS"]), widget.inherited("V")
	chosen := cmp.Or(as[name](value), name(as[string](value)), off)
	pictures, group := as[dict](as[dict](widget["AP"])["N"]), array{widget}
	if widget["T"] == nil && widget["Parent"] != nil {
		group = as[array](as[dict](widget["Parent"])["Kids"])
	}
	// Some programs fill a form by its values alone, and ask the reader to follow them.
	onlyValue := chosen != off && !slices.ContainsFunc(group, func(o object) bool { return cmp.Or(as[name](as[dict](o)["AS"]), off) != off })
	switch {
	case state == off && stale && onlyValue && (pictures[chosen] != nil || pictures == nil && chosen == "Yes"):
		return off, errButton
	case state == "" && pictures[chosen] != nil:
		return chosen, nil
	case state == "" && pictures == nil && onlyValue && storedPicture(widget, "") == nil:
		// Nothing says which value ticks it, or which box of a group.
		if len(group) > 1 || chosen != "Yes" && chosen != "On" {
			return off, errButton
		}
		return chosen, nil
	case state == "" || state == off:
		return off, nil
	case pictures == nil || pictures[state] != nil:
		return state, nil
	case stale && len(group) == 1:
		return off, errButton
	}
	return off, nil
}

// valueOf returns a field's text. A choice may store a code, for which its options give the words.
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
		line, err := d.textOf(value)
		if err != nil {
			return "", err
		}
		lines = append(lines, line)
	}
	return strings.TrimRight(strings.Join(lines, "\n"), "\n"), nil
}
