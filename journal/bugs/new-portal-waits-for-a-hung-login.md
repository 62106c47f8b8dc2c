# A new portal was ignored while a login hung

## How it showed

A LUN's only portal stopped answering during its owner's login. `disk set --portal` added one that worked, but the guest waited until that login's deadline, which
can have grown to 16 minutes.

Found by the review of eb67427.

## Cause

`follow_portals` acted only on a connection that was fenced already, and a login that began with one portal has no limit on silence.

## Fix

If the portals change during a login, the owner releases its token. The login then fails within 5 s, and the next one uses the new portals.

## Test

`a_portal_that_is_added_while_a_login_hangs_is_used_at_once`, in `lab/e2e/tests/arrays/paths.rs`.

## Cost

None.
