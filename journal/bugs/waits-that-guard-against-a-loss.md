# Three waits whose remedies would allow a loss

Testers of the core found these, and each has its script in `lab/known-issues`. They are open. The remedies below were thought through, and not built.

| wait | remedy | why not |
| --- | --- | --- |
| A mirror returns while the array is away, and the superblock names the owner alone. | Count the mirror without the superblock. | A takeover on a restored etcd would have nobody to ask, and would miss its writes. |
| | Keep naming the last full write set. | With a rack down, the owner's death would then need an operator, although the array has everything. |
| On a pool that refuses overwrites, a fail-over waits. | Let the witnesses' ledgers stand in, as for a restart. | Every witness must be told, since a takeover hears only one, and the dead owner is among them. It may be left out only while its own epoch lasts. |
| After a power cut, an idle disk with three copies waits for the third host. | Believe two members. | Three copies are meant to outlast two hosts that come back with old flash. |
