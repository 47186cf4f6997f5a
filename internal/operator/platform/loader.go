package platform

import (
	"crypto/sha256"
	"io"
	"os"
	"sync"
)

// programName is what a node's process is called.
const programName = "blindlot-node"

// A program is a private copy of a binary, hashed as it was copied. It is the
// copy that runs, so a file that changes after it was measured changes nothing.
type program struct {
	frozen
	digest [sha256.Size]byte
	users  int
}

// A loader shares one program among the seats that use the same Image.
type loader struct {
	mu       sync.Mutex
	programs map[*Image]*program
}

func newLoader() *loader { return &loader{programs: map[*Image]*program{}} }

// load returns image's program. Call release when its node has exited.
func (l *loader) load(image *Image) (*program, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.programs[image]
	if p == nil {
		binary, err := os.Open(image.Binary)
		if err != nil {
			return nil, err
		}
		defer binary.Close()
		hash := sha256.New()
		p = &program{}
		if p.frozen, err = freeze(io.TeeReader(binary, hash)); err != nil {
			return nil, err
		}
		hash.Sum(p.digest[:0])
		p.compact()
		l.programs[image] = p
	}
	p.users++
	return p, nil
}

func (l *loader) release(image *Image) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.programs[image]
	p.users--
	if p.users == 0 {
		p.discard()
		delete(l.programs, image)
	}
}
