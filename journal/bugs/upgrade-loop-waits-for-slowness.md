# The manual's loop for upgrades never ended under heavy load

The manual waited between hosts until `status --check` succeeded. That also fails while flash, a link or the array is slow, or a cache is full, which under heavy load is always. A developer found it while testing fixes on an overloaded machine.

One check answered two questions: whether a monitor should warn, and whether the next host may be restarted. Making slowness a notice was not chosen, since monitors that follow the manual would fall silent about a dying drive.

The loop now uses `status --check --ignore-slowness`. Mirrors that acknowledge nothing are reported as a slow link, and still fail it.

The test is `slowness_can_be_ignored…` in `crates/admin/src/problems.rs`. The tests of upgrades had their own copy of this rule, and now run the manual's command.

The fix is in a command, and adds nothing to a guest's requests.
