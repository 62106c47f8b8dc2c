# The array crate's layers

A second SCSI transport, such as Fibre Channel, needs the fence's logic without libiscsi, and must not miss a safety rule. Three things stood in its way.

| what was wrong | now | also weighed |
| --- | --- | --- |
| `Volume::is_lun` tested for `iscsi://`, and switched on the listing of write-throughs and of sessions. Another scheme would have gone without them. | Each `Scheme` states its `ArrayTraits` in one match, and the array client opens nothing else. | Storing them in the entry. 0.5.0 refuses a `Volume` with an unknown field. |
| `Backend` had 31 methods, and most of their defaults succeeded in silence. | It keeps what every kind has. The rest is in `Connect`, `Reserved`, `Portals` and `JournalApart`. | Splitting it into what reads and what changes. Ceph and the test array would each have needed over a dozen empty methods. |
| `backend.rs` imported every kind, and they imported from `admin.rs` and `uri.rs`. | Only `drivers.rs` knows them all, and a test keeps imports one-way. | One crate for each kind, which would have made much of the inside public. |

The commands, the reservations, the fence's copy and the geometry of thin LUNs moved to `scsi/`. They need only a `Nexus`, which has one method.

## What is still written for iSCSI

`tenure`, `probe`, `layout` and `identity` still use iSCSI's `Channel` and `Lun`. They also need commands kept in order, deferred errors, resets and logins. The right trait for those is best drawn with a second transport in hand.
`scsi::Fault` still has a few variants that only iSCSI makes.
