# A witness could retire a TLS authority that it still used

**Found by** an independent test, by a model.

**How it showed.** `provision retire --key tls` passed at once for a witness that had not copied its folder.

**Cause.** The check dialled only the port between servers, on which a witness does not listen.

**Fix.** It dials every port at which a machine may show a certificate.

**Test.** `provision.TestAWitnessesAuthorityIsNotRetiredWhileItsPublicPortShowsIt`.
