# The control plane under load

## The question for real machines

With reports in batches, and no survey of strangers, does the directory of 750 nodes on 250 one-core machines keep its leader under load, and is `status` right within 10 s of a power cut?
A model in which frames and handshakes take time says yes, but its costs are guesses fitted to the run that failed. One machine holds only about 140 real nodes, too few to fill a leader.
So this takes the same 291 machines as that run, once.
