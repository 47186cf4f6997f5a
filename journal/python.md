# The client inside a Python app

A Python app had to run `blindlot proxy` beside it. The trust rules must stay in Go alone, and Python's servers fork.

## A C library, or the proxy as a child

`cd interop && go test -run '^$' -bench Python` asks each question from all four sides in a random order, and checks every answer. Each figure is one run's median in milliseconds,
of 200 questions, or 15 at 7 MB. The 32-core guest had a load average of 35 to 75, and the cluster shared our eight cores, so differences under 1 ms mean little.

| Question | Go | The proxy adds, sync | The proxy adds, async | The C library adds |
|---|---|---|---|---|
| 3 KB | 13.9, 13.1, 16.4 | 1.9, 2.1, 1.6 | 2.4, 2.7, 2.4 | 3.6, 5.5, 6.9 |
| 400 KB | 25.8, 20.7, 23.1 | 3.0, 1.7, 2.2 | 3.4, 2.4, 2.2 | 10.5, 8.6, 11.2 |
| 7 MB | 243, 254, 249 | 14, 4, 12 | 22, 10, 17 | 22, 9, 3 |

The target was under 2 ms at 3 KB. The sync client met it in two runs of three, and in two of three earlier ones (2.7, 1.4, 1.8). The async client missed it in all. No quiet machine was measured.

We expected the library to be the faster. We did not find out why it is not. One guess is that it collects garbage far more often, since it lacks the proxy's 32 MiB of ballast. So the table shows that the proxy costs little, and not that a library must cost more.

| | C library (`experiments/clibrary`) | Proxy |
|---|---|---|
| After a fork | Five children of five hung on their first question, until an alarm ended them at 6 s | Works |
| Needs | glibc 2.34 as built, and a C compiler for each target | Nothing: it is static, and Go cross-compiles it |
| Size | 11.9 MB | 11.2 MB, in a wheel of 4.7 MB |
| Start | Not timed | 7 ms, and 10 MB resident |
| New code | Cancelling, errors, receipts and async, over a C interface | A listener. The proxy has the rest |

The fork decides it. Loading the library late does not help an app that asks once before it forks.

## No socket file

A socket in a private folder would have let us use httpx's own transport. But the file stays when the app and the proxy are killed together, and a pool's open connections would be shared by forked workers.
So the proxy's standard input is one of a socket pair, and each request passes it one end of a new pair. It has no address, and its input ends when the app's last process does.
The price is a small transport of our own. macOS is said to lose a descriptor that is closed while in transit, and we could not test there, so the wheel is for Linux only.

Forked workers share the proxy, so any of them can fetch a receipt, and a retry in another worker waits for the first try to be recorded. A child closes its copies of open connections at the fork, or a cancelled answer would go on.

At first the async client always connected in a thread, in case the proxy had to be started again. It added 3.8, 3.1 and 2.8 ms at 3 KB. It now uses the thread only when it would have to wait.

With the proxy killed every 50 ms on average under four threads, 1,360 lists of models came whole and 160 failed, all with `interrupted`. With it paused for a second under 800 tasks, all were answered.

## Where the two milliseconds went

Most were Python's own CPU, on cold caches, and half of that is `httpx` itself: with a transport that does nothing it took 0.63 ms of the sync client's 1.25. These are medians of CPU for one question, side by side in three runs at a load average of 390, in ms:

| Build | Sync | Async |
|---|---|---|
| Before | 1.75, 1.89, 1.86 | 2.40, 2.37, 2.52 |
| No search for cookies, a write's timeout set only if it blocks, and one turn of the event loop less | 1.77, 1.78, 1.89 | 2.21, 2.19, 2.33 |
| **And `httptools` in place of `h11`** | 1.28, 1.35, 1.37 | 1.79, 1.85, 1.87 |

`httptools` is a compiled dependency, where `h11` came with `httpx`. It does not write requests or notice a closed connection, so the transport does both, and a test cuts a response at every byte.
The benchmark had also started and stopped an event loop inside each async question's time, which no app does. That was 0.1 to 0.2 ms, and is left out now.

## The SDK left the end of its answers unread

The proxy takes a connection that is closed with bytes unread for an answer that was not delivered. OpenAI's Python SDK closes at `[DONE]`, and the proxy sent HTTP's last chunk in a write of its own.
We saw it as runs of one seat for a repeated question. Of 200 streamed answers, 23 were closed with that chunk unread. With both in one write, none was. Any caller of the proxy that stops at `[DONE]` had this fault.

## httpx, and the wheel

Version 3 of the SDK has moved to `httpx2`, and still takes an `httpx` client. Earlier versions take only that, so we return it. Error codes are strings that come from Go, so Python has no list to keep in step.
`packaging/` writes the wheel as it does the archive, so it needs no Python, and two builds gave the same bytes.

The table of cases first expected `model-failed` for a model that fails or breaks off. All three clients agreed with each other against us: a question that alone fails is `rejected`, and a cut answer is `interrupted`, or `unavailable` if none of it had been shown.
