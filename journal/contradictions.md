# Where the documents contradicted each other

A reader of e2158fff's documents listed 29 contradictions. This is what became of each. No promise was weakened: where the product breaks one, the promise stands and the bug is a [known issue](../docs/known-issues.md).

| | subject | outcome |
| --- | --- | --- |
| 1 | The count of losses | Every loss is a row of the known issues, and is counted. |
| 2, 14 | What has been run | `docs/evidence.md` names each run's commit, and `docs/openstack.md` points there. |
| 3 | A lost mirror with the array down | A second scenario keeps the array down. The evidence names both, and the standby. |
| 4 | Fixes that 0.4.0's changelog calls whole | It now says that they left cases open. |
| 5 | Tuning that affects safety | Both settings are gone. |
| 6, 7, 17, 26 | When a request fails; a roll-back on Ceph; one guest holding up another; `FULL IN` | The promises stand. A write to a read-only disk counts as invalid. The rest are known issues. |
| 8 | A failed drive needs no operator | The promise stands. The power cut and the third failure are known issues. |
| 9 | Writes never wait for etcd | False. `docs/sizing.md` names the waits. |
| 10 | A group stays together | A disk that is unused while another is in use is not that guest's, as `docs/groups.md` now says. |
| 11 | A timeout undoes nothing | False for two commands, which the runbook names. |
| 12 | Every command can be repeated | A repeated force now survives a restart. One after five minutes is a known issue. |
| 13 | `draining` | The runbook says that a host that is cut off may not know yet. |
| 15 | Backups of a volume in use | The table points to the limits. |
| 16 | Hot-plug | The runbook gives `--guest`, as the other pages do. |
| 18 | A retired key | The table points to the holes in etcd. |
| 19 | A control plane's rights | Read from `Command::kind`: `host excuse` and changes of drives need the admin's key. |
| 20, 21 | An idle disk's probes; `host-isolated` | The runbook was out of date. |
| 22 | What an excuse vouches for | The API's document lacked etcd. |
| 23 | iSCSI sessions | `docs/formats.md` gave ISIDs that no release uses, and `docs/san.md` overlooked the second pair. A third of the free places and a quarter of what the others have left are the same share. |
| 24 | 64 or 65 MiB | 64 is the least, and 65 gives the whole journal. An RBD image's stamp is past the end of the disk. |
| 25 | Goals that are met | Those are of older builds, as the page now says. |
| 27, 28 | Defects that are called open | The frozen list and the journal now say when they were true. |
| 29 | `--finish` | The word "known" is gone again. |
