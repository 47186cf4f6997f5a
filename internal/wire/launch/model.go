package launch

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
)

// Model is the "model" section of a node's configuration: a local server that
// speaks the OpenAI API. The configuration is measured, so its digests put the
// server and the model files under the measurement.
type Model struct {
	// Server is the program that the platform runs.
	Server File `json:"server"`
	// Args are its arguments. {socket} stands for the Unix socket to listen on.
	Args []string `json:"args"`
	// Env is its environment, as NAME=value. The platform adds HOME and TMPDIR, which name its private folder,
	// and a PATH of the server's own folder and the system's, unless Env has one.
	Env []string `json:"env,omitempty"`
	// Home is a folder among Files. The private folder starts as a copy of it, so that the server finds its kernels compiled.
	Home string `json:"home,omitempty"`
	// Files are the weights and whatever else the server reads. It can read nothing more, but for the machine's system files.
	Files []File `json:"files,omitempty"`
	// GPU lets the server use the machine's GPUs.
	GPU bool `json:"gpu,omitempty"`
	// OnlyEmbeds says that the model makes vectors, and answers no chats. See [Model.Chats].
	OnlyEmbeds bool `json:"only_embeds,omitempty"`
	// OnlyTranscribes says that the model turns speech into text, and answers no chats. It needs vLLM, with its prompt cache off.
	OnlyTranscribes bool `json:"only_transcribes,omitempty"`
	// MaxTokens bounds an answer, whatever its question asks for. See TokenLimit for the default.
	MaxTokens uint32 `json:"max_tokens,omitempty"`
	// Stall is how long an answer may make no progress before it fails. The default is two minutes.
	Stall config.Duration `json:"stall,omitempty"`
	// Overlap says that the servers take at most half of the machine's memory, and of each GPU's. In a rollout between two such releases
	// the next node loads while the last one serves, so chats wait under a second in place of a whole restart. It is off because only
	// the operator knows whether there is room, and a wrong guess could end the serving model (journal/overlap.md).
	Overlap bool `json:"overlap,omitempty"`
	// Test says how the node judges the server.
	Test Test `json:"test,omitzero"`
	// Cache says how much of each chat the server keeps for its next turn.
	Cache Cache `json:"cache,omitzero"`
	// Replicas make one seat of several copies of the server. With none there is one server.
	Replicas []Replica `json:"replicas,omitempty"`
}

// A Replica is one of a seat's model servers. Its arguments and variables follow the model's, and choose its devices.
type Replica struct {
	Args []string `json:"args,omitempty"`
	Env  []string `json:"env,omitempty"`
}

// Cache is the "cache" section of a Model. Every key may be left out.
type Cache struct {
	// Off makes the model read each turn from its start.
	Off bool `json:"off,omitempty"`
	// MiB bounds the memory in which each llama.cpp keeps the chats that have no slot. The default is 4,096.
	MiB uint32 `json:"mib,omitempty"`
	// Idle is how long after its last turn the node forgets a chat. The default is ten minutes.
	Idle config.Duration `json:"idle,omitempty"`
	// PublicPrefix is the start of the app's system message. llama.cpp reads it once for all chats. Anyone can read it in the log.
	PublicPrefix string `json:"public_prefix,omitempty"`
}

// Bytes returns MiB or its default, in bytes.
func (c Cache) Bytes() int64 { return int64(cmp.Or(c.MiB, 4096)) << 20 }

// IdleTime returns Idle or its default.
func (c Cache) IdleTime() time.Duration { return c.Idle.Or(10 * time.Minute) }

// Servers returns each server that the platform must launch, with all its arguments and variables.
//
// vLLM also gets its [Model.PromptChunk], and keeps its metrics. llama.cpp gets leave to save its slots in its working folder, which is private, in memory, and ends with it.
// A configuration cannot give that option itself, so none can name a disk. If it names no number of slots it gets one,
// since llama.cpp would make four that share one context, and fail all their answers when that is full.
// It keeps no checkpoints for a model that has no use for them. Call Check on m, and not on these.
func (m *Model) Servers() []*Model {
	all := m.replicated()
	for _, server := range all {
		if chunk := m.PromptChunk(); chunk > 0 && server.Option(chunkOption) == "" {
			server.Args = append(server.Args, chunkOption, strconv.Itoa(chunk))
		}
		// The node, which alone can ask, needs vLLM's gauge of its memory.
		server.Args = slices.DeleteFunc(server.Args, func(arg string) bool { return arg == "--disable-log-stats" })
		if server.Option("--cache-ram", "-cram") == "" {
			continue // it is not llama.cpp
		}
		if slots, err := strconv.Atoi(server.Option("--parallel", "-np")); err != nil || slots < 1 {
			server.Args = append(server.Args, "--parallel", "1")
		}
		if !m.Cache.Off && server.Option("--slot-save-path") == "" {
			server.Args = append(server.Args, "--slot-save-path", ".")
		}
		if server.checkpoints() == "" && slices.Contains(plainArchitectures, architectureOf(server.Option("--model", "-m"))) {
			server.Args = server.WithoutCheckpoints().Args
		}
		if !m.Cache.Off && slices.Contains(server.Args, "--no-slots") { // The node, which alone can ask, needs their counts of tokens.
			server.Args = append(server.Args, "--slots")
		}
	}
	return all
}

// replicated returns a copy of m for each replica.
func (m *Model) replicated() []*Model {
	replicas := m.Replicas
	if len(replicas) == 0 {
		replicas = []Replica{{}}
	}
	var all []*Model
	for _, r := range replicas {
		server := *m
		server.Args, server.Env, server.Replicas = slices.Concat(m.Args, r.Args), slices.Concat(m.Env, r.Env), nil
		all = append(all, &server)
	}
	return all
}

// Option returns the last value that Args give an option under any of its names, or "".
func (m *Model) Option(names ...string) (value string) {
	for i, arg := range m.Args {
		// vLLM also takes a value after "=".
		switch name, joined, isJoined := strings.Cut(arg, "="); {
		case !slices.Contains(names, name):
		case isJoined:
			value = joined
		case i+1 < len(m.Args):
			value = m.Args[i+1]
		}
	}
	return value
}

// Chats reports whether the release means its model to answer chats. vLLM's own options for a model that only embeds count as OnlyEmbeds.
func (m *Model) Chats() bool {
	return !m.OnlyEmbeds && !m.OnlyTranscribes && m.Option("--runner") != "pooling" && m.Option("--convert") != "embed"
}

// ModelOf returns the model that a node's configuration names, or nil. What else a configuration may be is the node's affair.
func ModelOf(nodeConfig []byte) *Model {
	var parsed struct{ Model *Model }
	text, _ := config.Text(nodeConfig) // Earlier releases logged text that is not UTF-8, and their nodes still need their models.
	if json.Unmarshal(text, &parsed) != nil {
		return nil
	}
	return parsed.Model
}

// ProductionFault says why only a development fleet's nodes would serve with a configuration. It reads the model alone,
// since another node binary may have keys that this program does not know.
func ProductionFault(nodeConfig []byte) error {
	model := ModelOf(nodeConfig)
	if model == nil {
		return nil
	}
	_, err := model.Check()
	return errors.Join(err, model.Test.Validate())
}

// A File is a file or folder on the platform's machine, with its digest in hex.
type File struct {
	Path   string `json:"path"`
	SHA256 string `json:"sha256"`
}

// TokenLimit returns MaxTokens, or else the limit in llama.cpp's arguments, or else 4,096.
// llama.cpp takes its own limit only as a default, which any request may raise.
func (m *Model) TokenLimit() int {
	if m.MaxTokens > 0 {
		return int(m.MaxTokens)
	}
	at := slices.IndexFunc(m.Args, func(arg string) bool { return arg == "--n-predict" || arg == "--predict" || arg == "-n" })
	if at >= 0 && at+1 < len(m.Args) {
		if limit, err := strconv.Atoi(m.Args[at+1]); err == nil && limit > 0 {
			return limit
		}
	}
	return 4096
}

// StallTime returns Stall or its default.
func (m *Model) StallTime() time.Duration { return m.Stall.Or(2 * time.Minute) }
