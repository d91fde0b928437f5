# Five of the operator's recipes and messages failed when followed literally

**Found by** two models that tested 0.8.0.

| How it showed | Fix | Test |
|---|---|---|
| After `sudo tallyhall adopt`, the node could not read its own identity. | The command gives its files to the node's user. | `AdoptTest` when run as root, and `adopt-as-root-locks-the-node-out.py` |
| A node with an expired certificate said to restart the nodes in turn. The first one then never became ready. | After the expiry it says to restart them together. | `CertificateWatchTest`, `expired-certificate-advice-hangs-renewal.py` |
| The only node of a zone stored everything, where the manual said 60%. | The manual gives the share by zone. | `lone-node-of-a-zone-stores-everything.py` |
| With a distant region, the wait for `healthy` between restarts did not end. | That step says what to wait for there. `status` is unchanged. | `distant-region-is-never-healthy.py` |
| Beside a leader of 0.7.0, a sound PUT with `alert_below` got `invalid`. | The node that takes the call answers `busy`, since that leader cannot decode it. | Only `upgrade-calls-a-sound-put-invalid.py` |

**Cost.** None.
