# Node.js dropped the log of unbilled work when its pipe was full

**Found by** a model, a tester of the clients.

**How it showed.** 1,000 open streams, cluster down, exit. 321 bills reached a reader of 1.6 MB/s.

**Cause.** Node.js queues what a full pipe does not take, and an exit drops that queue. That also takes lines that were logged just before the exit.

**Fix.** The client remembers its lines for as long as standard error is behind, and the exit writes them itself, waiting 10 s at most. That needs `process.getBuiltinModule`, so Node.js 20.16;
a plain import would break other runtimes.

**Rejected.** Making the pipe blocking uses a private handle, and a reader that has stopped would hang the exit.

**Test.** `an exit names all work even if the pipe of its log is full`.
