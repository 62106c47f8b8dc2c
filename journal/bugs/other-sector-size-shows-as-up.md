# A host with another sector size was cut off, and showed as up

## How it showed

One host had `flash_sector_size = 4096` and the others had 512. It joined, and `tandem status` showed it as up, but its peers refused every connection with it. Only the logs said why.

## Cause

Records are padded to the sector size, and have the same bytes on every holder. So the peers' handshake compares the sizes. Joining did not, because etcd did not have them.

## Options

| option | verdict |
| --- | --- |
| Make mixed sizes work. | A record's length is part of its position in the log, so a mirror cannot pad it again. Every host would have to pad to 4 KiB, which nearly doubles the flash that a 4 KiB write takes. |
| Refuse a config whose hosts differ. | One wrong section would then stop every host and every command. Hosts may also have different copies of the config. |
| Refuse a host that differs from any running host. | The wrong host could start first after a power cut, and keep all the others out. |
| Refuse a host that differs from any recorded host. | A cluster could then change its size only by retiring every host, which also revokes their keys. |
| Refuse a host if most recorded hosts differ from it, and one of those is running. | Chosen. |

## Fix

A host's record has its sector size, and `crates/registry/src/sector_size.rs` judges each join. The daemon exits with the cause, and systemd does not start it again.
The first host to run with a size joins by a transaction that fails if any other record has changed, so two founders cannot each set their own.

## Test

Three tests at the end of `crates/registry/tests/registry.rs`, and `a_host_with_another_sector_size_is_refused_until_the_whole_cluster_has_it` in `lab/e2e/tests/doctor.rs`.

## Cost

Each join reads the hosts' records once more.

## After a power cut

A wrong host was admitted if it started while all the others were down, because that is how a cluster changes its size. But the manual has every disk detached first. So a size that no host's record has is now refused while any disk is attached.
The test is `another_sector_size_is_refused_after_a_power_cut_if_a_disk_is_attached`. Only such a join reads the disks.

## What is left

With every disk detached and every host down, a mistake looks just like the first step of that change. So a wrong host is admitted then, or while half of them still run 0.3.0, which does not state its size. It is refused at its next start, unless it is one of only two hosts.

A size in etcd would not tell the two apart either, unless a new command changed it. `status --check` passed such a cluster, since settings that differ are a notice. This one is now a warning, which `settings_that_differ_are_a_warning_if_the_hosts_cannot_mirror_for_each_other` tests.
