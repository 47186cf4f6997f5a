# An item's ID gave another sender's answer

**Found by** an independent test of the clients, by a model. Script: `item-id-reads-anothers-answer`.

**How it showed.** At a shared proxy, a sender gave the ID of someone else's Responses item as an `item_reference`, and that answer was put into his chat.

**Cause.** Items were found by their ID alone.

**Fix.** Each item keeps its sender, and only that sender may refer to it.

**Test.** `openai.TestOnlyItsSenderMayReferToAnItem`.
