# An answer that outlasts its app's sleep

A node stops an answer 8 s after its reader has gone. A phone suspends an app within seconds of the user leaving it, so a user who looked at another app lost any long answer.

## Where the app says so

| Option | Against it |
|---|---|
| A message when the app goes to the background | The system may give no time to send it, and a gateway could drop it |
| An option of each client, or of each call | Five APIs to change: Go, the binding, Kotlin, Python and npm. An app cannot know at which question it will sleep |
| Two minutes for everyone | Each phone that vanishes holds a slot for up to fifteen times as long, also in apps that never sleep |
| **`linger` in `device.json`, sent as `blindlot-linger` inside the envelope** | One more key that a trust root's loaders must skip |

The field gives an attacker nothing new: a phone could already hold a slot by resuming every few seconds.

## What had to change

- The node's wait for a reader is the longer of 8 s and the field.
- That was not enough for a short answer, which ended early in the sleep and was forgotten a minute later. Such an answer now moves to a second queue for another minute. Both queues stay in order of age, and the second gives up its room first.
- The phone gave up a minute after its last chunk. It now allows `linger` and 8 s, if that is longer.

## In a rollout

At first a stopping node kept a finished answer for only 10 s. We thought that two minutes would slow each step of a rollout. That was wrong: the node has given up its address and its model server by then, and the next node does not wait for its exit.
It now stays until each finished answer's `linger` has run out, and the platform, which killed it after 45 s, allows that. With no such answer it leaves as before.

| Option | Against it |
|---|---|
| Stay only for answers that had no reader at their end | A relay takes 2 s to miss a phone, so a short answer ends with a reader though its app is asleep |
| Tell the platform the sleepers' handles, as the node does for the last 10 s | The operator would learn which questions asked to linger. A resume finds the former node without that |
| Stay for a platform that is stopping too | Its seats have no node meanwhile, so one question could add two minutes to their outage |

The price is one idle node process beside the next, for up to two minutes. Its stay shows the operator that some recent question at that seat asked to linger.

## Seen

On the simulated clock (`TestAnAppThatSleeps`), a phone that was cut off for 115 s got the whole answer for one token and one inference, both when it woke in mid-answer and long after the end.
With real processes, a Node.js app was stopped by `SIGSTOP` for 108 s as its answer began. With `"linger": "2m"` it read the answer to its end, and without the key it got `interrupted`. The proxy, over QUIC and stopped for 75 s, did the same. No real phone was tried.

Ten Python clients were stopped for 105 s as their answers began, during a rollout of four seats. With the node's stay cut to 10 s, all eight whose nodes had been replaced got `interrupted`. With the full stay, all six such got their whole answers, though two relays and a gateway were killed meanwhile.
