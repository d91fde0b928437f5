# In a full cluster the lead was handed to a replica without its records

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** Three nodes were short of disk, and one dropped its record files after damage. It now had the most room, so it was handed the range, and handed it back for want of keys.
That went on twice a second, and each change of leader ended its copy.

**Cause.** `Handovers` knew of voters that had stopped, but not of those that lacked records.

**Fix.** A replica that lacks records says so to every voter twice a second, and `Handovers` passes over one that has said so in the last 1.6 s. Every kind of handover goes through that class.
Telling only the leader would leave a new leader ignorant for just as long as it takes to hand the range on. A leader of 0.8.0 takes the message for a request, so it is told only when a snapshot is wanted.

**Cost.** A repaired replica cannot be given the lead for 1.6 s. A damaged leader whose followers are all damaged keeps the lead, where they used to take turns.

**Tests.** `RecordCareTest.noLeaderHandsTheRangeToAReplicaWithoutItsRecords`, and `testing/fixed-faults/full-peers-hand-the-lead-to-a-replica-without-keys.py`.
