# A Node.js program that ended in an outage did not exit

**Found by** a model, a tester of the clients.

**How it showed.** Ten streams ended half a second apart while the cluster was down. The program still ran 80 s after its last line, and the SIGTERM that ended it lost all ten bills with nothing logged.

**Cause.** Only the pause between a bill's resends lets Node.js exit. With several bills, some try was always under way.

**Fix.** Resends go in rounds, for the whole process. A round takes new tries for 1.5 s, and the next begins once all have ended. Between the two, a program that has ended exits and logs its bills.

**Not taken.** Unreferencing a try's timers and sockets: `fetch` does not offer its socket, and a batch is shared with calls that are awaited.

**Cost.** While one bill's range is down, another bill's resend can wait for up to one timeout.

**Test.** `a program that ends in an outage exits, though its resends overlap`.
