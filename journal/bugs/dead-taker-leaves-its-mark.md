# On Ceph, a taker that died as it replaced a short ban left its mark for good

**It is still open for a host that stays down.**

## How it showed

A taker was killed in the two seconds in which it [replaces another program's one-hour ban](rbd-ban-expires.md). Its mark kept every other taker out until the operator removed it.

A second fault was found beside it. The mark's name held the machine's name, and an OSD refuses a name of over 100 bytes. On a machine with a name of 42 characters, the takeover waited with "File name too long".

Who found it was not recorded.

## Cause

The mark says that its maker may yet remove the entry, and nothing but the maker took it away.

## Fix

The maker first notes the mark in its machine's list of bans. That machine removes the mark as it does an entry: an hour after it has found that the client has ended, at its next fence in the pool or its next wait for a mark.
The commands that fence an image now show their presence as hosts do, so that a paused one is not taken for ended. The machine's name in a mark is cut to fit.

No sound way was found for another machine to do it. A removal from the blocklist has no condition, the monitors take it from a blocklisted client too, and librados sends it again after any pause. So whoever cannot tell that the maker has ended must expect it.

| attempt | why not |
| --- | --- |
| Never remove a short entry, and wait for its end | Every such takeover would wait for up to an hour, to spare the few whose taker dies too. |
| Add a second entry that covers the same client | The only others are for its whole address or a range, which would ban every disk on its machine. |
| Rely on the short entry, and add the long one as it expires | Between the two there is none, while the new owner has written. |
| Let a mark lapse, or have a timer kill its maker | A machine that is frozen whole wakes with its command unsent and its timer not run. |

## Test

`a_machine_removes_its_clients_mark_an_hour_after_that_client_has_ended` in `crates/array/tests/rbd.rs`, and `a_marks_name_fits_whatever_the_machines_name_and_addresses` in `rbd/bans.rs`.
`lab/known-issues/dead_taker_leaves_its_mark.py` shows what is left.

## Cost

Replacing an entry writes one more attribute. The operator's command is still the only quick remedy.

## Live takers left a mark too

Three hosts started together after `rbd snap rollback` had banned their dead owner for an hour, and a mark stayed although no taker had died. Four takers at once, 300 ms apart, showed it again in the second round.
Each removed the long entry that another had just added. One used up its three tries, and a failure leaves the mark.

Taking the mark away after such a failure was considered. But a mark may go only once its maker has seen the long entry, or a taker that was paused between its two looks could go on under a short one.
So a taker that finds its entry gone now pauses for 1.5 to 3 s before it looks again, and has 20 tries. A taker that is alone never pauses.

Test: `takers_that_replace_one_short_ban_together_leave_no_mark` in `crates/array/tests/rbd.rs`.
