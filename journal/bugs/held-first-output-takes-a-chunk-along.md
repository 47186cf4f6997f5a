# A near seat's first output could take the next chunk along

**Found by** a model, while it traced [a far seat's late ends](far-seat-ends-a-stride-later.md). It moved the instant of 400 questions through a stride on the test bed.

**How it showed.** At two instants of ten, a few first frames had 629 bytes where the others had 333. None of those came from the farthest seat, so a relay could tell that their seats were near.

**Cause.** A gateway holds a near seat's first output for its lead. Any bytes that came meanwhile were appended, and left with it, ahead of their own time.

**Fix.** Bytes keep their own time behind those that wait. Output that the user waits for still takes earlier chunks along, at any distance alike.

**Test.** `gateway.TestAChunkDoesNotLeaveWithAFirstOutputThatIsHeld` failed five runs of five before.
