package report

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

// summaryVersion is the version of the stored form of a Summary.
const summaryVersion = 3

// A Summary is what one or more histories of a run add up to. Its counts leave out warm-up.
type Summary struct {
	Version  int
	Workload *workload.Workload
	Scale    string
	Start    time.Time
	// Parts names the histories that are in the summary, and Expected all those of the run.
	Parts, Expected []string

	// Promises is nil unless a checker has judged every history.
	Promises record.Findings
	Troubles []string
	Events   []record.Event
	Prefixes []record.Checkpoint // of the log as any part last saw it, in order of size

	Counts        counts[string]
	Results       counts[string] // of ordinary questions
	Errors        counts[string] // why questions failed
	Retries       counts[string] // why attempts failed
	Bad           counts[string] // "purpose/fate"
	RefetchErrors counts[string] // why refetches failed

	Slowest, Failures examples // of questions that are not targets'

	Waits  map[string]*histogram // by class of question
	Chunks histogram
	Late   histogram
	// LightLate is Late for light phones, whose lateness is no part of any wait.
	LightLate histogram
	Control   controls
	Stages    stageTally
	Hosts     []record.Host
	Cells     [][]cell // by pass row and slice
	Seconds   []second
	Usage     map[string][]usage // by role and second
}

// The keys of Summary.Counts.
const (
	completed             = "completed" // answers that ended between the first and the last sample of CPU time
	firstFailed           = "first_failed"
	restarted             = "restarted"
	interrupted           = "interrupted"
	warmDialled           = "warm_dialled"
	warmDialledWithTicket = "warm_dialled_with_ticket"
	resumes               = "resumes"
	redraws               = "redraws"
	laterRedraws          = "later_turns_redraws"
	askedLightly          = "asked_by_light_phones"
	completedLightly      = "completed_by_light_phones"
	lightCPU              = "cpu_of_light_phones"
	tokensBurnt           = "tokens_burnt"
	tokensIssued          = "tokens_issued"
	refetches             = "refetches"
	refetchBytes          = "refetch_bytes"
	inferenceCPU          = "inference_cpu_ns"
	notesCPU              = "notes_cpu_ns"
)

type counts[K comparable] map[K]int64

func (c *counts[K]) merge(o map[K]int64) {
	if *c == nil {
		*c = counts[K]{}
	}
	for k, n := range o {
		(*c)[k] += n
	}
}

// A cell gathers one slice of one pass row. What it counts depends on the metric.
type cell struct {
	N, Hits     int64   `json:",omitempty"`
	Fair        float64 `json:",omitempty"` // the sum of k/N over the N draws or questions
	Targets     int64   `json:",omitempty"`
	FirstFailed int64   `json:",omitempty"`
	Restarted   int64   `json:",omitempty"`
	Waits       histogram
	Control     controls
	Slowest     examples `json:",omitempty"`
}

// controls holds the control's waits with one trip to a relay, and with two.
type controls [2]histogram

func (c *controls) merge(o *controls) {
	for i := range c {
		c[i].merge(&o[i])
	}
}

type second struct {
	Asked, Failed, Retried int64
	Ended                  int64 // answers, whenever they were asked for
	Waits, Chunks          sketch
}

type usage struct {
	CPU    time.Duration
	Memory int64
}

// Merge adds o, which must not be used afterwards, to s.
func (s *Summary) Merge(o *Summary) error {
	ours, _ := json.Marshal(s.Workload)
	theirs, _ := json.Marshal(o.Workload)
	switch {
	case !s.Start.Equal(o.Start) || s.Scale != o.Scale || string(ours) != string(theirs):
		return fmt.Errorf("%q and %q are parts of different runs", s.Parts[0], o.Parts[0])
	case slices.ContainsFunc(o.Parts, func(p string) bool { return slices.Contains(s.Parts, p) }):
		return fmt.Errorf("%q would be counted twice", o.Parts)
	}
	s.Parts, s.Hosts = append(s.Parts, o.Parts...), append(s.Hosts, o.Hosts...)
	if s.Promises == nil || o.Promises == nil {
		s.Promises = nil
	} else {
		for promise, finding := range o.Promises {
			s.Promises.Add(promise, finding)
		}
	}
	s.Troubles, s.Events = append(s.Troubles, o.Troubles...), append(s.Events, o.Events...)
	s.Prefixes = slices.Compact(slices.SortedFunc(slices.Values(append(s.Prefixes, o.Prefixes...)), func(a, b record.Checkpoint) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), bytes.Compare(a.Root[:], b.Root[:]))
	}))
	s.Counts.merge(o.Counts)
	s.Results.merge(o.Results)
	s.Errors.merge(o.Errors)
	s.Retries.merge(o.Retries)
	s.Bad.merge(o.Bad)
	s.RefetchErrors.merge(o.RefetchErrors)
	for class, h := range o.Waits {
		s.class(class).merge(h)
	}
	s.Slowest.add(o.Slowest...)
	s.Failures.add(o.Failures...)
	s.Chunks.merge(&o.Chunks)
	s.Late.merge(&o.Late)
	s.LightLate.merge(&o.LightLate)
	s.Control.merge(&o.Control)
	s.Stages.merge(&o.Stages)
	for i, row := range o.Cells {
		for j := range row {
			s.Cells[i][j].merge(&row[j])
		}
	}
	for i, theirs := range o.Seconds {
		ours := &s.Seconds[i]
		ours.Asked, ours.Failed, ours.Retried = ours.Asked+theirs.Asked, ours.Failed+theirs.Failed, ours.Retried+theirs.Retried
		ours.Ended += theirs.Ended
		(*counts[int])(&ours.Waits).merge(theirs.Waits)
		(*counts[int])(&ours.Chunks).merge(theirs.Chunks)
	}
	for role, samples := range o.Usage {
		ours := s.role(role)
		for i, u := range samples {
			ours[i] = usage{ours[i].CPU + u.CPU, ours[i].Memory + u.Memory}
		}
	}
	return nil
}

func (c *cell) merge(o *cell) {
	c.N, c.Hits, c.Fair, c.Targets = c.N+o.N, c.Hits+o.Hits, c.Fair+o.Fair, c.Targets+o.Targets
	c.FirstFailed, c.Restarted = c.FirstFailed+o.FirstFailed, c.Restarted+o.Restarted
	c.Waits.merge(&o.Waits)
	c.Control.merge(&o.Control)
	c.Slowest.add(o.Slowest...)
}

func (s *Summary) class(name string) *histogram {
	if s.Waits[name] == nil {
		s.Waits[name] = new(histogram)
	}
	return s.Waits[name]
}

// role returns a role's samples, from the start of the first second to the end of the last.
func (s *Summary) role(name string) []usage {
	if s.Usage[name] == nil {
		s.Usage[name] = make([]usage, len(s.Seconds)+1)
	}
	return s.Usage[name]
}

// Save writes the summary to a file.
func (s *Summary) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z := gzip.NewWriter(f)
	return errors.Join(json.NewEncoder(z).Encode(s), z.Close(), f.Close())
}

// Load reads saved summaries, and returns their sum.
func Load(paths ...string) (*Summary, error) {
	var sum *Summary
	for _, path := range paths {
		s, err := load(path)
		if err == nil && sum == nil {
			sum = s
		} else if err == nil {
			err = sum.Merge(s)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if sum == nil {
		return nil, errors.New("there is no summary to read")
	}
	return sum, nil
}

func load(path string) (*Summary, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	s := new(Summary)
	if err := json.NewDecoder(z).Decode(s); err != nil {
		return nil, err
	}
	if s.Version != summaryVersion {
		return nil, fmt.Errorf("the summary has version %d, and this drill reads version %d", s.Version, summaryVersion)
	}
	return s, nil
}
