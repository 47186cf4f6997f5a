package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	"unicode"

	"golang.org/x/term"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/wire/photo"
)

const exitRefused = 3

func init() {
	register(command{
		name:    "ask",
		usage:   "--config device.json --state DIR [--model M] [--file F] [--text] [--raw] [--json] [--receipt F] [--timeout D] [TEXT]",
		summary: "Ask one private question: standard input, TEXT or a file",
		run:     runAsk,
	})
}

// deviceFlags are those of every command that acts as a phone.
type deviceFlags struct{ config, state string }

func (d *deviceFlags) add(fs *flag.FlagSet) {
	fs.StringVar(&d.config, "config", "", "the trust root and account, in a JSON `file`")
	fs.StringVar(&d.state, "state", "", "the device's own `folder`, made if missing")
}

func (d *deviceFlags) check() error {
	if d.config == "" || d.state == "" {
		return usageError("--config and --state are required")
	}
	return nil
}

func (d *deviceFlags) client() (*blindlot.Client, error) { return d.clientWith(blindlot.Options{}) }

func (d *deviceFlags) clientWith(opts blindlot.Options) (*blindlot.Client, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	cfg, err := blindlot.LoadConfig(d.config)
	if err != nil {
		return nil, err
	}
	opts.Storage, err = blindlot.DirStorage(d.state)
	if err != nil {
		return nil, err
	}
	return blindlot.New(cfg, opts)
}

func runAsk(ctx context.Context, args []string) error {
	var device deviceFlags
	fs := newFlags("ask")
	device.add(fs)
	file := fs.String("file", "", "ask this `file`'s bytes, or standard input's for -")
	isText := fs.Bool("text", false, "send the file as the text that it is, with any metadata in it")
	raw := fs.Bool("raw", false, "allow other bytes than text or a photo, which are sent with any metadata in them")
	model := fs.String("model", "", "the `name` of the model to ask, if the fleet has several (default: the first pool's)")
	asJSON := fs.Bool("json", false, "print the answer and what was verified as one JSON object")
	receipt := fs.String("receipt", "", "write a receipt for \"blindlot verify\" to this `file`")
	timeout := fs.Duration("timeout", 0, "keep trying for this long, and no longer")
	text, err := parseFlags(fs, args)
	switch {
	case err != nil:
		return err
	case len(text) > 1 || len(text) == 1 && *file != "":
		return errOneQuestion
	case *timeout < 0:
		return usageError("--timeout is negative")
	}
	if err := device.check(); err != nil {
		return err
	}
	question, err := readQuestion(ctx, *file, text)
	if err != nil {
		return err
	}
	client, err := device.client()
	if err != nil {
		return err
	}
	defer client.Close() // which lets a refill of tokens finish

	if *raw {
		ctx = blindlot.WithRawBytes(ctx)
	}
	isFile := *file != "" && *file != "-" && !*isText && !isPlainText(*file, question)
	via := calls{client.Ask, client.Stream}
	if isFile {
		via = calls{client.AskFile, client.StreamFile}
	}
	details, err := ask(blindlot.WithModel(ctx, *model), via, question, *timeout, *asJSON)
	if isFile && !*raw && blindlot.CodeOf(err) == blindlot.Rejected && photo.IsText(question) {
		return fmt.Errorf("%w. If %s holds nothing that must stay behind, add --text", err, *file)
	}
	if blindlot.CodeOf(err).Refusal() {
		return exitError{exitRefused, err}
	}
	if err != nil || *receipt == "" {
		return err
	}
	data, err := json.MarshalIndent(details.Receipt, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(*receipt, append(data, '\n'), 0o600)
}

var errOneQuestion = usageError("give one question: on standard input, as TEXT in quotes, or with --file")

func readQuestion(ctx context.Context, file string, text []string) ([]byte, error) {
	if len(text) == 1 {
		return []byte(text[0]), nil
	}
	in := os.Stdin
	if file != "" && file != "-" {
		var err error
		if in, err = os.Open(file); err != nil {
			return nil, err
		}
		defer in.Close()
	}
	if term.IsTerminal(int(in.Fd())) {
		fmt.Fprintln(os.Stderr, "Type the question, then Ctrl-D on a line of its own.")
	}

	// A read of a terminal or a pipe cannot be cancelled, so it is left behind at a signal.
	var question []byte
	done := make(chan error, 1)
	go func() {
		var err error
		question, err = io.ReadAll(io.LimitReader(in, blindlot.MaxQuestion+1)) // the client refuses the extra byte
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		if err == nil && file == "" && len(question) == 0 {
			return nil, errOneQuestion
		}
		return question, err
	}
}

// isPlainText reports whether a file's name declares it plain text. A name that gives no format, such as a temporary file's,
// does so unless the content declares one.
func isPlainText(name string, content []byte) bool {
	switch strings.ToLower(filepath.Ext(name)) {
	case ".txt":
		return true
	case "", ".bin", ".dat", ".tmp":
		return !markup.Match(content)
	default:
		return false
	}
}

// markup matches the starts of XML, PostScript and PDF, RTF, and contact and calendar cards.
var markup = regexp.MustCompile(`^\x{feff}?\s*(<|%!|%PDF-|\{\\rtf|BEGIN:V)`)

// calls are a client's two ways to send one kind of question.
type calls struct {
	ask    func(context.Context, []byte) (*blindlot.Answer, error)
	stream func(context.Context, []byte) (*blindlot.Stream, error)
}

// ask prints the answer: as it comes on a terminal, and otherwise only once it is whole.
func ask(ctx context.Context, via calls, question []byte, timeout time.Duration, asJSON bool) (*blindlot.Details, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 && !asJSON {
		stream, err := via.stream(ctx, question)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		return &stream.Details, showAsText(stream)
	}
	answer, err := via.ask(ctx, question)
	if err != nil {
		return nil, err
	}
	if asJSON {
		return &answer.Details, json.NewEncoder(os.Stdout).Encode(struct {
			Answer string `json:"answer"`
			blindlot.Details
		}{string(answer.Body), answer.Details})
	}
	_, err = fmt.Println(strings.TrimSuffix(string(answer.Body), "\n"))
	return &answer.Details, err
}

// showAsText copies an answer to the terminal, less the control characters by which a node could drive it.
func showAsText(answer io.Reader) error {
	defer fmt.Println()
	for in := bufio.NewReader(answer); ; {
		r, _, err := in.ReadRune()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			r = unicode.ReplacementChar
		}
		fmt.Print(string(r))
	}
}
