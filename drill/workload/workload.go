package workload

import (
	"encoding/json"
	"math"
	"time"

	"larchmere.example/blindlot/internal/verify/evidence"
)

// Schema is the version of the format that this package reads.
const Schema = 1

// Seconds is a span, or an instant counted from the end of warm-up.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s) * float64(time.Second)))
}

// Millis is a span in milliseconds.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Window is the half-open interval [from, to).
type Window [2]Seconds

// Contains reports whether t, counted from the end of warm-up, lies in w.
func (w Window) Contains(t time.Duration) bool { return t >= w[0].Duration() && t < w[1].Duration() }

// Length is the window's span.
func (w Window) Length() Seconds { return w[1] - w[0] }

// Workload is one workload file.
type Workload struct {
	Schema    int              `json:"schema"`
	Name      string           `json:"name"`
	Purpose   string           `json:"purpose,omitempty"`
	Seed      int64            `json:"seed"`
	WarmupS   Seconds          `json:"warmup_s"`
	DurationS Seconds          `json:"duration_s"`
	Scales    map[string]Scale `json:"scales"`
	Network   Network          `json:"network"`
	Arrivals  Arrivals         `json:"arrivals"`
	Devices   Devices          `json:"devices"`
	Kinds     []Kind           `json:"kinds"`
	Nodes     Nodes            `json:"nodes"`
	Pools     []Pool           `json:"pools,omitempty"`
	Tokens    Tokens           `json:"tokens"`
	Clients   Clients          `json:"clients"`
	Adversary *Adversary       `json:"adversary,omitempty"`
	Events    []Event          `json:"events,omitempty"`
	Pass      []Row            `json:"pass,omitempty"`
}

// Scale is one size at which the timeline can be played.
type Scale struct {
	Devices             int             `json:"devices"`
	Nodes               int             `json:"nodes"`
	BaseRateRPS         float64         `json:"base_rate_rps"`
	InferenceCPUMs      Millis          `json:"inference_cpu_ms"`
	MostTokens          int             `json:"most_tokens,omitempty"`
	FabricCores         int             `json:"fabric_cores,omitempty"`
	RefetchDevices      int             `json:"refetch_devices,omitempty"`
	TargetedDevices     int             `json:"targeted_devices,omitempty"`
	TargetedRateRPSEach float64         `json:"targeted_rate_rps_each,omitempty"`
	Derived             json.RawMessage `json:"derived,omitempty"` // for the reader's information only
}

// Network places the machines.
type Network struct {
	Zones     int    `json:"zones"`
	ZoneRTTMs Millis `json:"zone_rtt_ms"`
}

// Arrivals shapes the rate of questions over time.
type Arrivals struct {
	Profile Curve `json:"profile"` // second, multiplier
	Burst   Burst `json:"burst"`
}

// Burst is a fleet-wide gamma factor on the rate, with mean 1.
type Burst struct {
	CV      float64 `json:"cv"`
	PeriodS Seconds `json:"period_s"`
}

// Devices says who asks, and in what state.
type Devices struct {
	Skew               []Group `json:"skew"`
	Cold               Cold    `json:"cold"`
	StaleAgeHours      Dist    `json:"stale_age_hours"`
	NewConnectionShare float64 `json:"new_connection_share"`
	ClockOffsetS       Dist    `json:"clock_offset_s"`
	PreparedShare      float64 `json:"prepared_share,omitempty"`
	PrepareLeadS       Dist    `json:"prepare_lead_s"`
}

// Group is a share of devices that asks a share of questions.
type Group struct {
	DeviceShare   float64 `json:"device_share"`
	QuestionShare float64 `json:"question_share"`
}

// Cold gives the shares of questions asked by devices that are not warm.
type Cold struct {
	Stale        float64 `json:"stale"`
	FirstContact float64 `json:"first_contact"`
}

// Kind is one sort of question.
type Kind struct {
	Name          string  `json:"name"`
	Share         float64 `json:"share"`
	RequestBytes  Dist    `json:"request_bytes"`
	FirstOutputMs Dist    `json:"first_output_ms"`
	OutputTokens  Dist    `json:"output_tokens"`
	MsPerToken    Millis  `json:"ms_per_token"`
	BytesPerToken float64 `json:"bytes_per_token"`
	FlushEveryMs  Millis  `json:"flush_every_ms,omitempty"` // null: once, at the end
	// PrefillMsPerKiB adds to the time to first output, for what an engine must read of this kind's messages and their answers.
	PrefillMsPerKiB Millis `json:"prefill_ms_per_kib,omitempty"`
}

// Nodes describes the inference fleet.
type Nodes struct {
	Engine Engine `json:"engine,omitempty"`
	// Hardware, unless it is zero, gives each seat a simulated chip, whose report phones demand.
	Hardware evidence.Kind `json:"hardware,omitzero"`

	Slots   int     `json:"slots"`
	Classes []Class `json:"classes"`
	// CacheMiB is how much of prompts an engine can cache.
	CacheMiB float64 `json:"cache_mib,omitempty"`
}

// Class is a share of nodes whose service times are multiplied by a factor.
type Class struct {
	Share      float64 `json:"share"`
	TimeFactor float64 `json:"time_factor"`
}

// Tokens sets the rate of issuance, and of requests that misuse a token.
type Tokens struct {
	IssuePerSpend float64 `json:"issue_per_spend"`
	// EmptyShare is the share of warm phones that have no token, as after a break of the ledger.
	EmptyShare   float64 `json:"empty_share,omitempty"`
	Replayed     float64 `json:"replayed"`
	ReplayDelayS Dist    `json:"replay_delay_s"`
	Raced        float64 `json:"raced"`
	RaceCopies   int     `json:"race_copies"`
	Invalid      float64 `json:"invalid"`
	Expired      float64 `json:"expired"`
}

// Clients describes phones' links and bad habits.
type Clients struct {
	Links                  []Link  `json:"links"`
	VanishDuringUpload     float64 `json:"vanish_during_upload"`
	VanishBeforeAnswerEnds float64 `json:"vanish_before_answer_ends"`
	StallReading           float64 `json:"stall_reading"`
	StallS                 Dist    `json:"stall_s"`
	MaxAttempts            int     `json:"max_attempts"`
	DeadlineSlackS         Seconds `json:"deadline_slack_s"`
	AskAgainShare          float64 `json:"ask_again_share"`
	AskAgainAfterS         Dist    `json:"ask_again_after_s"`
	PauseLink              float64 `json:"pause_link,omitempty"`
	PauseS                 Dist    `json:"pause_s"`
	ChangeNetwork          float64 `json:"change_network,omitempty"`
	NextTurnShare          float64 `json:"next_turn_share,omitempty"`
	NextTurnAfterS         Dist    `json:"next_turn_after_s"`
	UnnamedChatShare       float64 `json:"unnamed_chat_share,omitempty"`
}

// Link is a phone's path to the relays and issuers. A rate of null is unlimited.
type Link struct {
	Name      string   `json:"name"`
	Share     float64  `json:"share"`
	RTTMs     Millis   `json:"rtt_ms"`
	UpKbitS   *float64 `json:"up_kbit_s"`
	DownKbitS *float64 `json:"down_kbit_s"`
	Loss      float64  `json:"loss,omitempty"` // the share of packets that are lost, each way
}

// Up is the time that n bytes take to leave the phone, latency aside.
func (l Link) Up(n int) time.Duration { return transferTime(n, l.UpKbitS) }

// Down is the time that n bytes take to reach the phone, latency aside.
func (l Link) Down(n int) time.Duration { return transferTime(n, l.DownKbitS) }

// Time is one round trip plus the given payloads at the link's rates.
func (l Link) Time(up, down int) time.Duration { return l.RTTMs.Duration() + l.Up(up) + l.Down(down) }

// Ideal reports whether the link costs no time.
func (l Link) Ideal() bool {
	return l.RTTMs == 0 && l.UpKbitS == nil && l.DownKbitS == nil && l.Loss == 0
}

func transferTime(n int, kbitS *float64) time.Duration {
	if kbitS == nil {
		return 0
	}
	return Millis(float64(n) * 8 / *kbitS).Duration()
}

// Adversary describes the compromised nodes and their targets.
type Adversary struct {
	Nodes        int    `json:"nodes"`
	TargetedKind string `json:"targeted_kind"`
	TargetedCold Cold   `json:"targeted_cold"`
}

// ShareOf is a share of n nodes, rounded up.
func ShareOf(share float64, n int) int {
	return int(math.Ceil(share*float64(n) - tolerance))
}

// TimeFactor is the factor of the given seat in a fleet of n. Every class but the first takes its
// share rounded up, from the highest seats down, and the first class has the rest.
func (ns Nodes) TimeFactor(seat, n int) float64 {
	below := n
	for _, c := range ns.Classes[1:] {
		if below -= ShareOf(c.Share, n); seat >= below {
			return c.TimeFactor
		}
	}
	return ns.Classes[0].TimeFactor
}

// Pace is the interval at which nodes flush streamed answers, or zero if no kind streams.
func (w *Workload) Pace() time.Duration {
	for _, k := range w.Kinds {
		if k.FlushEveryMs > 0 {
			return k.FlushEveryMs.Duration()
		}
	}
	return 0
}

// Slowest is the greatest time factor of any node.
func (ns Nodes) Slowest() (factor float64) {
	for _, c := range ns.Classes {
		factor = max(factor, c.TimeFactor)
	}
	return factor
}
