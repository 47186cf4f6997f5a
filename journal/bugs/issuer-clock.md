# One issuer's wrong clock signed users out, and spent tomorrow's quota

**Found by** an independent test, by a model.

**How it showed.** With one of three issuers two hours fast, a third of new phones got a final `unauthorized`. With it a day fast, an account got twice its quota, and none on the next day.

**Cause.** The issuer judged both by its own clock, though its copy of the log has the witnesses' time.

**Fix.** The day goes by the witnesses. A JWT is judged at no earlier time than theirs, and is refused as expired only if it is so by theirs too. Otherwise the reply is 503, and the phone asks another issuer.

**Tests.** `issuer.TestAWrongClockSignsNobodyOut`, `issuer.TestAWrongClockSpendsNoOtherDaysQuota`.

**Costs.** The quota renews with the first cosignatures after midnight. A JWT that has expired since the last ones gets 503 in place of 401.
