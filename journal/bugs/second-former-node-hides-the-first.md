# An answer could not be resumed once its seat had changed nodes twice

**How we knew.** The [recorded check of promises](../final-check.md) rolled a release out, and then took it back while a long answer still streamed from the seat's first node.
The phone lost its relay, resumed, and got `not-held` though that node was alive.

**Cause.** A gateway remembered one former node for each seat. That was enough while a node stayed for only 10 s after leaving its seat. Since nodes overlap, one may stay for an hour.

**Fix.** A seat keeps every former node for as long as its link lives, and a resume asks each in turn. Refusing a second change until the first node has gone was the other option, but it would let one long answer delay a rollback.
`TestAnAnswerIsResumedThoughItsSeatHasChangedNodesTwice` failed before the fix.
