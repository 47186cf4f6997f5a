# The full scale

## The questions

One 32-core machine carries about 5,000 questions a second on 200 nodes and three gateways. These need more machines, and were written down before any was borrowed.

1. **At a tenth.** What does each role, with its host's tunnel, take for 1,000 questions a second? That sizes the full run. What do relays on their own hosts add?
2. **`peak.json` at `full`.** With 2,000 nodes and dozens of gateways, a node's chunks share no packet, and a spend shares no batch. Does an answer cost more there, and do the six crashes still fail no question?
3. **`rollout.json` at `full`.** Do 2,000 nodes roll out in five minutes under that load, while 5 million devices refetch?
4. **A zone cut off by the network.** Do the other two carry the load, and how long do its questions wait?
