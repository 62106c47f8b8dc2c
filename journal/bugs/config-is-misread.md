# The config misread times, sizes and fault domains

## How it showed

`hold = "1M"` was a month, and stopped destage. `index_budget_bytes = "12G"` was refused, and so were `3.84T` and `1.5G` anywhere. `2GB` was read as 2 GiB. `"Rack1 "` beside `"rack1"` passed
`tandem config`, and the two counted as different racks, so both copies could be in one.

## Fix

`units.rs` moved into `protocol`, so that `Tuning` uses it too. Fractions are read exactly, in integers. `M` is refused in a time, and a time in the config still needs its unit.

`GB` could stay binary, be refused, or become decimal. Drives are sold in decimal units, so `flash_size = "3.84TB"` should work, and it does. But a script that gave `disk add --size 100GB` under 0.3.0 would then
make a disk 7% smaller, with its journal in the guest's data. So a disk's size refuses a decimal unit, and the message gives both spellings.

A config with two spellings of one domain is refused. Hosts can have different files, so each also compares domains without case and spaces. The names in etcd stay as typed, since 0.3.0 compares those exactly.

## Test

`each_mistake_is_named` and `every_setting_that_counts_bytes_takes_a_unit` in `crates/admin/tests/config.rs`, `two_spellings_of_a_fault_domain_are_one_domain` in `crates/registry/tests/registry.rs`, and those in `units.rs`.

## Attack

A sample config was saved in 24 other ways, and about 40 spellings of times, sizes and domains were tried. Each was read as meant, or refused with its line. One can mislead: `Gb` is read as gigabytes, also in a rate.
A command that records a detached disk's settings in two domains still compared the names as typed, and now does not.
