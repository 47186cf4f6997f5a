# A file that was not UTF-8 was misread in silence

**Found by** an independent test, by a model.

**How it showed.** A topology in Windows-1252 refused the role `Gäste`. The issuers got another word, and answered those users.

**Cause.** `encoding/json` replaces each bad byte, and so did our decoding of UTF-16.

**Fix.** The one function that reads text files refuses both, and names the line. Guessing the code page was dropped, since a wrong guess is the same fault. A platform still finds the model in a configuration that an earlier release logged with such bytes.

**Tests.** `config.TestErrorsNameFileAndKey`.
