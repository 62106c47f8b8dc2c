# A new limit inherited the debt of one that had been lifted

A tester of the limits lifted one while no request waited, and later set another. The first write under that waited 20 s.

Only a request that met the limiter cleared a lifted limit's bucket, and a disk with no limit passes the limiter by. The bucket is now cleared when the entry changes.

The test is `a_new_limit_does_not_inherit_the_debt_of_one_that_was_lifted`. It costs nothing.
