# `host drive remove` zeroed somebody else's file system

**Found by** a tester of the operator's tools.

**How it showed.** A former drive was given an ext4 image that was smaller than the drive, which left the superblock at its end. A start rightly left it alone. The runbook's next step, `host drive remove`, zeroed it and exited with 0.

**Cause.** The erasure took either superblock as proof that the drive was still flash, and made none of a start's checks.

**Fix.** After it has claimed the drive, the erasure calls `examine`, which is what `doctor` uses to say what a start would do. It also checks the mount. An erasure that was cut short has left only zeros, so it passes and can be repeated.

**Cost.** A drive that returns noise over a whole stretch looks like somebody else's, so it is not erased. The command says so.

**Test.** `a_removal_erases_neither_another_users_data_nor_calls_another_drive_erased`, in `lab/e2e/tests/drives.rs`.
