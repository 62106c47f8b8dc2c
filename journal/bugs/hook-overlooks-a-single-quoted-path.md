# The hook overlooked a disk that was given as JSON with single quotes

## How it showed

A tester of the hook gave a disk in `<qemu:commandline>` as JSON with single quotes, which QEMU accepts. The guest got no ticket. Its saved memory was restored twice, and overwrote newer data.

## Cause

The hook split an argument into words, and not at `'`. It also missed JSON's escapes, a URI's percent signs, relative paths, and any `socket_dir` with a space or a comma.

## Fix

`libvirt/arguments.rs` undoes each kind of escape in turn, and tries every stretch between two separators that could be a socket's path.
Adding the quote to the separators would have mended one spelling of five. Parsing each of QEMU's forms exactly would miss the next one.

## Test

`a_socket_is_found_in_each_of_qemus_spellings` and `a_folder_may_have_separators_in_its_name`, in `crates/tandem/src/libvirt`.

## Cost

A few more looks at the file system for each argument that has a slash.
