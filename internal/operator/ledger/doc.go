// Package ledger says yes to a token at most once.
//
// A shard is three or five replicas with no leader. A Client asks a majority of them, and the others if that is slow or decides nothing.
// Each says yes to a digest once, and a majority's yeses accept the spend. A replica sees keyed digests and which
// gateway or issuer sent them: never a token, an account or a question.
//
// No token is accepted twice, whatever crashes, pauses or is cut off, and whatever disks come back. A replica earns its
// vote from peers that still vote, or from the log, and never from its disk. If a majority loses its memory together,
// the shard's open tokens are lost. docs/protocol/ledger.md is the specification. The rules are in package core and
// the disk in package journal. This package is the network and the clock around them.
//
// # Spending
//
// Integers are big-endian, and the formats are those of a shard of three.
//
// Spends and ballots are notices on a mutual-TLS link, whose ALPN name is blindlot-link/1+ledger/4. Ballots answer
// spends in order, at once, and wait for no disk.
//
//	greeting  11 ‖ 96 bytes that are ignored
//	spends    1 ‖ shard(2) ‖ up to 1,024 × (kind(1) ‖ number(4) ‖ terms(8) ‖ digest(8))
//	ballot    1 ‖ 3 × run's ID(8) ‖ voting(1) ‖ one verdict(1) for each spend
//
// Verdicts are 1 yes, 2 spent, 3 closed, 4 unknown epoch, 5 wrong terms and 6 not voting. An empty list is a probe. A
// malformed message, another shard's, or a kind that the caller's role may not spend ends the link.
//
// A spender asks the two replicas whose votes have lately been fastest, and the third if they are slow or decide
// nothing. With only two to ask, it asks the one with the lower number first, and the other after its yes. So of
// several copies of one question, one wins both votes.
//
// It waits up to six seconds for a vote on which a spend hangs, since that replica may have said yes. With no quorum of
// voters, or none with room, it fails spends at once and leaves the tokens unspent.
//
// With five replicas a spender asks the fastest three, and then the other two. With only four to ask, it asks the three
// with the lowest numbers, and the fourth only after two yeses. With only three, it asks the lowest, and the others
// after its yes. Each list of three in a format then has five entries, and a greeting 144 bytes. Every message but a
// list of spends has 16 added to its first byte.
//
// In a claim, each owner is an entry ahead of the spend in the same list: quota epoch 0, terms 0, and the owner as its
// digest. Its verdict is 3.
//
// # Joining
//
// A starting run does this with each peer, by POST /v1/peer?life=L&replacement=R&number=N. It needs no log.
//
//  1. Hello. The peer says whether it votes, and gives its vector and a single-use challenge. The starting run repeats
//     this until a quorum of voters agree. Then it takes the next number of its place.
//  2. Announce. The peer grants, if the challenge is its latest. It gives its vector, the end of its journal, and the
//     digests that are not yet written. The starting run notes the grant.
//  3. Copy. The peer gives the open epochs' digests, 2 MiB at a time. The starting run repeats this up to that end. It
//     starts again if the peer's run has changed, or the grants do not agree.
//
// The messages are:
//
//	request   1 ‖ ID(8) ‖ step(1) ‖ run's ID(8) ‖ generation(2) ‖ challenge(8) ‖ from position ‖ until position
//	reply     12 ‖ ID(8) ‖ run's ID(8) ‖ machine ‖ 1 if it votes, or 2 ‖ granted(1) ‖ challenge(8) ‖ count(2) ‖ (epoch(5) ‖ digests held(4))…
//	          ‖ facts ‖ end position ‖ next position ‖ done(1) ‖ vector ‖ batches
//	facts     2 × floor(4) ‖ life(4) ‖ 3 × machine ‖ count(2) ‖ (epoch(5) ‖ key ID(2) ‖ map hash(8))…
//	machine   generation(2) ‖ replacement ID(4)
//	vector    3 × (generation(2) ‖ number(4) ‖ ID(8))
//	position  writer(8) ‖ segment(8) ‖ offset(4)
//	batch     epoch(5) ‖ count(4) ‖ digests(8 each). Kind 2 is a quota epoch's claims, a slot and an owner in turn
//
// Voters ask each other for a Copy four times a second, and take the maximum of their vectors. A voter that finds a
// higher run in its own place exits. One that hears of a later life starts a new run in it.
//
// Copies are incremental. Only one process ever writes a segment, under a random ID, so a position stands for one exact
// history. A replica stores how far it has copied each peer after those digests, in the same journal, so that is true
// of an old disk too. A peer that lacks the position's writer serves from its beginning. Voters copy 13 seconds behind,
// which outlasts a spend that waits for two slow replicas in turn.
//
// # When the controller founds a life
//
// Each replica tells the controller twice a second whether it is voting, joining or applying. It applies if it cannot
// hear a quorum of voters. An application names the life in its manifest, the ID that it would have as a founder, and
// its seal if it has one.
//
//   - If the controller hears a quorum of voters, it raises the life's last epoch to the one in use, and unlists the
//     founders once all their places vote.
//   - If the controller hears a quorum of applicants whose seals agree, it founds a life that keeps the epochs, at
//     once. It lists the other places as absentees, whose last seals go on counting until they vote again.
//   - If the controller hears for 2 s too few voters, but a quorum with the applicants, it asks the voters to seal.
//     Each does, and applies as a new run. An applicant that has announced a run withdraws it. The controller asks the
//     same if most gateways miss the shard while an applicant has a seal, since some voter then takes no connections.
//   - If the controller hears for 2 s a quorum of applicants, or at one moment all, with no hope of agreeing seals, it
//     founds a life by a break, and puts the next token key in use.
//   - If a replica that has not applied could complete the seals, the controller first waits until that one has been
//     silent for 12 s, and no longer than that in all. It waits 8 s for one that has been silent for longer, if every
//     applicant with a seal says that it may have stopped by plan.
//
// Each replica reports to every replica of the log, by POST /v1/control/replica. A report counts for 3 s. Extension 42
// of the manifest has each shard's life. A new shard's first life is founded like a break, and loses nothing.
//
// A planned stop seals, and needs no log. The replica then tells its peers, by POST /v1/peer-stop with its run's ID(8).
// A process takes a peer to have stopped by plan if it has said so since it last voted, or if the process has neither
// heard it vote nor joined without it. A voter that hears of a later life seals too.
//
// A process that stops while it applies stores its founder's ID too. If the log turns out to have named that ID, the
// next process presents that founder's seal, since it never voted.
//
// # Machines
//
// A machine that replaces a replica has the next generation and a random replacement ID, which is in its certificate.
// Two machines with one generation and different IDs are twins, as an old copy of the topology makes them. Safety does
// not rest on the following, which keeps two machines from displacing each other for ever:
//
//   - A replica stores the latest machine of each place, and refuses all others. Of two twins it keeps the one that
//     came first. One with the ID 0 counts as the earlier.
//   - If it hears of the other twin from a peer, it refuses both, until a machine of the next generation comes.
//   - A machine that hears of its successor or its twin exits.
//
// # Digest keys
//
// A replica records its keys' check values in the file digest-keys, with a checksum, and takes no other key than its
// spends were stored under. Peers send those values in the header Blindlot-Digest-Keys, and a replica does not copy a
// peer whose keys differ.
//
// Each server reads its key files every second, and keeps the key of an open epoch in memory whatever they say. If its
// config leaves that key out, it looks for digest-N.key beside the others.
//
// Replicas learn floors from each other as well as from the log, and epochs from peers of their own life. They ask the
// log at once when a spend names an epoch that they do not know.
//
// # Life 0
//
// In life 0, replicas and spenders work together with those of v0.6. These things differ:
//
//   - Syncs: every ballot and reply waits until all before it is durable.
//   - Joining: a starting replica grants too, unless its disk is empty, damaged or another machine's. Runs have no
//     order, and the challenge alone keeps an old announcement out. A new process must first hear from the log that
//     life 0 goes on.
//   - Applying: only a replica with such a disk applies, so a cold start waits for its peers and loses nothing.
//   - The end: the controller asks every voter to seal. Once its manifest says that life 0 is over, a spender drops any
//     replica that still votes in it.
//   - Marks: v0.6 judges disks by them. A replica carries them unchanged, and judges none.
//   - Ballots: a voter's begin 2 ‖ mark(8), or 10 ‖ mark(8) ‖ replacement ID(4) ‖ 4 ignored bytes, in place of 1.
//   - Replies and states: each machine in the facts is followed by mark(8), and the life is ignored. A state ends after
//     its positions. With any replacement ID, its form is 3, and a reply begins with 9 and has 12 ignored bytes for its
//     vector. With none, machines have no ID, the form is 1, and a reply begins with 1 and has no vector. Batches of
//     quota epoch 0 are skipped.
//   - Claims: a yes is stored as digests that core/lifezero.go derives from the slot, the voter's place and the owner.
//     They still count in later lives. Old disks can give such a slot to a second owner.
//
// # Requests for operators
//
// Each gives JSON:
//
//   - GET /v1/status: what blindlot status shows of the replica, with its state and life, its peers, the runs that it
//     knows, the spenders that it has heard in the last two seconds, and any problem with its disk or keys.
//   - GET /v1/removed: the least generation that the replica accepts of each machine, by role and name. Provisioning
//     compares its folder with that.
//   - GET /v1/machines: the IDs of the replacements that it accepts, and the machine in each place of its shard.
//     Provisioning reads that too.
package ledger
