//! Bugs that are still open, and that the README lists. Each test asserts that its bug is **there**,
//! so it fails once that is fixed. Then turn it round, move it, and delete its row.
