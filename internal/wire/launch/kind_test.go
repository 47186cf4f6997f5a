package launch

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/gguf"
)

const (
	soundLlama = "--host {socket} --model /m/a.gguf --cache-ram 0 --slot-prompt-similarity 0"
	soundVLLM  = "serve /m/a --uds {socket} --no-enable-prefix-caching --mm-processor-cache-gb 0"
)

func modelWith(args string, env ...string) *Model {
	if strings.HasPrefix(args, "serve") {
		env = append(env, "VLLM_XGRAMMAR_CACHE_MB=0")
	}
	return &Model{Args: strings.Fields(args), Env: env, Files: []File{{Path: "/m/"}}}
}

func TestKnownServersWithSafeOptionsPass(t *testing.T) {
	for args, want := range map[string]Checked{
		soundLlama: {Kind: LlamaCPP},
		"-m /m/a.gguf -cram 0 -sps 0 --host {socket} -ngl -1 --embeddings --pooling last": {Kind: LlamaCPP},
		soundLlama + " --lora /m/b,/m/c --lora-scaled /m/d:0.5,/m/e:1":                    {Kind: LlamaCPP},
		soundVLLM: {VLLM, "/m/a"},
		soundVLLM + " --chat-template /m/b --generation-config /m/c":                         {VLLM, "/m/a"},
		soundVLLM + " --chat-template {{messages}}</s> --generation-config vllm":             {VLLM, "/m/a"},
		soundLlama + " -m /m/a-00001-of-00003.gguf":                                          {Kind: LlamaCPP},
		"serve /m/a --uds {socket} --enable-prompt-tokens-details --mm-processor-cache-gb 0": {VLLM, "/m/a"},
		soundVLLM + " --tokenizer /m/b --tokenizer=/m/c -tp 2 --enforce-eager":               {VLLM, "/m/c"},
	} {
		if got, err := modelWith(args, "CUDA_VISIBLE_DEVICES=0").Check(); err != nil || got != want {
			t.Errorf("%s: got %+v, %v", args, got, err)
		}
	}
}

func TestOnlyAVLLMWithNoCacheTranscribes(t *testing.T) {
	for args, passes := range map[string]bool{soundVLLM: true, soundVLLM + " --enable-prefix-caching --enable-prompt-tokens-details": false, soundLlama: false} {
		model := modelWith(args)
		model.OnlyTranscribes = true
		if _, err := model.Check(); (err == nil) != passes {
			t.Errorf("%s: got %v", args, err)
		}
	}
}

func TestARefusalSaysWhatToChange(t *testing.T) {
	without := func(args, option string) string { return strings.Replace(args, option, "", 1) }
	listing := func(listed, weights string) *Model {
		return &Model{Args: strings.Fields(strings.Replace(soundLlama, "/m/a.gguf", weights, 1)), Files: []File{{Path: listed}}}
	}
	for model, want := range map[*Model]string{
		modelWith(""):                                                           "--host {socket}",
		modelWith("-I stand-in.py {socket}"):                                    `remove "-I"`,
		modelWith(without(soundLlama, "--cache-ram 0")):                         "--cache-ram 0",
		modelWith(without(soundLlama, "--slot-prompt-similarity 0")):            "--slot-prompt-similarity 0",
		modelWith(without(soundLlama, "--model /m/a.gguf")):                     "--model",
		modelWith(soundLlama + " -cram 8192"):                                   "--cache-ram 0",
		modelWith(soundLlama + " --cache_ram 8192"):                             `remove "--cache_ram"`,
		modelWith(soundLlama + " --cache-reuse 256"):                            `remove "--cache-reuse"`,
		modelWith(soundLlama + " --slot-save-path /var"):                        `remove "--slot-save-path"`,
		modelWith(soundLlama + " --reasoning-format none"):                      "remove --reasoning-format",
		modelWith(soundLlama + " --reasoning-format deepseek-legacy"):           "remove --reasoning-format",
		modelWith(soundLlama + " --context-shift"):                              `remove "--context-shift"`,
		modelWith(soundLlama + " --spec-type ngram-mod"):                        `remove "--spec-type"`,
		modelWith(soundLlama + " --lora-scaled /usr/share/a.gguf:1"):            `"model.files"`,
		modelWith(soundLlama + " --lora /m/a.gguf,/usr/share/a.gguf"):           `"model.files"`,
		modelWith(soundLlama + " --lora /m/d:/../../usr/share/a.gguf"):          `"model.files"`,
		modelWith(soundLlama + " -m ../../usr/share/a.gguf"):                    `"model.files"`,
		modelWith(soundLlama + " --mmproj /usr/share/a.gguf"):                   `"model.files"`,
		modelWith(soundLlama + " --chat-template-file ../../usr/share/a.jinja"): `"model.files"`,
		modelWith(soundLlama + " --threads"):                                    "give --threads a value",
		modelWith(soundLlama, "LLAMA_ARG_CACHE_REUSE=256"):                      `remove "LLAMA_ARG_CACHE_REUSE"`,
		modelWith(soundLlama, "LD_PRELOAD=/m/a.so"):                             `remove "LD_PRELOAD"`,
		modelWith(soundVLLM, "VLLM_XGRAMMAR_CACHE_MB=512"):                      `remove "VLLM_XGRAMMAR_CACHE_MB"`,
		{Args: strings.Fields(soundVLLM)}:                                       "VLLM_XGRAMMAR_CACHE_MB=0",
		// The required option is only another's value here.
		modelWith(without(soundVLLM, "--no-enable-prefix-caching") + " --served-model-name --no-enable-prefix-caching"): "a value",
		modelWith(without(soundVLLM, "--no-enable-prefix-caching")):                                                     "--no-enable-prefix-caching",
		modelWith(soundVLLM + " --enable-prefix-caching"):                                                               "--enable-prompt-tokens-details",
		modelWith(soundVLLM + " --no-enable-prefix-caching=false"):                                                      "remove",
		modelWith(soundVLLM + " --mm-processor-cache-gb=4"):                                                             "--mm-processor-cache-gb 0",
		modelWith(soundVLLM + " --config /m/more.yaml"):                                                                 `remove "--config"`,
		modelWith(soundVLLM + " --tokenizer Qwen/Qwen3-8B"):                                                             `"model.files"`,
		modelWith(soundVLLM + " --tokenizer /m/../usr/share/a"):                                                         `"model.files"`,
		modelWith(soundVLLM + " --chat-template /usr/share/a.jinja"):                                                    `"model.files"`,
		modelWith(soundVLLM + " --chat-template=../../usr/share/{a}"):                                                   `"model.files"`,
		modelWith(soundVLLM + " --chat-template template_chatml.jinja"):                                                 `"model.files"`,
		modelWith(soundVLLM + " --generation-config /usr/share/a"):                                                      `"model.files"`,
		listing("/usr/share/a-00001-of-00002.gguf", "/usr/share/a-00001-of-00002.gguf"):                                 "a-00002-of-00002.gguf",
		listing("/usr/share/link/..", "/usr/share/a.gguf"):                                                              `"model.files"`,
		modelWith(soundVLLM + " --tokenizer /mm"):                                                                       `"model.files"`,
		modelWith("serve --config=/m/more.yaml" + strings.TrimPrefix(soundVLLM, "serve /m/a") + " --tokenizer /m/a"):    `"model.files"`,
	} {
		if got, err := model.Check(); err == nil || got != (Checked{}) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q with %q: got %v, want %s", model.Args, model.Env, err, want)
		}
	}
}

func TestAHomeMustBeMeasured(t *testing.T) {
	for home, sound := range map[string]bool{"/m/home": true, "/usr/share": false, "/m/../usr/share": false, "home": false} {
		m := modelWith(soundVLLM)
		m.Home = home
		if _, err := m.Check(); (err == nil) != sound {
			t.Errorf("%s: %v", home, err)
		}
	}
}

func TestReplicasDifferOnlyInTheirDevices(t *testing.T) {
	m := modelWith(soundLlama, "TZ=UTC")
	m.Replicas = []Replica{{Env: []string{"CUDA_VISIBLE_DEVICES=0"}}, {Args: []string{"--device", "CUDA1"}}}
	var got []string
	for _, server := range m.Servers() {
		got = append(got, strings.Join(append(server.Env, server.Args...), " "))
	}
	want := []string{"TZ=UTC CUDA_VISIBLE_DEVICES=0 " + soundLlama + " --parallel 1 --slot-save-path .", "TZ=UTC " + soundLlama + " --device CUDA1 --parallel 1 --slot-save-path ."}
	if _, err := m.Check(); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for want, replica := range map[string]Replica{
		`remove "--model"`:      {Args: []string{"--model", "/m/other.gguf"}},
		`give --device a value`: {Args: []string{"--device", "--context-shift"}},
		`remove "LD_PRELOAD"`:   {Env: []string{"LD_PRELOAD=/m/a.so"}},
	} {
		m.Replicas[1] = replica
		if _, err := m.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v", replica, err)
		}
	}
}

func TestOnlyALlamaThatCachesMaySaveItsSlots(t *testing.T) {
	off := modelWith(soundLlama + " -np 2")
	off.Cache.Off = true
	for _, m := range []*Model{off, modelWith(soundVLLM), modelWith("stand-in.py {socket}")} {
		if all := m.Servers(); len(all) != 1 || !slices.Equal(all[0].Args, m.Args) {
			t.Errorf("%q became %q", m.Args, all[0].Args)
		}
	}
}

func TestLlamasSlotsNeverShareAContext(t *testing.T) {
	for args, want := range map[string]string{"": "1", " -np -1": "1", " --parallel 4 -np 0": "1", " -np 8": "8"} {
		if got := modelWith(soundLlama + args).Servers()[0].Option("--parallel", "-np"); got != want {
			t.Errorf("%q gives %q slots", args, got)
		}
	}
}

func TestLlamaKeepsCheckpointsUnlessItsModelIsKnownToNeedNone(t *testing.T) {
	for _, c := range []struct {
		key, value, args string
		keeps            bool
	}{
		{"general.architecture", "qwen3", "", false},
		{"general.architecture", "qwen3", " -ctxcp 8", true},
		{"general.architecture", "qwen3next", "", true},
		{"general.architecture", "gemma3", "", true},
		{"general.architecturf", "llama", "", true},
	} {
		var file gguf.File
		file.Set(c.key, c.value)
		m := modelWith(soundLlama + c.args)
		m.Args[3] = filepath.Join(t.TempDir(), "a.gguf")
		os.WriteFile(m.Args[3], file.Bytes(), 0o600)
		if server := m.Servers()[0]; server.KeepsCheckpoints() != c.keeps || !m.KeepsCheckpoints() {
			t.Errorf("%+v gives %q", c, server.Args)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(soundLlama)
	f.Add(soundVLLM)
	f.Fuzz(func(t *testing.T, args string) {
		if _, err := modelWith(args).Check(); err == nil && !strings.Contains(args, "{socket}") {
			t.Errorf("%q passes", args)
		}
	})
}
