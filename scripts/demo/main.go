// Command demo starts a small replicated cluster, asks it a text question and a
// photo, shows what the client verified, and stops it. Its argument is the path
// of the blindlot binary. With --model it holds a conversation with a trained model instead.
// With --web it serves the chat page, and passes any further arguments to "blindlot up".
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/smollm"
)

func main() {
	model := flag.Bool("model", false, "fetch a small trained model, and talk with it")
	fetch := flag.Bool("fetch", false, "only fetch that model")
	site := flag.String("web", "", "serve the chat page in this `folder`")
	flag.Parse()
	if !*fetch && (flag.NArg() == 0 || flag.NArg() > 1 && *site == "") {
		fmt.Fprintln(os.Stderr, "usage: demo [--model] [--web FOLDER] PATH/TO/blindlot [FLAGS OF up], or demo --fetch")
		os.Exit(2)
	}
	var err error
	if *fetch {
		err = smollm.Fetch(context.Background())
	} else {
		err = run(flag.Arg(0), *model, *site, flag.Args()[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

type demo struct{ binary, dir string }

func run(binary string, withModel bool, site string, upFlags []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	dir, err := os.MkdirTemp("", "blindlot-demo")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d := demo{binary, dir}
	if withModel {
		return d.runModel(ctx, site)
	}
	if site != "" {
		fmt.Println("Starting every role as its own process...")
		return d.runWeb(ctx, site, upFlags)
	}
	fmt.Println("Starting every role as its own process, with 8 nodes...")
	return d.withCluster(ctx, 2*time.Minute, d.tour, "--nodes", "8")
}

// withCluster starts a cluster, uses it, and stops it, all within a limit of time.
func (d demo) withCluster(ctx context.Context, limit time.Duration, use func(context.Context) error, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	up := d.command(ctx, append([]string{"up", "--dir", d.path("cluster")}, args...)...)
	out, err := up.StdoutPipe()
	if err == nil {
		err = up.Start()
	}
	if err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = up.Wait() // it was told to stop
		fmt.Println("\nStopped.")
	}()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if fmt.Println(lines.Text()); strings.HasPrefix(lines.Text(), "ready") {
			return use(ctx)
		}
	}
	return errors.New("the cluster did not start")
}

func (d demo) path(name string) string { return filepath.Join(d.dir, name) }

func (d demo) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, d.binary, args...)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

func (d demo) tour(ctx context.Context) error {
	const text = "Can I take ibuprofen with warfarin?"
	if err := d.ask(ctx, fmt.Sprintf("%q", text), []byte(text)); err != nil {
		return err
	}
	picture := image.NewGray(image.Rect(0, 0, 800, 600))
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix)
	var photo bytes.Buffer
	if err := jpeg.Encode(&photo, picture, nil); err != nil {
		return err
	}
	if err := d.ask(ctx, fmt.Sprintf("a photo of %d KB", photo.Len()/1000), photo.Bytes()); err != nil {
		return err
	}
	status, err := d.command(ctx, "status", "--dir", d.path("cluster")).Output()
	fmt.Printf("\n%s", status)
	return err
}

func (d demo) ask(ctx context.Context, title string, question []byte) error {
	fmt.Println("\nAsking", title)
	if err := os.WriteFile(d.path("question"), question, 0o600); err != nil {
		return err
	}
	out, err := d.command(ctx, "ask", "--config", d.path("cluster/device.json"), "--state", d.path("phone"), "--file", d.path("question"), "--json").Output()
	if err != nil {
		return err
	}
	var got struct {
		Answer string
		blindlot.Details
	}
	if err := json.Unmarshal(out, &got); err != nil {
		return err
	}
	want := sha256.Sum256(question)
	for range 10_000 {
		want = sha256.Sum256(want[:])
	}
	if got.Answer != hex.EncodeToString(want[:]) {
		return fmt.Errorf("the answer %q is wrong", got.Answer)
	}
	fmt.Printf("  verified  a checkpoint of %d entries, cosigned by the witnesses: %s\n", got.Checkpoint.Size, got.Checkpoint.Root)
	fmt.Printf("  drew      seat %d, from %d live seats\n", got.Seat, got.LiveSeats)
	fmt.Printf("  verified  that it runs the logged release %s\n", got.Measurement)
	fmt.Printf("  answer    %s (the right digest)\n", got.Answer)
	return nil
}
