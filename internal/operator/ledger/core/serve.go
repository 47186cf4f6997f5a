package core

// A Step is what a replica asks of a peer.
type Step uint8

// The steps of a start, in order. A voting replica goes on with Copy.
const (
	// Hello stores the asker's machine, and gets a challenge.
	Hello Step = iota
	// Announce answers the challenge. The peer then stamps votes with the
	// asker's run, and tells how much there is to copy.
	Announce
	// Copy gets part of the peer's journal.
	Copy
	steps
)

// A Health is what a replica knows of its own disk.
type Health uint8

// The states of a disk.
const (
	// Undiagnosed lasts until a quorum of peers, and the spenders, have said what they saw of the disk.
	Undiagnosed Health = iota
	Sound
	Damaged
	healths
)

func (h Health) String() string { return [healths]string{"undiagnosed", "sound", "damaged"}[h] }

// A Request goes from one replica to another.
type Request struct {
	// ID is random, and comes back in the reply.
	ID        uint64
	Step      Step
	Run       RunID
	Machine   Machine
	Challenge uint64
	// Copy asks for the journal between From and Until.
	From, Until Position
	Shape       Shape
	// Number is zero until the run announces itself.
	Number RunNumber
}

// A Reply answers a Request.
type Reply struct {
	ID      uint64
	Run     RunID
	Machine Machine
	Health  Health
	// Granted says that the step was carried out.
	Granted   bool
	Challenge uint64
	// Sizes come with a granted announcement, so that the asker can make room once.
	Sizes []Size
	Extract
}

// A Size is the number of digests held for an epoch.
type Size struct {
	Epoch Epoch
	Held  uint32
}

// An Extract is the part of a reply that comes from the journal.
type Extract struct {
	// Facts are as durable when the rest was read, so they close any epoch whose
	// digests were left out.
	Facts Facts
	// Head is after the last commit that holds a digest.
	Head Position
	// Batches holds the open epochs' digests up to Next. Done says that Next has
	// reached the request's Until.
	Batches []Batch
	Next    Position
	Done    bool
}

// Serve answers a peer of the same shape, whether or not this replica is voting. The caller waits
// for the ticket and only then has the journal complete the reply, so that Head
// covers every yes decided before this call.
func (r *Replica) Serve(from int, req Request) (*Reply, Ticket) {
	p := &r.peers[from]
	reply := &Reply{ID: req.ID, Run: r.Run(), Machine: r.config.Machine, Health: r.Health()}
	if r.admit(from, req.Machine) {
		raise(r, &r.state.Numbers[from], req.Number)
		switch req.Step {
		case Hello:
			p.challenge = r.random()
			r.noteStartingPeer()
			reply.Granted, reply.Challenge = true, p.challenge
		case Announce:
			if p.challenge != 0 && req.Challenge == p.challenge {
				if r.runs[from] != req.Run {
					// A reply on its way from the run that died could bring a
					// mark that this run is never told of, and so cannot pass.
					p.asked = Request{}
				}
				p.challenge = 0
				r.noteRun(from, req.Run)
				reply.Granted = true
				for _, t := range r.state.Open {
					reply.Sizes = append(reply.Sizes, Size{t.Epoch, uint32(r.Held(t.Epoch))})
				}
			}
		case Copy:
			reply.Granted = true
		}
	}
	return reply, r.ticket()
}
