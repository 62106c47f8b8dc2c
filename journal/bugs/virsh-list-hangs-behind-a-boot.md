# `virsh list` hung while a guest's boot waited for etcd

## How it showed

A guest was started while etcd was away. `virsh list` on its host hung for up to five minutes.

Who found it was not recorded.

## Cause

libvirt holds a guest's lock while a hook runs for it, and listing takes every guest's lock. A boot's hook waited that long because libvirt tries an autostart only once, and after a power cut etcd and the other hosts come up late.

## Fix

A boot's hook gives up after 30 s, as an arrival's does. If the guest is marked for autostart, the hook leaves a process that waits for its disks outside libvirt, five minutes for each such guest of the host, and then runs `virsh start`. That start goes through the hook like any other, and never attaches by force.

A unit that holds libvirtd back until the cluster is ready was considered. `virsh list` would hang on that just as well, and guests that do not use Tandem would wait too.

## Test

`a_boot_soon_lets_go_of_libvirt_and_an_autostart_still_outlasts_etcds_absence` in `lab/e2e/tests/guests/libvirt.rs`.

## Cost

A guest that is not marked for autostart fails to start if its disks take over 30 s, and must be started again. That includes one that `libvirt-guests` resumes, although that unit starts only once the daemon has reached etcd. `virsh list` still waits for up to 30 s for each guest that is booting.

## Attack

At first every guest waited five minutes, all at about the same time. Inside libvirt they had waited in turn, so the twentieth had had 100 minutes, and an outage of a quarter of an hour now left them all off. Each now waits as long as the last one did, and looks at its mark every five minutes. The tests are in `crates/tandem/src/libvirt/autostart.rs`.

The hook was also run on real processes, with a stand-in for `virsh`, for three marked guests, while etcd was away for 345 s. Before this change none was started. After it, the one whose disk was on that host was started once. The one whose disk was on another host was not, nor was the one whose mark had been taken off.
