# `--existing` was refused because a checkpoint existed

`a_command_that_is_killed_leaves_one_instant_or_a_refusal` failed once on a busy machine. A group's `disk checkpoint` was killed, and its repeat with `--existing` was told to add `--existing`.

The first run's checkpoint was in its owner's memory, and not yet in the entry. So the repeat found none, asked for new ones under its own name, and the owner refused that. The repeat now reads the entries again.

`existing_takes_checkpoints_that_were_stored_after_it_had_looked`, in `lab/e2e/tests/group_checkpoints.rs`, holds the repeat's calls to the host while the other run's checkpoints are stored.
