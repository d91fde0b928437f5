# A node refused keys in PKCS #1 and SEC 1 form

**Found by** a model, the tester of an earlier round, with keys from `openssl`.

**Cause.** `Pem` took only the object that Bouncy Castle makes of PKCS #8, and Netty then read the same files again with a parser of its own.

**Fix.** `Pem` also takes a `PEMKeyPair`, and Netty is given the key and chain that `Pem` has read.

**Tests.** `CredentialsTest.aKeyInItsAlgorithmsOwnFormIsRead`.
