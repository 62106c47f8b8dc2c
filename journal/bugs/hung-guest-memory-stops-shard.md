# A guest's memory in a file that hung stopped its neighbours' disks

## How it showed

A VMM shared a file on a frozen file system, and offered one read into it. The data thread waited in that page fault, and every other disk of its shard with it.

Found by the review of eb67427.

## Cause

The relay had a list of file systems to refuse, with only FUSE on it.

## Fix

It accepts only memfds and files on tmpfs or hugetlbfs, for memory and for the dirty log. It asks for the file's seals, which only those have. Unlike `statfs`, that
never reaches the file system, so the check cannot hang either.

libvirt puts shared memory in a file under `/var/lib/libvirt` unless it is told otherwise, and a running guest cannot change that. So a host's `guest_memory_in_files` brings the
old check back. The refusal in the log names it, and `tandem doctor` names the guests that need it.

## Test

`memory_in_a_file_that_could_hang_is_refused_unless_the_host_allows_it` in `crates/frontend/tests/frontend/guest_memory.rs`.

## Cost

One new setting. A guest with such memory does not start without it. With the setting, the hole is as it was.
A page of tmpfs that has been swapped out still makes the data thread wait for the host's own swap device.

## Attack

Every example and documented command line uses a memfd, and no guest runs through the upgrade from 0.2, so nothing documented is refused. The original case was run again, and passed.
