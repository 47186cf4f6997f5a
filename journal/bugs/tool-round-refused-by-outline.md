# Some templates refuse a plain round of tools

**Found by** an independent test of the fixes to nodes, by a model. Script: `tool-round-refused-by-outline`.

**How it showed.** Under Mistral Nemo's rules, a round of tools with a system message was `rejected`. Earlier it was answered without that text.

**Cause.** White space counts as words, and nothing moves system text into a user's message.

**Fix.** White space needs no mark. Two more rearrangements follow the others: all of a turn's words in one message, and the system messages at the start of the first user's.
A rearrangement is now kept only if the template then leaves out less. Before, each stayed, needed or not, and parting words from calls broke the alternation of roles for all that came after it.

**The same mistake elsewhere.** Words were parted from every call if one lost them. Under a template that shows them as thoughts until an answer follows, as gpt-oss's is said to, those of the current call became an answer. Only messages that lose their words are parted now.

**Cost.** Up to six outlines for a chat that is rejected in the end, where there were four. The templates that were tried are the project's own, with real ones' rules.

**Test.** `model.TestARoundOfToolsIsChangedOnlyAsFarAsItsTemplateNeeds`, on llama.cpp.
