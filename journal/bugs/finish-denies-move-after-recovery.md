# `disk migrate --finish` denied a move after a recovery, seen again

This is the bug of [finish-fails-after-recover.md](finish-fails-after-recover.md), which has its cause, fix, test and cost. It was found a second time with guests under load while etcd was lost.

Found by the review of eb67427.
