package model

import (
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// areSimple reports whether nothing but one mark and white space stands between reasoning and answer.
// Other models put marks around an answer too, which only the server knows.
func (m *thoughtMarks) areSimple() bool {
	return leadingMark(m.after) == strings.TrimRight(m.after, " \n")
}

// A thoughtReader parts the text of one answer into its reasoning and the rest, as it comes.
type thoughtReader struct {
	marks   *thoughtMarks
	opening string
	stage   thoughtStage
	unread  string
	// padding is the white space that the template writes after the latest mark. As far as the model writes it too, it belongs to the mark.
	padding string
	// gap is the padding after reasoning that the server has parted itself.
	gap string
}

type thoughtStage int

const (
	beforeThought thoughtStage = iota
	inThought
	afterThought
)

// reader returns the reader of what follows a prompt.
func (m *thoughtMarks) reader(prompt string) *thoughtReader {
	switch opening, may := m.opening(prompt); {
	case !may:
		return &thoughtReader{marks: m, stage: afterThought}
	case opening == "":
		return &thoughtReader{marks: m, stage: inThought}
	default:
		return &thoughtReader{marks: m, opening: strings.TrimSpace(opening)}
	}
}

// afterServersThought returns a reader that leaves out the gap between the server's reasoning and its answer.
func afterServersThought(gap string) *thoughtReader {
	return &thoughtReader{stage: afterThought, gap: gap}
}

// rewrite moves the reasoning out of an event's text. A nil reader leaves the event as it is.
func (t *thoughtReader) rewrite(event *chat.Completion) {
	if t == nil || len(event.Choices) == 0 {
		return
	}
	said, last := output(event), finishReason(event) != ""
	t.unread, said.Content = t.unread+said.Text(), nil
	if t.gap != "" && said.Thought() != "" {
		t.padding = t.gap
	}
	if t.stage == beforeThought {
		t.readOpening(last)
	}
	if t.skipPadding(); t.stage == inThought {
		said.ReasoningContent = t.readThought(last)
	}
	if t.skipPadding(); t.stage == afterThought && t.unread != "" {
		said.Content, t.unread = new(t.unread), ""
	}
	event.Choices[0].Delta, event.Choices[0].Message = &said, nil
}

func (t *thoughtReader) readOpening(last bool) {
	start := strings.TrimLeft(t.unread, " \t\r\n")
	if rest, opens := strings.CutPrefix(start, t.opening); opens {
		t.stage, t.unread, t.padding = inThought, rest, trailingSpace(t.marks.before)
	} else if last || !strings.HasPrefix(t.opening, start) {
		t.stage = afterThought
	}
}

func (t *thoughtReader) readThought(last bool) string {
	closing := leadingMark(t.marks.after)
	closer := strings.TrimSpace(closing)
	thought, rest, closes := strings.Cut(t.unread, closer)
	if closes {
		t.stage, t.unread, t.padding = afterThought, rest, trailingSpace(t.marks.after)
		return strings.TrimSuffix(thought, strings.TrimSuffix(closing, closer))
	}
	if !last {
		thought = thought[:len(thought)-max(overlap(thought, closing), overlap(thought, closer))]
	}
	t.unread = t.unread[len(thought):]
	return thought
}

func (t *thoughtReader) skipPadding() {
	for ; t.padding != "" && t.unread != ""; t.padding = t.padding[1:] {
		t.unread = strings.TrimPrefix(t.unread, t.padding[:1])
	}
}

func trailingSpace(text string) string { return text[len(strings.TrimRight(text, " \n")):] }
