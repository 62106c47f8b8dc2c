# A comment in Tandem's settings made libvirt kill every guest

## How it showed

`/etc/default/tandem` had a comment that began with `;`, which systemd allows. At libvirtd's next restart the hook failed for `reconnect`, and libvirt killed every guest on the host.

Found by the review of eb67427.

## Cause

The hook ran that file as a shell script, before anything had looked at the operation.

## Fix

The script exits at once for all but `migrate`, `prepare` and `release`. And it reads the two variables that it needs from the files without running them, or the same comment would still keep guests from starting.

## Test

`the_packaged_script_takes_its_settings_as_systemd_does` in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

The hook does not understand systemd's escapes, or a value that is continued on another line.

## Attack

The script passed a guest's name on as it was, so one that begins with a hyphen was taken for a flag. With `-x` the program exited with 2 at `prepare`, even for a guest with no disk of Tandem's. The script now puts `--` first, and the test above expects that.
