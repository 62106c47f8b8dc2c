# A password that began with `{encrypted}` stayed on flash in the clear

A tester of the passwords found it by reading. After a loss of etcd, such a disk also stayed stopped, since no host could decrypt its password.

## Cause

The prefix alone marked a password as encrypted.

## Fix

A password counts as encrypted only if 23 or more characters of URL-safe Base64 follow the prefix, as in every ciphertext. Any other is encrypted as usual, and what 0.6.0 stored of it is erased. `disk add` refuses the rest. An escape in the URI was rejected, because a host of 0.6.0 would log in with the escaped text.

## Test

`a_password_that_begins_like_an_encrypted_one_is_encrypted_or_refused`, in `lab/e2e/tests/passwords.rs`.

## What is left

A disk that 0.6.0 added with a password of exactly that form, which has 34 characters or more, keeps it in the clear until it gets another.
