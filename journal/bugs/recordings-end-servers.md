# A very short or very long recording ended model servers

**Found by** an independent test, by a model.

**How it showed.** A WAV of one sample crashed llama.cpp, and broke another user's answer. One of 6 KB at one sample a second filled the memory of two servers in turn.

**Cause.** Nothing bounded a recording's length, and only photos were held back after a kill for memory.

**Fix.** The node works out the least and the most that a recording may last. It refuses over 30 minutes in a question, and under 0.05 s for llama.cpp. Sound counts with a question's pixels after a kill.

**Tests.** `model.TestARecordingThatCouldEndLlamaIsRefused` and `TestARecordingThatFilledTheMemoryGoesToNoSecondNode`.
