# Whose proxy it is, and the Responses API

**Any local user could steer the owner.** By preparing draws and using up those that a gateway disliked, another user led 8 of 8 questions to 3 seats of 2,000.

| Option | Verdict |
|---|---|
| A key, always | Breaks every program that followed the manual's `apiKey: "unused"` |
| A Unix socket only | Most SDKs cannot use one without a transport of their own |
| Search `/proc/net/tcp` for the peer | Its cost grows with the machine's sockets |
| **Ask the kernel for that one socket (`sock_diag`); a key on other systems; a socket file on request** | Chosen |

The kernel reports a socket that has been closed as root's, and answers with a listener when there is no such connection. A proxy run by root would have served anyone who sent and closed, so both are refused.

**The Responses API is translated on the phone.** A node that spoke it would need a second allow-list, and would learn which SDK a phone uses. As a chat it also keeps its seat with no new rule.

We meant to keep no state at all. But Vercel's SDK, by default, sends an earlier answer back as an ID alone. An ID cannot carry the text, since it is streamed before the text exists.
So the client keeps 4 MiB of recent items in memory for an idle hour.

**OpenAI's Go SDK retries after any error of its transport.** After a node's `rejected` that is a new draw, and perhaps a second crashed server. It gets a 400 instead, and other callers the typed error.

**A silent stream** gets its headers and a comment after 4 s, under httpx's default of 5 s. Sending headers at once would turn every quick failure into a 200.
So a slow stream's headers cannot name its seat, and the receipt is fetched by request ID.
