# Rolling upgrades

## The problem

Peers refused any wire version but their own, so the first change to a message would have meant stopping every guest of 240 hosts. Nothing said when a host could still go back.
Installing this release over 0.2 and restarting left a daemon that refused its flash, with the dirty data on it and the only program that could read it gone.

## One number or two

| option | for | against |
| --- | --- | --- |
| One cluster-wide level for messages and storage | One concept. | A connection would need etcd's word before its first message, and would have to change version while open. The new messages would first run after the point of no return. |
| A flag for each feature | Finer. | Each combination is a configuration to test, and releases come in one order anyway. |
| **A wire version for each connection, and a format for the cluster** | A message outlives nothing, so using a new one at once costs no way back, and it is tried while hosts can still return. | Two numbers. |

The format is one key in etcd. Raising it is conditional on no host's record having changed, and joining is conditional on that key, so a host that goes back at the moment of a
commit loses or wins cleanly. A host that is down counts by its last record, because it has data that it must be able to read when it returns.

The format is not in the ledgers. If etcd is lost the cluster falls back to format 1, which a release that can be rolled to must still write, until the operator commits again. What stops an older
daemon then is the flash's own superblock. That is a rule for the release that first changes the flash, and this release's part is only to refuse a version that it does not know.

A message that was half sent when its peer restarted is sent again on the next connection, which may have another version. So the writer remembers the version that it
encoded in, and encodes again if that differs. This was found by reading, before any test could have met it.

## A later release to test against

A Cargo feature would have put a pretended future into the code that ships. A patch does not, and a test in `make test` says when it no longer applies. Merely raising the number would
prove nothing, so its messages have a prefix that each version refuses from the other.

Running the documents' own commands on containers found two defects that no test of processes had. A step of a rotation was refused if it followed its bundles at once, because daemons
had not read them yet. And when `tandem` refused to replace 0.2, `tandem-lab` was unpacked all the same, and took the old test array's unit.

## Fixtures

A list of sample messages lacks exactly the message that somebody has just added. The test instead feeds the decoder random bytes, keeps each message that shows a new field or variant, and
fails if the set of those differs from the frozen one. Flash is frozen as a whole cluster, cut off with dirty data on flash and a frame in a journal, because what matters is that a later build serves it.
Serving alone proved too little: with the summaries' or the journal's magic spoilt, the first version of the test passed, because the daemon scanned the segments and used another copy. It now loses each
copy in turn, and reads summaries, ledgers and superblocks directly. Spoiling any of those four magics fails it.

The entries' test adds an unknown field to every object of every frozen entry, and demands that it is kept or that the entry is refused. It found that a recovery's doubt silently dropped such fields.

## Leaving 0.2

The package could have converted the flash, but a ledger has no room there, and a conversion that fails half way is worse than a refusal. It could have drained the disks itself, which takes up to days,
inside `apt`, under running guests. It refuses instead, unless the old program shows every disk detached. It goes by the flash's superblock and not by the old package's version, so removing 0.2 first does not get round it.
It then stops the old daemon, which would otherwise go on taking writes that no installed program could read.
