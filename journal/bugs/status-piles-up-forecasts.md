# Repeated calls of `status` piled up forecasts

On a host that was short of CPU, repeated calls of `status` made it look unreachable. A developer found it while testing fixes on an overloaded machine. [Waiting drains](waiting-drains-shut-the-admin-port.md) did the same, since each asks what it is waiting for.

Each request made its own report, and ran its forecasts on a new thread. That thread went on after the caller had given up, so each timeout made the next more likely.

A host now makes one report at a time, and gives it to every caller who asked before it was begun. So no answer is older than its request. A caller may have to wait for the report before its own.

The test is `callers_share_the_report_after_one_whose_caller_has_given_up` in `crates/admin/src/api/reports.rs`.
