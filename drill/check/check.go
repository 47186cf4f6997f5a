// Package check judges a drill's history against the promises.
//
// It reads what phones sent and got back, what nodes could open, and the log's own bytes. It is
// written from docs/protocol and imports nothing of the product, so a bug there cannot hide itself
// here. docs/promises.md says what each finding means.
package check

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// The names of the findings. Every verdict has them all.
const (
	UnverifiedSeals   = "P1_unverified_seals"
	Fallbacks         = "P1_fallbacks"
	Inconsistent      = "P2_inconsistent_checkpoints"
	LostEntries       = "P2_lost_entries"
	AcceptedTwice     = "P3_tokens_accepted_twice"
	BadTokensAccepted = "P3_bad_tokens_accepted"
	UnfairDraws       = "P4_unfair_draws"
	Exposure          = "P4_exposure"
	WrongAnswers      = "P5_wrong_answers"
	RanTwice          = "P5_ran_twice"
	ResumesObeyed     = "P5_bad_resumes_obeyed"
	NoOutcome         = "P5_no_outcome"
	Plaintext         = "P5_plaintext_found"
	MarkedDevices     = "marked_devices"
	MissingEvidence   = "missing_evidence"
)

// Names lists the findings.
var Names = []string{
	UnverifiedSeals, Fallbacks, Inconsistent, LostEntries, AcceptedTwice, BadTokensAccepted,
	UnfairDraws, Exposure, WrongAnswers, RanTwice, ResumesObeyed, NoOutcome, Plaintext, MarkedDevices, MissingEvidence,
}

var breaches = map[record.Promise]string{
	record.Unverified: UnverifiedSeals, record.Unguarded: Fallbacks, record.Marked: MarkedDevices,
	record.Split: Inconsistent, record.Obeyed: ResumesObeyed, record.Written: Plaintext,
}

// A Verdict is what one share's history shows.
type Verdict struct {
	Findings record.Findings
	// Prefixes are all the checkpoints of the log that the history was held against. Two shares'
	// phones are consistent with one another if no size has two roots among them.
	Prefixes []record.Checkpoint
}

type checker struct {
	findings record.Findings
	kinds    map[string]int // counts violations by their words

	run          *record.Run
	log          merkleLog
	head         *record.LogHead
	releases     map[string]digest // by the workload's name
	acknowledged []*record.Acknowledged

	devices   map[uint64]*device
	senders   map[sender][]holding
	lot       lot
	questions map[record.ID]question
	attempts  []attempt
	notes     int
	noted     bool // nodes take notes
	// runs holds the latest inference of each question that was sent more than once, at each node.
	runs   map[runKey]run
	latest time.Duration // the last question's arrival
}

type digest = [32]byte

// Run judges the history of one share of the load. It reads the file twice, since the log comes last.
func Run(h record.History) (Verdict, error) { return judge(h, true) }

// RunWithoutNotes is Run for nodes that take none. It cannot see what a node opened and did not answer.
func RunWithoutNotes(h record.History) (Verdict, error) { return judge(h, false) }

func judge(h record.History, noted bool) (Verdict, error) {
	c := &checker{
		noted:    noted,
		findings: record.Findings{}, kinds: map[string]int{}, releases: map[string]digest{},
		devices: map[uint64]*device{}, senders: map[sender][]holding{}, questions: map[record.ID]question{}, runs: map[runKey]run{},
		log: merkleLog{sequels: map[record.Checkpoint]*manifest{}},
	}
	for _, name := range Names {
		c.findings[name] = record.Finding{}
	}
	if err := each(h, c.learn); err != nil {
		return Verdict{}, err
	}
	if !c.hasLog() {
		return Verdict{Findings: c.findings}, nil
	}
	if err := each(h, c.judge); err != nil {
		return Verdict{}, err
	}
	c.judgeAcknowledgements()
	c.judgeDevices()
	c.judgeSenders()
	c.judgeQuestions()
	if len(c.questions) == 0 || c.noted && c.notes == 0 {
		c.broke(MissingEvidence, "the history has %d questions and %d notes from nodes", len(c.questions), c.notes)
	}
	return Verdict{c.findings, c.log.prefixes}, nil
}

func each(h record.History, do func(record.Record)) error {
	for r, err := range h.Records() {
		if err != nil {
			return err
		}
		do(r)
	}
	return nil
}

func (c *checker) broke(name, format string, args ...any) {
	finding, example := record.Finding{Violations: 1}, fmt.Sprintf(format, args...)
	// Only a few examples are kept, so a common kind must not crowd out the others.
	kind := numbers.ReplaceAllString(example, "")
	c.kinds[kind]++
	if c.kinds[kind] <= examplesOfAKind {
		finding.Examples = []string{example}
	}
	c.findings.Add(name, finding)
}

const examplesOfAKind = 2

var numbers = regexp.MustCompile(`[0-9][0-9.]*`)

// learn takes what the rest is judged against, and what needs no judging.
func (c *checker) learn(r record.Record) {
	switch r := r.(type) {
	case *record.Run:
		c.run = r
	case *record.Release:
		c.releases[r.Name] = r.Measurement
	case *record.Acknowledged:
		c.acknowledged = append(c.acknowledged, r)
	case *record.Entry:
		c.log.append(r.Data)
	case *record.Sequel:
		c.log.sequels[r.Checkpoint] = readManifest(r.Manifest)
	case *record.LogHead:
		c.head = r
	case *record.Leak:
		c.broke(Plaintext, "a question is in the clear in %s", r.Where)
	case *record.Breach:
		if name, known := breaches[r.Promise]; known {
			c.broke(name, "%s", r.What)
		} else {
			c.broke(MissingEvidence, "a breach of the unknown promise %q: %s", r.Promise, r.What)
		}
	}
}

func (c *checker) hasLog() bool {
	switch {
	case c.run == nil || c.head == nil:
		c.broke(MissingEvidence, "the history lacks its start or the log, so its questions were not judged")
		return false
	case !c.log.has(c.head.Checkpoint) || c.head.Checkpoint.Size != c.log.size():
		c.broke(Inconsistent, "the log's %d entries do not hash to its checkpoint of size %d", c.log.size(), c.head.Checkpoint.Size)
	}
	return true
}

func (c *checker) judge(r record.Record) {
	switch r := r.(type) {
	case *record.Accepted:
		c.accepted(r)
	case *record.Question:
		c.draws(r)
		c.seals(r)
		c.asked(r)
	case *record.Opened:
		c.opened(r)
	case *record.Released:
		c.released(r)
	}
}

func (c *checker) judgeAcknowledgements() {
	for _, a := range c.acknowledged {
		if !slices.Contains(c.log.releases[a.Measurement], a.Index) {
			c.broke(LostEntries, "release %.6x was acknowledged as entry %d at %v, and the final log does not have it there", a.Measurement, a.Index, a.At)
		}
	}
}

// Agree judges several verdicts' Prefixes, which must be sorted and free of repeats.
func Agree(prefixes []record.Checkpoint) record.Finding {
	for i := 1; i < len(prefixes); i++ {
		if size := prefixes[i].Size; size == prefixes[i-1].Size {
			return record.Finding{Violations: 1, Examples: []string{fmt.Sprintf("shares of the load ended on logs that differ at entry %d", size-1)}}
		}
	}
	return record.Finding{}
}
