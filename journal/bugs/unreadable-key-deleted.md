# A key file that could not be read at the start was deleted

**Found by** a model that read the code, and confirmed by the test below.

**How it showed.** A gateway or an issuer that started while a key's file was unreadable, as after a restore under the wrong owner, erased it. On every machine at once, that loses the keys and all tokens.

**Cause.** The folder is made to hold exactly the keys in memory, and an unreadable file counted as a damaged one.

**Fix.** Such a file stays until a manifest shows that its key has ended, or a peer's copy replaces it. It is taken as soon as it can be read.

**Test.** `keys.TestAKeyThatCannotBeReadAtTheStartIsKept`.
