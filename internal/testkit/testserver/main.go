// Command testserver is a small streaming stand-in for a model server. It
// repeats the last message word by word, after the contents of its weights file.
//
// A message that starts with "fail" is printed, as real servers do, and refused. "fail inside" gets status 500 instead.
// One that starts with "cut" stops halfway, and one with "endless" goes on until
// it is cancelled. "working" gets the number of other answers being written.
// "crash" ends the server, and after "hang" it answers nothing. "limit" is cut
// at the limit of tokens, "filtered" by a filter, and "think" gets only reasoning. "call ARGUMENTS" calls the first tool.
// "too long" is refused as a request that exceeds the context window, and "refuse" gets only a refusal.
// With --defect it "fails" every answer after the first word, "crawls" at 3 s a word, "garbles" the words, or "muses" in white space up to its limit.
// After "slow down" it crawls too.
// It locks any file that $DEVICE names, as a real server fills a GPU, and exits if another server of its seat has.
//
// Given vLLM's arguments, "serve FOLDER --uds SOCKET" and any others, it passes for vLLM, with the weights in that folder.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	working atomic.Int64
	hung    atomic.Bool
	slowed  atomic.Bool
	defect  = flag.String("defect", "", "fails, crawls, garbles or muses")
)

func main() {
	socket, weightsFile := flag.String("uds", "", "socket to listen on"), flag.String("weights", "", "file of words")
	flag.Parse()
	owner := "somebody"
	if flag.Arg(0) == "serve" {
		owner, *weightsFile, *socket = "vllm", filepath.Join(flag.Arg(1), "weights"), flag.Arg(3)
	}
	weights, err := os.ReadFile(*weightsFile)
	if err != nil {
		log.Fatal(err)
	}
	if device := os.Getenv("DEVICE"); device != "" {
		fill(device, *socket)
	}
	l, err := net.Listen("unix", *socket)
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("GET /v1/models", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"object":"list","data":[{"id":"echo","owned_by":%q}]}`, owner)
	})
	http.HandleFunc("POST /v1/chat/completions", func(w http.ResponseWriter, r *http.Request) { chat(w, r, string(weights)) })
	http.HandleFunc("POST /tokenize", tokenize)
	http.HandleFunc("POST /detokenize", tokenize)
	log.Fatal(http.Serve(l, nil))
}

// tokenize turns messages into a token for each letter, and tokens into letters.
func tokenize(w http.ResponseWriter, r *http.Request) {
	var req struct {
		Messages []struct{ Content any }
		Tokens   []rune
	}
	_ = json.NewDecoder(r.Body).Decode(&req) // Any other request has no tokens.
	_ = json.NewEncoder(w).Encode(map[string]any{"tokens": []rune(fmt.Sprint(req.Messages)), "prompt": string(req.Tokens)})
}

func chat(w http.ResponseWriter, r *http.Request, weights string) {
	working.Add(1)
	defer working.Add(-1)
	var req struct {
		Messages  []struct{ Content any }
		Tools     []struct{ Function struct{ Name string } }
		MaxTokens int `json:"max_tokens"`
	}
	if json.NewDecoder(r.Body).Decode(&req) != nil || len(req.Messages) == 0 {
		http.Error(w, `{"error":{"message":"no messages"}}`, http.StatusBadRequest)
		return
	}
	text := fmt.Sprint(req.Messages[len(req.Messages)-1].Content)
	if strings.HasPrefix(text, "fail") {
		fmt.Println("failed on", text)
		log.Println("failed on", text)
		status := http.StatusBadRequest
		if text == "fail inside" {
			status = http.StatusInternalServerError
		}
		http.Error(w, "failed on "+text, status)
		return
	}
	if text == "too long" {
		http.Error(w, `{"error":{"message":"over this model's maximum context length"}}`, http.StatusBadRequest)
		return
	}
	if text == "crash" {
		log.Fatal("crashed on ", text)
	}
	if text == "hang" || hung.Load() {
		hung.Store(true)
		<-r.Context().Done()
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	if text == "think" {
		fmt.Fprint(w, `data: {"choices":[{"delta":{"reasoning_content":"hm"},"finish_reason":"stop"}]}`+"\n\n")
		return
	}
	if text == "refuse" {
		fmt.Fprint(w, `data: {"choices":[{"delta":{"refusal":"I cannot help with that."},"finish_reason":"stop"}]}`+"\n\n")
		return
	}
	if arguments, ok := strings.CutPrefix(text, "call "); ok && len(req.Tools) > 0 {
		const event = `data: {"choices":[{"delta":{"tool_calls":[{"index":0,"function":{"name":%q,"arguments":%q}}]},"finish_reason":"tool_calls"}]}`
		fmt.Fprintf(w, event+"\n\ndata: [DONE]\n\n", req.Tools[0].Function.Name, arguments)
		return
	}
	words := strings.Fields(weights + " " + text)
	if text == "working" {
		words = []string{fmt.Sprint(working.Load() - 1)}
	}
	if text == "slow down" {
		defer slowed.Store(true)
	}
	switch *defect {
	case "garbles":
		words = slices.Repeat([]string{"!!!"}, len(words))
	case "muses":
		words = make([]string, req.MaxTokens)
	}
	if req.MaxTokens > 0 {
		words = words[:min(len(words), req.MaxTokens)]
	}
	for i := 0; r.Context().Err() == nil && (i < len(words) || strings.HasPrefix(text, "endless")); i++ {
		word, _ := json.Marshal(words[i%len(words)] + " ")
		fmt.Fprintf(w, "data: {\"choices\":[{\"delta\":{\"content\":%s}}]}\n\n", word)
		_ = http.NewResponseController(w).Flush()
		time.Sleep(5 * time.Millisecond)
		if more := i+1 < len(words); more && *defect == "fails" {
			panic(http.ErrAbortHandler)
		} else if more && (*defect == "crawls" || slowed.Load()) {
			time.Sleep(3 * time.Second)
		}
	}
	if strings.HasPrefix(text, "cut") {
		panic(http.ErrAbortHandler)
	}
	reason := "stop"
	switch text {
	case "limit":
		reason = "length"
	case "filtered":
		reason = "content_filter"
	}
	fmt.Fprintf(w, "data: {\"choices\":[{\"finish_reason\":%q}],\"usage\":{\"prompt_tokens\":%d}}\n\ndata: [DONE]\n\n", reason, len(fmt.Sprint(req.Messages)))
}

// fill locks one byte of a file for the rest of the process's life. A test's seats share a machine, so each has its own byte.
func fill(device, socket string) {
	seat := socket[:strings.LastIndexByte(socket, '-')] // the rest is random for each launch
	lock := syscall.Flock_t{Type: syscall.F_RDLCK, Start: int64(crc32.ChecksumIEEE([]byte(seat))), Len: 1}
	other := lock
	other.Type = syscall.F_WRLCK
	fd, err := syscall.Open(device, syscall.O_RDONLY, 0)
	err = errors.Join(err, syscall.FcntlFlock(uintptr(fd), syscall.F_SETLK, &lock), syscall.FcntlFlock(uintptr(fd), syscall.F_GETLK, &other))
	if err != nil || other.Type != syscall.F_UNLCK {
		log.Fatal("the device is full: ", err)
	}
}
