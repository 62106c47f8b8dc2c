# Dirty data is held for one second

## The problem

Data that waits may be overwritten, or gain a neighbour, and then costs the array less. But until it is destaged it is
lost if both of its hosts are. The setting is `hold`.

## Measured

Simulated at real rates: `tandem-lab sim --storm calm --hosts 4 --shrink 1000 --slow 1 --tune 'hold="10s"'`. Each host has 21
disks and writes at half of its share of the array. Half of the writes go to 64 hot blocks on each disk, which is kind to
holding.

| `hold` | guest writes for each array operation | mean dirty on a host | registry writes a second, a host |
| --- | --- | --- | --- |
| 100 ms | 1.34 | 4.4 MB | 3.3 |
| **1 s** | 1.35 | 4.4 MB | 3.3 |
| 10 s | 1.51 | 7.5 MB | 2.1 |
| 60 s | 2.22 | 29.6 MB | 0.35 |

## Why

Holding saves operations only while the array keeps up, which is when they are free. In debt, data waits for hours
whatever the setting, and gets all the saving there is. So a long hold buys 1.6 times fewer writes to an idle array for
7 times the data at risk, and starts each burst with more to do.

The surprise was that 100 ms and 1 s are the same. A sweep ends in a registry write, and a host makes about three of those
a second, so with 21 disks each is swept every 6 s anyway. A short hold matters only to a host with few disks.

Raise it if the array is shared with others who need its budget, or if etcd is the bottleneck.
