// Package load plays one share of a workload's phones against a deployment, and records what they
// sent and got back.
//
// Each phone is the real client with state of its own, made when it first asks. The package supplies
// its storage, clock and sockets, and watches it, but changes nothing that it does. Arrivals are open
// loop: a question is asked at its scheduled time, whatever became of the ones before. Only a
// generator that is itself out of CPU, memory or files sheds arrivals, and it records each as an error.
//
// # Where simulated phones differ from real ones
//
//   - A warm phone has a copy of the state that an earlier question left, and an earlier phone's ticket and connection. So
//     a kept connection has been idle for about a second, never for thirty.
//   - A stale phone has no ticket and no connection. Its checkpoint is 1,000 entries and 90 minutes old.
//   - Tokens are lent from a pool that the real issuers refill. A phone with none buys its own. Quota never binds.
//   - Storage is memory, so no wait includes a write to flash.
//   - Each datagram is delayed, paced and lost by itself, to within 0.25 ms, so QUIC's handshakes and recovery are real.
//     Headers and padding count as wait.
//   - The kernel's TCP sockets see no delay. A model plays the handshake, slow start and retransmission, with Linux's
//     constants.
//   - Two questions at once on one phone each have a transport and a link of their own.
//   - A question has at least 53 bytes, and a chat's message 90. An answer has a few bytes of framing more than the
//     workload says.
package load
