# Twin witnesses cosigned two branches if someone passed a deposit on

**Found by** an independent test of the fixes to the witnesses, by a model. Script: `twin-forgets-relayed-deposit`.

**How it showed.** One of two machines with one key cosigned a branch. Its deposits, which any peer shows, were posted to the other, which then cosigned another branch of that size.

**Cause.** A witness stored a posted deposit of its own key as it would a peer's, without being bound by it. Its next claim was bound only by deposits that were new to it.

**Fix.** It refuses such a post, which no peer sends. The only other ways in for a deposit of its own key are a start and a claim, and both bind.

**Test.** `witness.TestATwinsDepositThatIsPassedOnStillBinds`.
