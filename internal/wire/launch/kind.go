package launch

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Kind is a model server whose ways the node knows. Its value is the "owned_by" in that server's list of models.
type Kind string

// The kinds.
const (
	LlamaCPP Kind = "llamacpp"
	VLLM     Kind = "vllm"
)

func (k Kind) String() string { return servers[k].name }

// A Checked server is one that may serve outside a development fleet.
type Checked struct {
	Kind Kind
	// Tokenizer is the measured folder from which vLLM loads its tokenizer.
	Tokenizer string
}

// Check says which server m starts, or what to change before it may serve outside a development fleet.
// It reads only the measured configuration. So the node, the operator and the app team come to one verdict, which nothing unmeasured can change.
func (m *Model) Check() (Checked, error) {
	var c Checked
	err := m.checkReplicas()
	for _, server := range m.replicated() {
		if err == nil {
			c, err = server.check()
		}
	}
	if err != nil {
		return Checked{}, fmt.Errorf("only a development fleet serves this model server: %w", err)
	}
	return c, nil
}

// checkReplicas fails if the servers may differ in more than their devices. A question must get the same model from each.
func (m *Model) checkReplicas() error {
	for i, r := range m.Replicas {
		for pair := range slices.Chunk(r.Args, 2) {
			if !slices.Contains(deviceOptions, pair[0]) {
				return fmt.Errorf(`remove %.60q from "model.replicas[%d].args", which may hold only these, each before its value: %s`, pair[0], i, strings.Join(deviceOptions, " "))
			}
		}
	}
	return nil
}

func (m *Model) check() (Checked, error) {
	c, args := Checked{Kind: LlamaCPP}, m.Args
	if len(args) >= 2 && args[0] == "serve" {
		c, args = Checked{Kind: VLLM}, args[2:]
	}
	given, err := c.Kind.parse(args)
	if err != nil {
		return Checked{}, err
	}
	for _, required := range servers[c.Kind].required {
		name, value, _ := strings.Cut(required, " ")
		if values := given[name]; len(values) == 0 || slices.ContainsFunc(values, func(v string) bool { return v != value }) {
			return Checked{}, fmt.Errorf(`"model.args" must give %v %s, and no other value for it`, c.Kind, required)
		}
	}
	for _, required := range servers[c.Kind].requiredEnv {
		if !slices.Contains(m.Env, required) {
			return Checked{}, fmt.Errorf(`"model.env" must give %v %s`, c.Kind, required)
		}
	}
	for _, variable := range m.Env {
		if name, _, _ := strings.Cut(variable, "="); !slices.Contains(safeVariables, name) && !slices.Contains(servers[c.Kind].requiredEnv, variable) {
			return Checked{}, fmt.Errorf(`remove %.60q from "model.env": it is not known to be safe`, name)
		}
	}
	if m.Home != "" && !m.lists(m.Home) {
		return Checked{}, errors.New(`"model.home" must be the absolute path of a folder that "model.files" covers`)
	}
	caches := len(given["--enable-prefix-caching"]) > 0 || len(given["--no-enable-prefix-caching"]) == 0
	if m.OnlyTranscribes && (c.Kind != VLLM || caches) { // No salt reaches a transcription.
		return Checked{}, errors.New(`"model.only_transcribes" needs vLLM, with --no-enable-prefix-caching alone`)
	}
	if c.Kind == LlamaCPP {
		// With no model, llama.cpp becomes a router, which starts other servers with options of its own.
		if len(given["--model"]) == 0 {
			return Checked{}, fmt.Errorf(`"model.args" must give %v --model`, c.Kind)
		}
		// The other formats leave reasoning in the answer's text, where a schema would forbid it and a stop string would end it.
		if slices.ContainsFunc(given["--reasoning-format"], func(format string) bool { return format != "auto" && format != "deepseek" }) {
			return Checked{}, errors.New(`remove --reasoning-format from "model.args": reasoning must come apart from the answer`)
		}
		return c, m.listsAll(llamaFiles(given))
	}
	// The node can check that vLLM keeps chats apart only if it says what it has reused.
	if caches && len(given["--enable-prompt-tokens-details"]) == 0 {
		return Checked{}, fmt.Errorf(`"model.args" must give %v --enable-prompt-tokens-details, or turn its cache off with --no-enable-prefix-caching alone`, c.Kind)
	}
	// The tokenizer is the model's, or else the last that is named.
	for _, c.Tokenizer = range append([]string{m.Args[1]}, given["--tokenizer"]...) {
		if !m.lists(c.Tokenizer) {
			return Checked{}, fmt.Errorf(`replace %.60q with the absolute path of a folder that "model.files" lists`, c.Tokenizer)
		}
	}
	return c, m.listsAll(vLLMFiles(given))
}

// vLLMFiles returns the values, beside the model and its tokenizer, that vLLM may take for paths.
func vLLMFiles(given map[string][]string) []string {
	// It tries a template's text as a path too, from its working folder, which is empty.
	isText := func(v string) bool { return strings.Contains(v, "{") && filepath.IsLocal(v) }
	isKeyword := func(v string) bool { return v == "auto" || v == "vllm" }
	return slices.Concat(slices.DeleteFunc(given["--chat-template"], isText), slices.DeleteFunc(given["--generation-config"], isKeyword))
}

// firstShard matches the name of a model that is split over several files. llama.cpp finds the others by their names.
var firstShard = regexp.MustCompile(`(?s)^(.*)-00001-of-(\d{5})\.gguf$`)

// llamaFiles returns the paths that llama.cpp reads for its options.
func llamaFiles(given map[string][]string) []string {
	paths := slices.Concat(given["--model"], given["--mmproj"], given["--chat-template-file"])
	if name := firstShard.FindStringSubmatch(paths[len(given["--model"])-1]); name != nil { // The last model counts.
		count, _ := strconv.Atoi(name[2]) // five digits
		for shard := 2; shard <= count; shard++ {
			paths = append(paths, fmt.Sprintf("%s-%05d-of-%05d.gguf", name[1], shard, count))
		}
	}
	for _, adapters := range given["--lora"] {
		paths = append(paths, strings.Split(adapters, ",")...) // a colon here is part of the path
	}
	for _, adapters := range given["--lora-scaled"] {
		for adapter := range strings.SplitSeq(adapters, ",") {
			path, _, _ := strings.Cut(adapter, ":") // which its scale follows
			paths = append(paths, path)
		}
	}
	return paths
}

// listsAll fails if a path is not measured. The sandbox shows the server the system's files too.
func (m *Model) listsAll(paths []string) error {
	for _, path := range paths {
		if !m.lists(path) {
			return fmt.Errorf(`replace %.60q with the absolute path of a file that "model.files" covers`, path)
		}
	}
	return nil
}

// lists reports whether path is among the measured files, or inside one of them.
func (m *Model) lists(path string) bool {
	return filepath.IsAbs(path) && !strings.Contains(path, "/..") && slices.ContainsFunc(m.Files, func(f File) bool {
		inside, err := filepath.Rel(f.Path, path)
		return err == nil && filepath.IsLocal(inside) && !strings.Contains(f.Path, "/..")
	})
}

// likeAnOption matches what a server may read as an option, even where a value is due.
var likeAnOption = regexp.MustCompile(`^-[^0-9]`)

// parse returns the values that args give each option, by its first name.
func (k Kind) parse(args []string) (map[string][]string, error) {
	given := map[string][]string{}
	for len(args) > 0 {
		spelled, value, joined := args[0], "", false
		if k == VLLM {
			spelled, value, joined = strings.Cut(spelled, "=")
		}
		args = args[1:]
		name, takesValue := firstName(servers[k].valued, spelled)
		if !takesValue {
			var known bool
			if name, known = firstName(servers[k].switches, spelled); !known || joined {
				return nil, fmt.Errorf(`remove %.60q from "model.args": it is no option of %v that is known to be safe`, spelled, k)
			}
		} else if !joined {
			if len(args) == 0 || likeAnOption.MatchString(args[0]) {
				return nil, fmt.Errorf(`give %s a value in "model.args"`, spelled)
			}
			value, args = args[0], args[1:]
		}
		given[name] = append(given[name], value)
	}
	return given, nil
}

// firstName looks an option up in a list of the form "--long,-short --other".
func firstName(options, spelled string) (name string, found bool) {
	for option := range strings.FieldsSeq(options) {
		if names := strings.Split(option, ","); slices.Contains(names, spelled) {
			return names[0], true
		}
	}
	return "", false
}
