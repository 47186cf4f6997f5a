package model

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/problem"
)

type object = map[string]any

// ask puts a bare question, text or a photo, to the model as one user message,
// and streams the text of its reply.
func (e *Engine) ask(ctx context.Context, question []byte, a node.Answer) error {
	var content any = string(question)
	if kind := http.DetectContentType(question); strings.HasPrefix(kind, "image/") {
		url := "data:" + kind + ";base64," + base64.StdEncoding.EncodeToString(question)
		content = []object{{"type": "image_url", "image_url": object{"url": url}}}
	} else if !utf8.Valid(question) {
		return problem.New(problem.Malformed, "a question for a model is UTF-8 text or an image")
	}
	body, err := json.Marshal(object{"stream": true, "messages": []object{{"role": "user", "content": content}}})
	if err != nil {
		return err
	}
	resp, err := e.send(ctx, http.MethodPost, "/v1/chat/completions", body)
	if err != nil {
		return failure(ctx)
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusInternalServerError {
		return errServer
	} else if resp.StatusCode != http.StatusOK {
		return problem.New(problem.Malformed, "the model refused the question with status %d", resp.StatusCode)
	}
	a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {"text/plain; charset=utf-8"}})
	lines := bufio.NewScanner(resp.Body)
	for lines.Buffer(nil, 1<<20); lines.Scan(); {
		data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		if !isData {
			continue
		}
		if string(bytes.TrimSpace(data)) == "[DONE]" {
			return nil
		}
		var event struct {
			Choices []struct{ Delta struct{ Content string } }
			Error   any
		}
		if json.Unmarshal(data, &event) != nil || event.Error != nil {
			return errServer
		}
		if len(event.Choices) > 0 && event.Choices[0].Delta.Content != "" {
			if _, err := a.Write([]byte(event.Choices[0].Delta.Content)); err != nil {
				return err
			}
		}
	}
	return failure(ctx)
}
