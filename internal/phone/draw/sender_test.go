package draw

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var ann, bob = hash{1}, hash{2}

// Bob's requests come by their seats in the same ways whether Ann's words are those that he guesses or others.
func TestNoSendersSeatsDependOnAnothersWords(t *testing.T) {
	type request struct {
		anns          bool
		name, system  string
		words         []string
		answer, stops bool
	}
	rapid.Check(t, func(t *rapid.T) {
		requests := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) request {
			return request{
				rapid.Bool().Draw(t, "Ann's"), rapid.SampledFrom([]string{"", "", "1", "2"}).Draw(t, "name"), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "system"),
				rapid.SliceOfN(rapid.SampledFrom([]string{"I have measles", "and?"}), 1, 3).Draw(t, "words"), rapid.Bool().Draw(t, "answer"), rapid.Bool().Draw(t, "stops"),
			}
		}), 2, 12).Draw(t, "requests")
		play := func(annsAccent string) (bobs []string) {
			p := newPhone()
			for _, r := range requests {
				c, from, accent := &chat{others: r.system}, bob, ""
				if r.anns {
					from, accent = ann, annsAccent
				}
				for i, words := range r.words {
					if c.say(accent + words); i < len(r.words)-1 {
						c.hear("Hello!")
					}
				}
				if r.name != "" {
					r.name += fmt.Sprint(r.anns)
				}
				p.pass(maxSpacing)
				q, wait := p.ask(c.under(r.name).From(from))
				if !r.anns {
					bobs = append(bobs, fmt.Sprint(q.Seat, q.Kind, q.Continues, wait, p.Budget))
				}
				switch {
				case q.Kind == None:
				case r.answer:
					p.end(q, Answered)
				case r.stops:
					p.breakOff(q)
				}
			}
			return bobs
		}
		if right, wrong := play(""), play("Well "); !slices.Equal(right, wrong) {
			t.Fatalf("right guesses got %q, and wrong ones %q", right, wrong)
		}
	})
}

func TestANameKeepsItsSeatThoughItsSenderChanges(t *testing.T) {
	p := newPhone()
	p.breakOff(p.wantOf(t, newChat("Hi").under("a").From(ann), 0, Free))
	p.wantOf(t, newChat("Hi").under("a").From(bob), 0, Later)
}

func TestGivingAnothersNameDoesNotOpenItsRequestToGuesses(t *testing.T) {
	p := newPhone()
	anns := p.wantOf(t, newChat("I have measles").under("1").From(ann), 0, Free)
	bobs := p.wantOf(t, newChat("Hi").under("1").From(bob), 0, Later)
	p.breakOff(anns)
	p.breakOff(bobs)
	p.wantOf(t, newChat("I have measles").under("2").From(bob), 1, Free)
	p.wantOf(t, newChat("I have measles").under("3").From(ann), 0, Retry)
}

func TestARequestOfAnOlderStateBecomesItsNextSenders(t *testing.T) {
	p := newPhone()
	p.breakOff(p.want(t, 0, 0, Free))
	p.breakOff(p.wantOf(t, single(0).From(ann), 0, Retry))
	p.wantOf(t, single(0).From(bob), 1, Free)
}
