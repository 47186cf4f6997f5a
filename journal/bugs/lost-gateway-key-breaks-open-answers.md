# Open answers break after every gateway has lost its disk (open)

**Found by** the fleet's simulation, with seed 7310454.

**How it showed.** All three gateways got empty disks at 10 s. Four open answers broke 60 to 100 s later, two of them with `unknown-gateway-key`. The judge excuses a break only within 20 s of such a fault, so the seed fails.

**Cause.** The gateways' key lay only on those disks. A resume is sealed to that key like a question, and phones refuse another until its promise ends, 62 to 72 minutes later. The phones tried to resume until their patience or deadline ran out.

**Why it is open.** An earlier key would break the promise that keeps a key from marking a few phones, and released phones would refuse it. A copy of the key at another role would let that role open requests.

**Test.** `keystories.TestKnownIssueNothingIsAnsweredAfterEveryGatewayLosesItsDisk`.
