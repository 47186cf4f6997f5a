# The drill's attacker gave up at a relay's first refusal

**Found by** three runs of `attacks-in-overload.json` for a comparison of two commits, by a model. Two failed with `misbehave split_log at 52 s: overloaded`.

**The wrong guess.** The attacker's client is patient, and has 10 s. So we took it that a relay had refused every view for that long, and looked at the valve and at a shortage of nodes.
But the error named no deadline, and the fleet was answering 600 questions a second.

**Cause.** `refusal.Patient` does not repeat a request whose body it cannot get again. `serve.Get` sends `http.NoBody` with no `GetBody`, which it took for such a body. So the first 503 was final.
The relay was right. The monitor uses `Patient` too, but with no body at all.

**Fix.** An empty body is none. The workload is unchanged.

**Test.** `refusal.TestAPatientCallerRepeatsARequestWhoseBodyIsEmpty`.
