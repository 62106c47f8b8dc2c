# A disk says `lost`, and then waits for a dead drive

This is open. It needs every copy of some data to be damaged or on a dead drive, and it loses nothing more.

Seed 920433995 shows it in 0.6.0: `h1 does not finish Attach { force: true, accept_loss: true }`. Several drives of three hosts had failed. One of the owner's had died and been replaced, and nobody had removed it.

The serving owner reported `lost`, so the simulated operator accepted the loss. The takeover that followed said that it was waiting for the owner's own host, and advised `host drive remove --force`.
The simulated operator takes that advice only for a disk that says `waiting` beforehand, so the command never ended.

The two judge a drive that is away by different evidence: `out_of_reach_in` asks the replica map whether a holder may hide the first missing record, and a takeover compares `away_until` with the end of what it has found.
The takeover is the more careful, so nothing is given up that the dead drive may have. Which of them was right about that drive was not traced. A fix should have both use one function.
