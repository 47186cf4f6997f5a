# A transport that stays on the caller's goroutine

## The problem

A question makes up to three requests. `net/http`'s Transport passes each through a writing and a reading goroutine, and the client's race of relays added
a third. In a profile of `short.json` those goroutines' own work was about 7% of a phone's CPU, and growing their stacks 5%. Each connection also kept
two stacks and 20 KB of buffers, which were a quarter of a generator's heap on `peak.json`.

## Options

| Option | Result |
|---|---|
| Keep `net/http`'s Transport | It remains for an app that must change how it dials: `Config.NewTransport` |
| A parser of our own | Not built. `Request.Write` and `ReadResponse` take about 3% each, and a hostile relay feeds that parser |
| **Our own connection, with `net/http`'s encoder and parser** | Chosen: `internal/http1` |

The default followed no proxy before, so nothing is lost there. What the two goroutines gave had to be had another way:

| `net/http` gives | `http1` does |
|---|---|
| Cancellation | Closes the connection when the context ends |
| A refusal that arrives during an upload | Writes a body of over 16 KiB on a goroutine. Any socket takes less at once |
| Noticing that an idle connection was closed | Peeks at the socket before using it. Otherwise a relay's restart would cost a token |
| Sending a GET again after that race is lost | The same |
| A bound on the head | 64 KiB, with any interim responses |

It also holds the handshake's last flight back for the first request, so the two share a packet and the relay wakes once.

A race now asks its first server on the caller's goroutine. A timer starts the loop that asks further servers, and only if the first is slow.

## Smaller things

- **Stacks.** A question needs about 12 KB. Growing to that in steps was 4 to 5% of the CPU, since each step copies a deep stack with cold tables.
  `stack.Grow` does it once, at the top. 32 KB cost 2% by itself, because the runtime caches no stack of that size. 16 KB sufficed once the signature code's buffers left the stack.
- **Timers.** To `Reset` a pending timer makes the runtime look at every other timer of that processor. With thousands of phones in a process that was 1.5%.
  The watchdog stops its timer and makes a new one.

[phone.md](phone.md) has the result of all this together. The parts were not timed apart, since each is smaller than the machine's noise.

Once QUIC carried nearly every question, TCP [went back to `net/http`](one-owner-of-repeats.md#one-owner).
