package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

// tolerance absorbs the rounding of decimal shares.
const tolerance = 1e-6

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload. It refuses unknown fields, and values that make no sense.
func Parse(data []byte) (*Workload, error) {
	var w Workload
	if err := decodeStrict(bytes.TrimPrefix(data, []byte("\uFEFF")), &w); err != nil {
		return nil, err
	}
	if w.Schema != Schema {
		return nil, fmt.Errorf("schema is %d, and this drill reads schema %d", w.Schema, Schema)
	}
	var c checker
	c.timeline(&w)
	c.devices(w.Devices)
	c.fleet(&w)
	c.engine(&w)
	c.pools(&w)
	c.tokens(w.Tokens)
	c.clients(w.Clients)
	c.events(&w)
	for i, row := range w.Pass {
		c.within(fmt.Sprintf("pass[%d] (%s)", i, row.Metric), row.validate(&w))
	}
	if err := errors.Join(c.errs...); err != nil {
		return nil, err
	}
	return &w, nil
}

func decodeStrict(data []byte, v any) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	if err := dec.Decode(v); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return err
	}
	if _, err := dec.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the closing brace")
	}
	return nil
}

// checkFields holds a JSON object to a list of field names, of which those ending in "?" are optional.
func checkFields(data []byte, names string) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	for name := range strings.FieldsSeq(names) {
		name, optional := strings.CutSuffix(name, "?")
		if _, ok := fields[name]; !ok && !optional {
			return fmt.Errorf("field %q is missing", name)
		}
		delete(fields, name)
	}
	if len(fields) > 0 {
		return fmt.Errorf("fields %q do not apply", slices.Sorted(maps.Keys(fields)))
	}
	return nil
}

// UnmarshalJSON reads [from, to], and no other length.
func (w *Window) UnmarshalJSON(data []byte) error {
	var ends []Seconds
	if err := json.Unmarshal(data, &ends); err != nil || len(ends) != len(w) {
		return fmt.Errorf("a window is [from, to], not %s", data)
	}
	*w = Window(ends)
	return nil
}

// checker gathers everything that is wrong with a file, so that one reading shows it all.
type checker struct{ errs []error }

func (c *checker) that(ok bool, format string, args ...any) {
	if !ok {
		c.errs = append(c.errs, fmt.Errorf(format, args...))
	}
}

func (c *checker) within(where string, err error) { c.that(err == nil, "%s: %w", where, err) }

func (c *checker) share(name string, v float64) {
	c.that(v >= 0 && v <= 1+tolerance, "%s must lie between 0 and 1, not %v", name, v)
}

func (c *checker) cold(name string, cold Cold) {
	c.share(name+".stale", cold.Stale)
	c.share(name+".first_contact", cold.FirstContact)
	c.share(name+": stale plus first_contact", cold.Stale+cold.FirstContact)
}

// amount checks a distribution of sizes or spans, which may be absent if nothing draws from it.
func (c *checker) amount(name string, d Dist, needed bool) {
	err := d.validate()
	c.within(name, err)
	c.that(!needed || d.forms() > 0, "%s is missing", name)
	c.that(err != nil || d.Quantile(0) >= 0, "%s can be negative", name)
}

func checkWhole[T any](c *checker, name string, items []T, share func(T) float64) {
	sum := 0.0
	for _, item := range items {
		c.share(name, share(item))
		sum += share(item)
	}
	c.that(math.Abs(sum-1) < 1000*tolerance, "%s must add up to 1, not %.6g", name, sum)
}

func checkNames[T any](c *checker, where string, items []T, name func(T) string) {
	seen := map[string]bool{"": true}
	for _, item := range items {
		c.that(!seen[name(item)], "%s: the name %q is empty or repeated", where, name(item))
		seen[name(item)] = true
	}
}

func (c *checker) timeline(w *Workload) {
	c.that(w.WarmupS >= 0 && w.DurationS > 0, "duration_s must be positive, and warmup_s not negative")
	c.that(len(w.Scales) > 0, "scales is empty")
	for _, name := range slices.Sorted(maps.Keys(w.Scales)) {
		s := w.Scales[name]
		c.that(s.Devices > 0 && s.Nodes > 0 && s.BaseRateRPS > 0, "scales.%s: devices, nodes and base_rate_rps must be positive", name)
		c.that(s.InferenceCPUMs >= 0 && s.MostTokens >= 0 && s.FabricCores >= 0 && s.RefetchDevices >= 0 && s.TargetedDevices >= 0 && s.TargetedRateRPSEach >= 0, "scales.%s: a value is negative", name)
		c.that(s.TargetedDevices == 0 || w.Adversary != nil, "scales.%s: targeted_devices needs an adversary", name)
		c.that(w.Adversary == nil || w.Adversary.Nodes <= s.Nodes, "scales.%s: the adversary holds more nodes than there are", name)
	}
	profile := w.Arrivals.Profile
	c.that(profile.wellFormed() && !slices.ContainsFunc(profile, func(p []float64) bool { return p[1] < 0 }),
		"arrivals.profile must be [second, multiplier] pairs in time order, with no negative multiplier")
	burst := w.Arrivals.Burst
	c.that(burst.CV == 0 || burst.CV > 0 && burst.PeriodS > 0, "arrivals.burst needs a positive cv and period_s")
}

func (c *checker) devices(d Devices) {
	checkWhole(c, "devices.skew: device_share", d.Skew, func(g Group) float64 { return g.DeviceShare })
	checkWhole(c, "devices.skew: question_share", d.Skew, func(g Group) float64 { return g.QuestionShare })
	c.cold("devices.cold", d.Cold)
	c.amount("devices.stale_age_hours", d.StaleAgeHours, d.Cold.Stale > 0)
	c.share("devices.new_connection_share", d.NewConnectionShare)
	c.within("devices.clock_offset_s", d.ClockOffsetS.validate())
	c.share("devices.prepared_share", d.PreparedShare)
	c.amount("devices.prepare_lead_s", d.PrepareLeadS, d.PreparedShare > 0)
}

func (c *checker) fleet(w *Workload) {
	c.that(w.Network.Zones > 0 && w.Network.ZoneRTTMs >= 0, "network.zones must be positive, and zone_rtt_ms not negative")
	checkWhole(c, "kinds: share", w.Kinds, func(k Kind) float64 { return k.Share })
	checkNames(c, "kinds", w.Kinds, func(k Kind) string { return k.Name })
	for _, k := range w.Kinds {
		where := "kinds." + k.Name
		c.amount(where+".request_bytes", k.RequestBytes, true)
		c.amount(where+".first_output_ms", k.FirstOutputMs, true)
		c.amount(where+".output_tokens", k.OutputTokens, true)
		c.that(k.MsPerToken >= 0 && k.BytesPerToken >= 0 && k.FlushEveryMs >= 0 && k.PrefillMsPerKiB >= 0, "%s: a value is negative", where)
		c.that(k.FlushEveryMs <= 0 || k.FlushEveryMs.Duration() == w.Pace(),
			"%s.flush_every_ms differs from another kind's, and a node has one pace", where)
	}
	c.that(w.Nodes.Slots > 0, "nodes.slots must be positive")
	c.that(w.Nodes.CacheMiB >= 0 && w.Nodes.CacheMiB <= 1<<30, "nodes.cache_mib must lie between 0 and 2^30")
	checkWhole(c, "nodes.classes: share", w.Nodes.Classes, func(k Class) float64 { return k.Share })
	for _, class := range w.Nodes.Classes {
		c.that(class.TimeFactor > 0, "nodes.classes: time_factor must be positive")
	}
	if a := w.Adversary; a != nil {
		c.that(a.Nodes >= 0, "adversary.nodes is negative")
		c.that(w.kindIndex(a.TargetedKind) >= 0, "adversary.targeted_kind names no kind %q", a.TargetedKind)
		c.cold("adversary.targeted_cold", a.TargetedCold)
	}
}

func (c *checker) tokens(t Tokens) {
	c.that(t.IssuePerSpend >= 0, "tokens.issue_per_spend is negative")
	c.that(0 <= t.EmptyShare && t.EmptyShare <= 1, "tokens.empty_share must be from 0 to 1")
	c.share("tokens.replayed", t.Replayed)
	c.share("tokens.raced", t.Raced)
	c.share("tokens.invalid", t.Invalid)
	c.share("tokens.expired", t.Expired)
	c.amount("tokens.replay_delay_s", t.ReplayDelayS, t.Replayed > 0)
	c.that(t.Raced == 0 || t.RaceCopies >= 2, "tokens.race_copies must be 2 or more")
}

func (c *checker) clients(cl Clients) {
	checkWhole(c, "clients.links: share", cl.Links, func(l Link) float64 { return l.Share })
	checkNames(c, "clients.links", cl.Links, func(l Link) string { return l.Name })
	for _, l := range cl.Links {
		c.that(l.RTTMs >= 0 && (l.UpKbitS == nil || *l.UpKbitS > 0) && (l.DownKbitS == nil || *l.DownKbitS > 0),
			"clients.links.%s: rtt_ms must not be negative, and a rate must be positive or null", l.Name)
		c.that(l.Loss >= 0 && l.Loss <= 0.5, "clients.links.%s: loss must lie between 0 and 0.5", l.Name)
	}
	c.share("clients.vanish_during_upload", cl.VanishDuringUpload)
	c.share("clients.vanish_before_answer_ends", cl.VanishBeforeAnswerEnds)
	c.share("clients.stall_reading", cl.StallReading)
	c.share("clients.pause_link", cl.PauseLink)
	c.share("clients.change_network", cl.ChangeNetwork)
	c.share("clients: the shares that vanish, stall, pause or change network, together,",
		cl.VanishDuringUpload+cl.VanishBeforeAnswerEnds+cl.StallReading+cl.PauseLink+cl.ChangeNetwork)
	c.amount("clients.pause_s", cl.PauseS, cl.PauseLink > 0)
	c.that(cl.NextTurnShare >= 0 && cl.NextTurnShare < 1, "clients.next_turn_share must be at least 0 and under 1, or no chat would end")
	c.that(cl.UnnamedChatShare >= 0 && cl.UnnamedChatShare <= 1, "clients.unnamed_chat_share must be from 0 to 1")
	c.that(cl.UnnamedChatShare == 0 || cl.NextTurnShare > 0, "clients.unnamed_chat_share needs chats, and so a clients.next_turn_share")
	c.amount("clients.next_turn_after_s", cl.NextTurnAfterS, cl.NextTurnShare > 0)
	c.amount("clients.stall_s", cl.StallS, cl.StallReading > 0)
	c.that(cl.MaxAttempts > 0 && cl.DeadlineSlackS > 0, "clients.max_attempts and deadline_slack_s must be positive")
	c.share("clients.ask_again_share", cl.AskAgainShare)
	c.amount("clients.ask_again_after_s", cl.AskAgainAfterS, cl.AskAgainShare > 0)
}

func (c *checker) events(w *Workload) {
	published := map[string]bool{}
	for _, first := range w.FirstReleases() {
		published[first] = true
	}
	order := make([]int, len(w.Events))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return int(w.Events[a].AtS.Duration() - w.Events[b].AtS.Duration()) })
	for _, i := range order {
		e, where := w.Events[i], fmt.Sprintf("events[%d] (%s)", i, w.Events[i].Do)
		c.within(where, e.validate())
		c.that(e.AtS <= w.DurationS, "%s: at_s is after the run's end", where)
		c.that(i > 0 || !e.AfterPreviousAck, "%s: no event precedes it", where)
		c.that(e.Do != Misbehave || w.Adversary != nil, "%s: the workload has no adversary", where)
		c.that(!slices.Contains(hardwareModes, e.Mode) || w.Nodes.Hardware != 0, "%s: this mode needs nodes.hardware", where)
		published[e.Release] = published[e.Release] || e.Do == Publish
		c.that(e.Release == "" || published[e.Release], "%s: release %q has not been published", where, e.Release)
	}
}

func (w *Workload) kindIndex(name string) int {
	return slices.IndexFunc(w.Kinds, func(k Kind) bool { return k.Name == name })
}
