# A token that nobody had seen took its name

**Found by** a model that tested 0.8.0.

**How it showed.** The answer to `tokens create` was lost. Run again, the command got `conflict`.

**Cause.** The node drew the secret, so a resend was another token, and the command could not resend.

**Fix.** The command draws the secret and sends it. The directory already took a repeat of the same value, so the call is now resent like any other change. We first had the command revoke the name and try again, but that could revoke a token which somebody else had just made.

**Cost.** The call has one more optional field, which nodes of 0.8.0 refuse.

**Tests.** `ApiTest.theMakingOfATokenIsResentInDoubt`, and `token-in-doubt-takes-its-name.py`. `BackupCommandsTest` no longer retries the command.

**Left.** If the directory gets a new leader meanwhile, the resend's ticket is overtaken, and the command still ends as `unknown`. `BackupCommandsTest` had dropped its retry under a new name with this fix, failed once that way, and has it again.
