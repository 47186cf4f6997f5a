# A rollout went on while the machines that it gave the release hung

**Found by** the drill `sick-machines.json`, which twice saw its hanging release reach 7 seats where 6 are allowed. [The first fix](hang-excused-by-late-gateways.md) was a guess, and runs still reached 5.

**How it showed.** Four runs with a trace of each seat at each step, on a starved machine. In three, a seat was excused. In one of those two were, and the rollout never halted.
With answers of 15 s in place of about 3, the unchanged programs reached 7 seats in the one run that was tried.

**Cause.** The drill hangs a machine 4 s after its platform takes the order, and the old node may still be finishing answers then. Such a seat has not run the release, so it was excused, and another took its place.
Nothing counted the excused, so only the floor bounded how many machines a rollout could lose. Gateways that notice late had the same effect.

**Fix.** The seat is still not said to have failed. But while its platform stays silent and gateways cannot reach it, it keeps its place in the trial.
After [9 s of that](blip-halts-sound-rollout.md) it counts toward the halt, by the same rule as those that fail, and a halt sends it back.
The mark is stored (`u`), so an election keeps it. A pause drops it, since an outage explains the silence. With the long answers the rollout now halts after 3 seats.

**Not done.** Starting the drill's 4 s at the launch, as its manual wrongly said, would have passed too, and left the bound missing. The drill is unchanged.

**Tests.** `plan.TestARolloutThatLosesMachinesHaltsWheneverTheyHang`, in which 32 of 48 cases failed before, and `TestOnePlatformThatFallsSilentWhileItsNodeFinishesHaltsNothing`. The simulation checks that such a halt follows a real loss.

**Cost.** A sound rollout halts, and must be ordered again, if two of its first platforms are cut off from the controller for 9 s while their old nodes finish. It did so already if they were cut off while the new ones loaded.
A leader of an earlier release drops the mark.

**A slip.** The new halt first also fired when no seat had vanished. The older rule came first, so users saw no change, but the build in `drill/broken` that removes that rule still halted, and its test failed.
The new halt now needs a vanished seat. The test is unchanged.
