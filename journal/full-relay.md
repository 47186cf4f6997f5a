# One host and a full relay

## The problem

The relay's QUIC had three limits that one host could use up: connections on a loop, handshakes under way, and connections under a cap on memory. Every other phone then went to TCP.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| A limit for each address | A carrier puts thousands of phones behind one. A limit high enough for those lets a few hosts fill the relay |
| Counting addresses only once full | It reads 65,536 cold connections while the loop waits |
| **Counting always, and closing a connection of the heaviest source only when full** | A map entry and a step in a heap for each connection |

## The details

- A newcomer must come back from a Retry before it displaces anyone, and only proved addresses count. Otherwise forged hellos could have a carrier's connections closed.
- The heaviest source must hold over twice the newcomer's, so that two large carriers do not take turns to displace each other.
- A host can choose its loop by its connection IDs. So for the cap on memory, which all loops share, the loop with the heaviest source gives way.
- A /48 of IPv6 is one source. A coarse prefix harms nobody while there is room.

In the tests one source fills a server, and each of nine others then gets a place while that source is refused. Phones behind one address lose their idle connections before any open answer.
The tests have one loop, so giving way across loops has not been exercised.

This bounds places, and not CPU. One host can still take a relay's time with handshakes, and hosts with as many addresses as there are places can still fill it.
