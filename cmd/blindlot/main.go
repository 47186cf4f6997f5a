// Command blindlot asks private questions, and runs and operates the fabric that answers them.
//
// Each file of this package registers its own commands. Run "blindlot help" for the list.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
)

// A command is one thing that the binary does.
type command struct {
	name    string // one or two words, such as "release publish"
	usage   string // the arguments that follow the name
	summary string
	run     func(ctx context.Context, args []string) error
}

var commands []command

// register adds a command. It is called from init functions.
func register(c command) { commands = append(commands, c) }

// An exitError chooses the exit code. With a nil err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit status %d", e.code)
	}
	return e.err.Error()
}

func (e exitError) Unwrap() error { return e.err }

const exitUsage = 2

// usageError reports a mistake on the command line.
func usageError(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(dispatch(ctx, os.Args[1:]))
}

// dispatch runs the command that args name, and returns the exit code.
func dispatch(ctx context.Context, args []string) int {
	if len(args) > 1 && args[0] == "help" {
		args = append(slices.Clone(args[1:]), "--help")
	}
	if slices.Equal(args, []string{"--version"}) {
		args = []string{"version"}
	}
	c, rest, found := findCommand(args)
	if !found {
		return explainCommands(args)
	}
	err := c.run(ctx, rest)
	if help, ok := errors.AsType[helpRequest](err); ok {
		fmt.Printf("%s\n\nusage: blindlot %s %s\n", c.summary, c.name, c.usage)
		printFlags(os.Stdout, help.flags)
		return 0
	}
	if err == nil {
		return 0
	}
	exit, ok := errors.AsType[exitError](err)
	if !ok {
		exit = exitError{1, err}
	}
	if exit.err != nil {
		fmt.Fprintf(os.Stderr, "blindlot %s: %v\n", c.name, err)
	}
	if exit.code == exitUsage {
		fmt.Fprintf(os.Stderr, "usage: blindlot %s %s\n", c.name, c.usage)
	}
	return exit.code
}

// findCommand prefers a two-word name, so that "log create" is not "log" with an argument.
func findCommand(args []string) (c command, rest []string, found bool) {
	for words := min(2, len(args)); words > 0; words-- {
		for _, c := range commands {
			if slices.Equal(strings.Fields(c.name), args[:words]) {
				return c, args[words:], true
			}
		}
	}
	return command{}, nil, false
}

// explainCommands answers arguments that name no command: with the commands that
// share their first word, or else with all of them.
func explainCommands(args []string) int {
	out, code := io.Writer(os.Stderr), exitUsage
	var listed []command
	if len(args) > 0 {
		for _, c := range commands {
			if strings.HasPrefix(c.name, args[0]+" ") {
				listed = append(listed, c)
			}
		}
		if slices.Contains([]string{"help", "-h", "-help", "--help"}, args[len(args)-1]) {
			out, code = os.Stdout, 0
		} else {
			fmt.Fprintf(os.Stderr, "blindlot: %q is not a command\n\n", strings.Join(args[:min(len(args), 1+min(1, len(listed)))], " "))
		}
	}
	if listed == nil {
		listed = slices.Clone(commands)
	}
	slices.SortFunc(listed, func(a, b command) int { return strings.Compare(a.name, b.name) })
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprint(table, "usage: blindlot COMMAND [arguments]\n\n")
	for _, c := range listed {
		_, _ = fmt.Fprintf(table, "  %s\t%s\n", c.name, c.summary)
	}
	_, _ = fmt.Fprint(table, "\nRun \"blindlot help COMMAND\" for its arguments.\n")
	_ = table.Flush()
	return code
}

// newFlags returns a flag set for parseFlags.
func newFlags(name string) *flag.FlagSet {
	fs := flag.NewFlagSet(name, flag.ContinueOnError)
	fs.SetOutput(io.Discard)
	return fs
}

// A helpRequest is what parseFlags returns for --help.
type helpRequest struct{ flags *flag.FlagSet }

func (helpRequest) Error() string { return "help requested" }

// parseFlags parses args, in which flags may follow positional arguments.
// Everything after "--" is positional.
func parseFlags(fs *flag.FlagSet, args []string) (positional []string, err error) {
	for {
		if err := fs.Parse(args); errors.Is(err, flag.ErrHelp) {
			return nil, helpRequest{fs}
		} else if err != nil {
			return nil, usageError("%v", err)
		}
		rest := fs.Args()
		if used := len(args) - len(rest); len(rest) == 0 || used > 0 && args[used-1] == "--" {
			return append(positional, rest...), nil
		}
		positional, args = append(positional, rest[0]), rest[1:]
	}
}

// parseOnlyFlags parses args for a command that takes no positional argument,
// and checks that the required flags were given.
func parseOnlyFlags(fs *flag.FlagSet, args []string, required ...string) error {
	positional, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if len(positional) > 0 {
		return usageError("unexpected argument %q", positional[0])
	}
	for _, name := range required {
		if fs.Lookup(name).Value.String() == "" {
			return usageError("--%s is required", name)
		}
	}
	return nil
}

func printFlags(out io.Writer, fs *flag.FlagSet) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table)
	fs.VisitAll(func(f *flag.Flag) {
		value, usage := flag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false"}, f.DefValue) {
			usage += " (default " + f.DefValue + ")"
		}
		_, _ = fmt.Fprintf(table, "  --%s %s\t%s\n", f.Name, value, usage)
	})
	_ = table.Flush()
}
