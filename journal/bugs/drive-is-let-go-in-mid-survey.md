# A drive was let go in the middle of its survey

A reader found it, and a simulator story confirmed it. It was not run on real processes.

A drive with damage in several segments stops counting as a copy until a survey has read all of it, which takes over an hour for 3 TB. But a host lets go of a drive that has not worked for two minutes, once nothing depends on it.
The drive then joined again under a new id, and took records although most of it had not been read.

The host now waits for the survey, unless the drive fails outright. The test is `a_drive_is_not_let_go_however_long_its_survey_takes`.

A tester of the core then showed on real processes that a hang of 3 s still ended a survey. The two minutes were used up by then, so any moment in which the drive could not be read let it go.
A drive now leaves only after two minutes on end without a survey that can go on. The test is `nor_when_it_hangs_for_a_moment_in_that_survey`.

The cost is that such a drive stays out for its whole survey, as a host's only drive does. A restart still forgets a survey, until [the damage is found again](../damaged-flash.md).
