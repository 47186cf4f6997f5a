# Open streams and uploads

## The question

Reasoning models keep an answer open for a minute, which makes 650,000 open streams. Does any role's memory or CPU grow faster than the streams, or than the bytes of photos?

`experiments/growth` has two workloads, each at three scales: nearly idle, small and ten times that. We take the idle run's figure from each of the others, and divide by the difference in load.
[The manual](../docs/performance.md#open-streams-and-uploads) has the result. Nothing grew faster than the load. The largest run had 12,000 streams, which gives each of its 40 nodes about its share of 650,000. A relay held only 4,000.

## What went wrong, and what stands out

All runs shared eight cores with other work, and the three scales ran at once.

- **A node takes 200 KB of resident memory a stream,** at both sizes, and four times a relay's. It keeps each answer's chunks for resumes, so the figure should grow with an answer's length. We did not profile it.
- The run of 12,000 had 14,154 resumes, about one for each open stream, as a stall of the whole machine would cause. Two of its 4,037 questions failed: after 11 resumes their node no longer held the answer, and a second minute did not fit the deadline.
- We repeated it with a collection each second, to get live memory. 170 questions were refused as overloaded, and the relays' figure was no lower than the resident one, so we did not use it.
- A third run, with the light phones in three processes, had 1,190 refused. We took heap profiles at 10,447 open streams. The three relays had 257 MB of heap and 67 MB of stacks, and the three gateways 94 and 5. With all that is idle counted in, that is 31 and 9 KB a stream.
- A megabyte costs a node 6.7 ms, more than a relay's 4.2, though the relay takes it in 800 datagrams. We did not look into that.
