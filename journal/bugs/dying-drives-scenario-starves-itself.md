# The scenario of a dying drive stopped its own writes

The test suite found this on an overloaded machine. `one-drive-dies` killed the array, and then waited for records on each of the mirror's three drives. Two had one segment each.
Within moments, all eight of the guest's requests were reads that waited for the array, so the third drive got nothing. No drive had been failed yet.

The scenario now also waits for those records before it kills the array. Its later steps and its checks are the same, and the product is unchanged.
