# A `virsh start --paused` that gave up is followed by a plain start

**This is still open.**

## How it showed

A guest that is marked for autostart was started with `--paused` while etcd was away. After 30 s the start failed, with an error that said that another would follow. When etcd was back the guest was started, and ran.
It ran once, on the host that had its disks, so no data is at risk.

Who found it was not recorded.

## Cause

A hook that gives up on such a guest [leaves a process](virsh-list-hangs-behind-a-boot.md) that runs `virsh start` later. libvirt does not tell a hook how a guest is to be started.
On libvirt 9.0 the hook's arguments, its environment and the definition are the same for a paused start as for a plain one, but for the guest's running number. The script compares them.

## Fix

None. These were considered, and none was built:

| idea | why not |
| --- | --- |
| Start the guest paused, or not at all. | After a power cut no guest would run, which is what the process is for. |
| Wait inside the hook, so that libvirt finishes the start that it was asked for. | That is how it was, and `virsh list` hung for five minutes. |
| Look for `--paused` among the machine's processes. | The caller may be on another machine, or use libvirt's API. |
| Follow up only the starts that libvirt makes by itself. | Only the name of the thread that ran the hook could tell, which libvirt does not promise. A plain `virsh start` of such a guest would also lose the start that is documented for it. |

To keep a guest from running, take its mark off with `virsh autostart --disable`, before the start or while the process waits. The error says so.

## Test

`paused_start_is_followed_by_a_boot` in `lab/known-issues`, which is expected to fail.

## Cost

None.
