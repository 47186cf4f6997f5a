// Command mockvllm runs package mockvllm in place of "vllm serve FOLDER --uds SOCKET", and ignores vLLM's other arguments.
//
// A node lets a release give only vLLM's own options, so the mock's are in the file mock.json of the folder, if there is one.
// It holds the fields of a mockvllm.Server, with durations in nanoseconds. "mockvllm model FOLDER" writes the rest of the folder.
package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/testkit/mockvllm"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) error {
	if len(args) == 2 && args[0] == "model" {
		return mockvllm.WriteModel(args[1])
	}
	socket := slices.Index(args, "--uds") + 1
	if socket < 3 || socket == len(args) || args[0] != "serve" {
		return errors.New("usage: mockvllm serve FOLDER --uds SOCKET, or mockvllm model FOLDER")
	}
	server := new(mockvllm.Server)
	options, err := os.ReadFile(filepath.Join(args[1], "mock.json"))
	if err == nil {
		err = json.Unmarshal(options, server)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", args[socket])
	if err != nil {
		return err
	}
	return http.Serve(listener, server)
}
