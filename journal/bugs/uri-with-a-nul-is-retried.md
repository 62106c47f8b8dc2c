# A URI with a NUL was tried until the time limit

A tester sent `disk add` a URI with a NUL through the API. It passed as well formed, and the failure to use it passed for an array that was away.

No URI may now have one. The test is `a_uri_with_a_nul_is_refused` in `lab/e2e/tests/api.rs`.

The fix is in a command, and adds nothing to a guest's requests.
