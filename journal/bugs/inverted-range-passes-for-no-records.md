# An impossible range in an inventory passed for "no records"

A sweep of the simulator's seeds found it. A story garbles the only mirror's inventory so that a range ends before it starts. A takeover on a third host dropped that range, and opened without an acknowledged write.
The story had passed because its taker happened to be the mirror.

Such an inventory now counts as no answer, as one with an impossible commit point did. `no_number_in_an_inventory_stops_the_host_that_takes_over` tries both takers.
