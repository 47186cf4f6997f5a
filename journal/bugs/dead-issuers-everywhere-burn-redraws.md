# An outage of every region's issuers spent all of a device's redraws

**Found by** following a lead from a model's independent test.

**How it showed.** An open chat had no tokens, and no issuer answered. Each try paid to move to the other region, and four tries spent four redraws.

**Cause.** Failing issuers made the seat's region lost, and a relay's reply was taken to show that another region could answer.

**Fix.** The call first asks the other region's issuers, without naming its seat there, and pays only once it has their token.

**Cost.** A chat that then cannot pay has bought a batch in the other region, which new chats use.
A chat that leaves a region for any other fault still pays before it asks the next one's issuers.

**Tests.** `scenario.TestAChatPaysToLeaveDeadIssuersOnlyForOthersThatWork`, and a rule of the simulation.
