package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/smollm"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

func (d demo) runModel(ctx context.Context, site string) error {
	server, err := exec.LookPath("llama-server")
	if err != nil {
		return errors.New("llama-server is not on the PATH: docs/operations/models.md shows how to install llama.cpp")
	}
	fmt.Println("Using SmolLM2-135M-Instruct, in", smollm.Path, "(the first run downloads 271 MB)...")
	if err := smollm.Fetch(ctx); err != nil {
		return err
	}
	if err := d.writeNodeConfig(ctx, server); err != nil {
		return err
	}
	fmt.Println("Starting every role as its own process, with 2 nodes, each in front of its own llama.cpp...")
	args := []string{"--nodes", "2", "--node-config", d.path("node.json")}
	if site != "" {
		return d.runWeb(ctx, site, args)
	}
	return d.withCluster(ctx, 10*time.Minute, d.converse, args...)
}

func (d demo) writeNodeConfig(ctx context.Context, server string) error {
	server, linkErr := filepath.EvalSymlinks(server)
	weights, absErr := filepath.Abs(smollm.Path)
	if err := errors.Join(linkErr, absErr); err != nil {
		return err
	}
	var files []launch.File
	// The server's libraries are in the folder that holds its bin/.
	for _, path := range []string{server, filepath.Dir(filepath.Dir(server)), weights} {
		digest, err := d.command(ctx, "release", "digest", path).Output()
		if err != nil {
			return fmt.Errorf("measuring %s: %w", path, err)
		}
		files = append(files, launch.File{Path: path, SHA256: strings.TrimSpace(string(digest))})
	}
	const args = "--host {socket} --parallel 2 --ctx-size 4096 --threads 2 --cache-ram 0 --slot-prompt-similarity 0 --model"
	model := launch.Model{Server: files[0], Files: files[1:], Args: append(strings.Fields(args), weights), MaxTokens: 120}
	config, err := json.Marshal(map[string]any{"slots": 2, "model": model})
	if err != nil {
		return err
	}
	return os.WriteFile(d.path("node.json"), config, 0o600)
}

func (d demo) converse(ctx context.Context) error {
	config, configErr := blindlot.LoadConfig(d.path("cluster/device.json"))
	storage, storageErr := blindlot.DirStorage(d.path("phone"))
	if err := errors.Join(configErr, storageErr); err != nil {
		return err
	}
	client, err := blindlot.New(config, blindlot.Options{Storage: storage})
	if err != nil {
		return err
	}
	defer client.Close()

	request := chat.Request{Temperature: new(0.0)}
	say := func(role, text string) {
		request.Messages = append(request.Messages, chat.Message{Role: role, Content: &chat.Content{Text: text}})
		fmt.Printf("\n%s: %s\n", role, text)
	}
	say(chat.System, "You are a friendly health assistant. Answer in one or two sentences.")
	for _, question := range []string{"I have had a headache since this morning. What could help?", "Why is sleep important?", "Which symptom did I tell you about?"} {
		say(chat.User, question)
		began := time.Now()
		answer, err := complete(ctx, client, &request)
		if err != nil {
			return err
		}
		say(chat.Assistant, answer.Choices[0].Output().Text())
		fmt.Printf("  (%.1f s; %d of the prompt's %d tokens came from this chat's own cache)\n",
			time.Since(began).Seconds(), answer.Usage.PromptDetails.CachedTokens, answer.Usage.PromptTokens)
	}
	fmt.Println("\nSo small a model is often wrong: take none of this as advice.")
	return nil
}

// complete asks as an OpenAI SDK would, with the client as its transport.
func complete(ctx context.Context, client *blindlot.Client, r *chat.Request) (*chat.Completion, error) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://any.invalid"+chat.Path, bytes.NewReader(r.Encode())) // the URL is a constant
	req.Header.Set("Content-Type", chat.JSONType)
	req.Header.Set(blindlot.ChatHeader, "the demo's chat")
	resp, err := client.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	answer, err := chat.ParseCompletion(body)
	if err != nil || len(answer.Choices) == 0 || answer.Usage == nil {
		return nil, fmt.Errorf("the answer was %s: %s", resp.Status, body)
	}
	return answer, nil
}
