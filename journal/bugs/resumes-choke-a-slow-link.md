# Resumes choked a slow link, and the answer ran twice

**Found by** an independent test of the clients, by a model, with the script `clients4-lead-slow-uplink.py` at `SIZE=14000`.

**How it showed.** At 40 kbit/s and a round trip of 1 s, a change of network just as the node began gave two tokens and two inferences, each time.

**Cause.** A silent resume is followed by another every 0.5 s, so that one is sent soon after a pause ends. Each is a new connection, and together they were more than the link could carry.
Only six requests stay open, so most were dropped before their handshakes ended. None arrived in 8 s, and the node stopped the answer.

**Fix.** Two resumes that have connections and no handshake show a link that is up and slow, and the next then waits 2 s. A proxy near the phone accepts connections during a pause too,
so the usual pace returns after 6 s, the longest pause that an answer must outlive. The script then gave one token and one inference, 3 times of 3.

**Rejected.** Pacing by the measured round trip: a change of network resets that to 100 ms.

**Test.** The last story of `question`'s `silence.txt`.

**Cost.** Behind such a proxy, an answer can go on up to 1.5 s later after a short pause, if the connections made meanwhile are lost.
