# A read was answered without its data after a VMM had lost a page

A tester of the core shrank one of a VMM's memory files, and sent a read into the lost end. Other reads, into a part that the VMM still had, were answered with OK and had no data.
A full tmpfs did the same. The rings had to be in another region. 0.6.0 has this bug.

## Cause

The handler of SIGBUS replaces the whole region with blank memory. Only the end of a connection's turn looked at the fuse, and by then that turn's answers were in the used ring.

The tester also read two ways to lose the guard for good. Any SIGBUS that the handler could not mend put the former handler back, although a signal from `kill` does not come again.
And a kernel that does not overcommit may refuse an anonymous mapping as large as a guest.

## Fix

`Device::complete` loads the fuse once, and gives nothing back if it has blown. The load follows the write of the status, since that can be what meets the lost page. The request stays in its ring for the next connection.

The handler ignores a signal that no access has caused. It ends the process at a fault that it cannot mend, so it no longer keeps a former handler.
The blank is a new memfd, which is charged page by page. Anonymous memory stands in if no descriptor is free. Blanking only the lost page was rejected, because scattered buffers could use up the process's mappings.

## Tests

`no_read_is_answered_once_a_page_of_its_region_is_lost` in `crates/frontend`, and the two tests named `the_guard_…` in `crates/mapping`. `RLIMIT_DATA` stands in for a kernel that does not overcommit.
