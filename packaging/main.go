// Command packaging makes the release archive, the OCI images, the Python wheel and the npm package from built programs,
// for "make dist", "make images" and "make clients".
// With the same files and the same Go version it writes the same bytes, whoever runs it and whenever.
//
// It is a module of its own, so that the product depends on nothing that it needs.
package main

import (
	"flag"
	"log"
	"time"
)

// A release says what is being packaged.
type release struct {
	version, commit string
	system, arch    string
	date            time.Time // of the commit
	source, bin     string    // the checkout, and the folder of programs
	out             string
}

func main() {
	log.SetFlags(0)
	var r release
	flag.StringVar(&r.version, "version", "", "the release's version")
	flag.StringVar(&r.commit, "commit", "", "its commit")
	flag.StringVar(&r.system, "os", "", "the programs' GOOS")
	flag.StringVar(&r.arch, "arch", "", "the programs' GOARCH")
	flag.StringVar(&r.source, "source", "..", "the checkout")
	flag.StringVar(&r.bin, "bin", "", "the folder of programs")
	flag.StringVar(&r.out, "out", "", "the folder to write to")
	seconds := flag.Int64("date", 0, "the date of every file, in seconds since 1970")
	flag.Parse()
	r.date = time.Unix(*seconds, 0).UTC()

	write, ok := map[string]func() error{"archive": r.writeArchive, "images": r.writeImages, "wheel": r.writeWheel, "npm": r.writeNPM}[flag.Arg(0)]
	if !ok || r.version == "" || r.bin == "" || r.out == "" {
		log.Fatal("usage: packaging -version V -commit C -os S -arch A -date N -bin DIR -out DIR archive|images|wheel|npm")
	}
	if err := write(); err != nil {
		log.Fatal(err)
	}
}
