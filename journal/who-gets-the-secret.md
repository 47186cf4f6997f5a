# Who gets a chat's secret at a shared proxy

**The problem.** A request got a chat's secret if it began with that chat's last one. A right guess is such a request, and `cached_tokens` and the time then confirm it.
[The first fix](bugs/guessed-opening-gets-the-secret.md) asked for the opening's whole answer too. A stranger can get that by asking the same at a temperature of 0, wrong guesses were free, and a guessable name needed no answer.

## Callers that something tells apart

The secret is kept for each chat and caller: a digest of the key and account headers, `user`, `safety_identifier`, `prompt_cache_key`, `cache_salt` and the chat's name. A stranger neither gets the owner's secret nor displaces it.
Nor does a stranger's first request get the chat's bundle, which would save a round trip.

A key counts whole. Its JWT's subject would survive a renewal, but the proxy checks no signature, so anyone could write it. A renewal so costs one miss.

## Callers that nothing does

**A remainder is inherent.** If the owner's next turn hits the cache, then the same bytes from anybody else, at that moment, hit it too. All that can be done is to make those bytes hard to guess, or guesses few.

| Option | Verdict |
|---|---|
| No cache without a caller or a name | Every unnamed chat on a phone, which has one user, would lose it |
| Hide a nonce in the answer's text | It changes what users read, and what the model is asked next |
| Ask for an ID that we returned | SDKs send a chat's answer back as text alone. Tool calls have IDs, but an app's fixed examples have them too. Not built |
| Report no `cached_tokens`, and delay a hit | It would take away the wait that the cache exists to save |
| **Ask for a long answer that the model sampled** | Only the owner has seen it. The limits, 200 letters and a temperature of 0.5, are a judgement, and no entropy was measured. A release whose own default is greedy defeats it |
| **Otherwise, let a wrong guess take the secret away** | One guess at an opening, and two after each later turn |

The client cannot tell which chat a wrong guess was aimed at. So any request that gets no secret counts against all of its caller's chats that have no such answer. Three drafts failed on paper:

1. **Forget those chats.** The owner's next turn then misses, and counts as a guess itself. Two chats that take turns would make each other miss for ever.
   So a guess with the next turn's number of answers is counted apart from any other. That is why a later turn allows two.
2. **Excuse a miss that matches a chat which has lost its secret.** The stranger keeps a chat of their own, and sees by that whether a guess was excused. Guesses are free again.
3. **Trust a chat once the draw has seen it go on,** as the first fix did. A right opening with any answer goes on from the owner's chat, and a wrong one does not. The stranger's *next* turn then shows which. The rule now reads only the request.

**The cost:** many unnamed chats of one caller, all with short or unsampled answers, keep making each other miss once one has. Names end that, since each name is a caller.

## What the cache does not cause

We tried two more probes. Going on from a guess, and branching from it twice, both hit or miss by whether the *draw* took the guess for the owner's chat.
The draw knows an unnamed chat by any of its messages, whoever sends them, and showed that before there was a cache: by `Blindlot-Seat`, and by one round trip in place of two.

Keying the draw by the caller would close that wherever callers differ. But an app that renews its key, or sends a new `user` with each request, would then show its chat to a new node at each turn, and its retries would be free draws.
That gives up a promise against the servers for one between local users, so at first we did not. A name that others cannot guess closes it for every request that has had its answer.

We first wrote that a name closes all of it. But a request that is identical to an unanswered one shares its draw under any name, since it may be a retry. Through a real proxy, with random names and different keys,
8 of 8 right guesses at a stopped opening went to its seat. A test showed the same among 2,000 seats, ten minutes after the stop.

## The draw goes by the sender

A right guess must look like a wrong one, which draws for free. So if the owner's retry can look like a stranger's guess, it draws for free too. No rule has both, and the only choice is what tells the two apart.

| Option | Verdict |
|---|---|
| Hide `Blindlot-Seat` | The time, the measurement and the receipt still show the seat |
| Give a match of another caller's a new seat, and charge a redraw | The stranger then reads the budget, by requests of their own that must pay |
| Key the draw by all that keys the cache | The manual has apps renew a JWT in the API key, and an app may make a `prompt_cache_key` for each run. Each would buy a draw |
| Key the digests by the sender, with no new field | No stored digest would match after the upgrade, so every open chat and retry would draw again |
| Key names too | An app that changes its key would have no way to keep a seat |
| One sender for each tie | A stranger who gives a guessed name becomes its sender, and can then guess at the owner's stopped request |
| **A mark of the sender on each unanswered request and each unnamed chat** | The sender is only what lasts: `user`, `safety_identifier`, the account headers, a key, or a JWT's subject |

A mark follows a spare flag of state 5, so every fixture opens unchanged. A record with none matches anyone, and takes its next sender's.
`TestNoSendersSeatsDependOnAnothersWords` plays two senders twice, with the first one's words equal to the second's and different, and the second must see the same seats, waits and budget.

**The cost:** an unnamed chat under a new `user` or a rotated plain key is a new chat. **What is left:**

- Users who differ only in a cache key, or who can forge a subject, are one sender.
- The last 16 greetings are still the device's. With one for each sender, a busy proxy would forget them, and a seat could attract chats by repeating one.
- A draft has no headers, so it matches any sender's chat. Otherwise every SDK's placeholder key would send a later turn's photo to the wrong seat. The proxy takes no drafts.

We found the last two by reading, and have no test of them.
