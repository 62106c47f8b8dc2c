# `FULL IN` gave no warning while etcd or one volume was away

A tester of the installed system watched flash fill steadily in those two outages. The forecast said that it was not filling until it was half full.

The forecast replaces the measured trend by a model, which frees whatever it sweeps and shares the array among all of the host's disks. But freeing needs etcd, and a disk without its volume gets no share.

In those outages the host now keeps to its trend. Teaching the model both was not chosen, since growth is then a straight line anyway.
The test is `flash_that_would_level_off…` in `lab/sim/tests/credit/forecasts.rs`. It gives the forecast reports of both outages.

On real processes, every reading from 20% full now had a figure, but a rough one. With one volume away it was mostly under half of the real time. With etcd away it was three to five times too long, as 86 s for 24 s.

The trend counts what sweeps have written as freed, to smooth their lumps. Without etcd they go on writing, and free nothing. The host then uses the growth of its flash over the last ten seconds instead.
The test is `without_the_registry_what_sweeps_have_written…` in `crates/protocol/src/destage/fill_rate.rs`.
On real processes it then said 8 s for 16. That is meant: a trend is halved, since it gives only the soonest time.
