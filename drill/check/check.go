// Package check judges a drill's history against the promises.
//
// It reads what phones sent and got back, what nodes could open, and the log's own bytes. It is
// written from docs/protocol and imports nothing of the product, so a bug there cannot hide itself
// here. docs/promises.md says what a history cannot show.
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
	// UnverifiedSeals counts seals under a checkpoint that the phone had not accepted, to a seat that is out, or to anything but that seat's
	// logged release. A seal to a seat or release that the approval lacks. A node that runs other software than was sealed to. A seal to a
	// key that the adversary forged.
	UnverifiedSeals = "P1_unverified_seals"
	// Fallbacks counts a node opening what was not sealed to it. An answer without a seal. A seal under an older manifest than the phone had
	// when it was asked. An envelope that leaves with no guard under a view over 30 s old. A relay that vouches for a view from before a
	// revocation.
	Fallbacks = "P1_fallbacks"
	// Inconsistent counts accepted checkpoints that are no prefix of the final log, or that go back. Final logs that differ. An honest
	// witness cosigning a fork.
	Inconsistent = "P2_inconsistent_checkpoints"
	// LostEntries counts acknowledged releases that the final log lacks at their index.
	LostEntries = "P2_lost_entries"
	// AcceptedTwice counts second acceptances. A token was accepted if a node opened a question with it, or the phone heard from a node.
	AcceptedTwice = "P3_tokens_accepted_twice"
	// BadTokensAccepted counts invalid or expired tokens that reached a node.
	BadTokensAccepted = "P3_bad_tokens_accepted"
	// UnfairDraws counts a second free draw, or redraws beyond 4 + n/32 for n chats, and 4 more in a run that is long enough for an
	// overdraft. A later turn that draws, or starts anywhere but at its chat's seat. A sender with a second free draw in a day and a shift,
	// with over two moves a day, or with an unnamed request at a seat that it did not then hold. An unnamed chat that draws while its sender
	// has a seat, except once at a change of shift. A draw that fits no manifest as new as the phone's, one below the app's or the roster's
	// floor, or one made ahead with under 97% live. A seal to a seat that the question did not hold.
	UnfairDraws = "P4_unfair_draws"
	// Exposure counts a seat drawn too often, or compromised seats drawn too often by one phone or by all targets. Fair draws fail this less
	// than once in 10^8 histories. It catches gross bias in every run, and a workload's exposure rows set exact bounds for each attack.
	Exposure = "P4_exposure"
	// WrongAnswers counts answers that are altered, another's, repeated, or cut short without an error.
	WrongAnswers = "P5_wrong_answers"
	// RanTwice counts a node starting a question that it is still answering.
	RanTwice = "P5_ran_twice"
	// ResumesObeyed counts a node answering a resume that the adversary forged or replayed.
	ResumesObeyed = "P5_bad_resumes_obeyed"
	// NoOutcome counts questions or attempts with neither an answer nor an error.
	NoOutcome = "P5_no_outcome"
	// Plaintext counts questions in the clear in what a relay is sent, or in any server's data folder, temporary folder or log, or a file
	// that a node has open, there also as hex or base64. A node that opens any file for writing.
	Plaintext = "P5_plaintext_found"
	// MarkedDevices counts a header that reaches a node. One token on two questions. The use of a key that is not in the log. A relay
	// forwarding a copy of a first flight.
	MarkedDevices = "marked_devices"
	// MissingEvidence counts a history without the log, questions or nodes' notes. An answer that no node noted.
	MissingEvidence = "missing_evidence"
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
