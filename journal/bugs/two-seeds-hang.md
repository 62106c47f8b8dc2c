# Two seeds that hang

**Both are open.** The simulator found them at 220fe763, where `tandem-lab sim --seed N` replays them. Neither lost data. No fix has been tried, and it is not known whether e2158fff has them.

| seed | what the trace shows |
| --- | --- |
| 920018218 | A write-through disk has a dozen writes in flight, on an array that takes 40 operations a second, with an `array_deadline` of 300 ms. The last write misses its deadline before the counter is written. The owner logs in again and repeats them all, for ever. |
| 920016640 | After two losses of etcd, a takeover from a rebuilt entry waits for its own host as a possible mirror. That host's flash had been erased, and giving up its missing drive with `--force` does not end the wait. |
