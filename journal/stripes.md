# Stripes over a host's drives

The published odds of a loss assumed one drive a host. Each host dealt a log over its drives by itself, so any drive shared records with any drive of a partner. With eight drives and three copies, a power cut
that ruins 1% of the drives then loses data in 33% of cases, and not in 0.1%. [sizing.md](../docs/sizing.md#hosts-and-fault-domains) has the table.

Those figures are from a model with 20,000 trials for each. It gives 240 hosts 24 partners or four fixed sets, ruins drives independently, and counts a loss if all drives of some record are ruined. For the lower figures, a record's drives have the same number on each host.

| design | verdict |
| --- | --- |
| A disk keeps to one drive, which its id picks. | A few disks make most of the writes, so drives would fill unevenly, and one disk could not use the whole flash. |
| Each new segment's drive is picked by its first position. | Hosts' segments begin at different records, so around each change of drive the copies differ. One record is enough to count. |
| The same, and a segment ends with its stripe. | **Chosen.** By arithmetic, stripes of 32 segments waste 1.6% of the log's space. |

A stripe is a point along the host's drives, laid end to end by size. So hosts with eight and seven drives share records between 14 pairs of drives, and not 56.

Speed comes before the odds: a drive that is slow, full or 16 MiB behind loses its stripe. Before, 1 MiB lost it its turn.
Drives under 1,024 segments take turns as before, since a few stripes would fill one. Hosts whose segments differ in size do not agree on stripes, which concerns only drives of about 4 GiB and less.

Each append makes one more comparison, which on a host with one drive is the test of an empty option. Neither that nor the speed of a host with several real drives was measured.
