"""The scenarios. A round of one starts a cluster of its shape, plays its episodes in any order until the time is up, and then an ending."""
from dataclasses import dataclass, field

import drive_sets
from backups import all_disks_move, backup, backups_restored, joint_checkpoint, tracked_checkpoint
from episodes import *  # noqa: F403
from flaws import *  # noqa: F403
from relogging import amid_copies
from returns import served_while_flash_is_read, spare_copies_freed
from sessions import sessions_counted
from silences import boot_behind_cuts, faults_while_idle, live_host_failed_over
from stale_copies import copy_waits_for_the_word
from tenants import hostile_vmms
from writers import second_writer


@dataclass
class Scenario:
    episodes: list
    needs: str = ""  # counts, besides those in audit.py, without which its rounds were vacuous
    operations: tuple = ()  # what an operator does to every disk meanwhile
    cluster: dict = field(default_factory=dict)  # for Rig and `tandem-lab local up`; by default four hosts with 128M of flash in memory
    tuning: dict = field(default_factory=dict)
    disks: tuple = ({}, {"base_mib": 4084}, {"copies": 3})
    endings: tuple = (calm_ending, owner_never_returns)
    load: tuple = ()  # names in guests.LOADS; by default any
    array_has_cache: bool = False  # it then loses that cache whenever it is killed, and its volumes can have flaws
    waits_for_needs: bool = False  # whether a round plays more episodes until it has those counts
    one_host: bool = False  # whether all disks begin on one, as a guest's do
    needs_commit: bool = False  # whether an upgrade is committed before the round begins


OUTAGES = [outages, outages, rolling_restart, everything_killed, mirror_away]
MOVES = [forced_attach, forced_attach_amid_outages, migrations, migrations_amid_outages, migrations_amid_outages]
LOSSES = [owner_destroyed, host_destroyed_amid_outages, everything_killed_and_one_destroyed, migration_loses_a_host]
AMID = [outages, forced_attach_amid_outages, migrations_amid_outages, host_destroyed_amid_outages, everything_killed, rolling_restart]
OPERATIONS = (drain, resize, change, checkpoint, checkpoint, retune)
ONE_DISK, TWO_DISKS = ({},), ({}, {"base_mib": 4084})
UNSHARED = ({"shared": False}, {"shared": False, "base_mib": 4084}, {"shared": False, "copies": 3})
SPARSE = ({"span_mib": 72}, {"span_mib": 72, "base_mib": 4060})  # A trickle seldom writes twice to one chunk of a bitmap.
TOGETHER = [all_disks_move, all_disks_move, outages, rolling_restart, everything_killed, host_destroyed_amid_outages]
MANY_DISKS = ({"span_mib": 6, "pace": 0.2},) * 12
SHARING = [storm, forced_attach, forced_attach_amid_outages, outages, maintenance, sessions_counted]  # for disks that share a host's sessions with the array
ROOMY, ANY_FLASH, SCRUB = {"flash_mib": 256}, {"flash": "any", "flash_mib": 64}, {"scrub_bytes_per_second": 64 * MIB}
DRIVES = {"hosts": 3, "flash_mib": 64, "flash_sector": "4K", "drives": ("h1", "h2", "h3")}
SMALL_SAN = {"hosts": 3, "flash_mib": 64, "san": True}
SETS = {"flash_mib": 32, "bays": 3, "array_iops": 600}
FAULTY_SETS, DIRTY = DRIVES | SETS, {"hold": "5s"}
STARVED, QUICK_STAMPS = {"hosts": 3, "flash_mib": 32, "array_iops": 60}, {"stamp_interval": "1s", "array_operation_bytes": 64 << 10}

SCENARIOS = {
    # Many things at once
    "everything": Scenario([*AMID, *MOVES, *LOSSES, etcd_lost, detached, detached_without_waiting], "", OPERATIONS, {"flash": "any"}),
    "storm": Scenario([storm], "move: migration, move: forced attach", cluster={"flash": "any"}),
    "storm-with-changes": Scenario([storm], "settings changed", OPERATIONS, {"flash": "any"}),
    "storm-on-drives": Scenario([storm], "", (drain, change), DRIVES),
    "storm-on-two-hosts": Scenario([storm], "", OPERATIONS, {"hosts": 2, "flash_mib": 32}, disks=TWO_DISKS),
    "storm-without-etcd": Scenario([etcd_lost_amid_moves], "fault: etcd emptied", OPERATIONS),
    "storm-with-rot": Scenario([flash_rots_in_a_storm], "fault: flash rotted", (drain, checkpoint, change), ANY_FLASH, SCRUB),
    "waves": Scenario([maintenance, forced_attach, owner_destroyed, outages], "move: migration", disks=MANY_DISKS),
    "san": Scenario([storm, *AMID, forced_attach, owner_alone, etcd_lost], "", (drain, resize, change, checkpoint), {"san": True}),
    "ceph": Scenario([storm, *AMID[:4], forced_attach, etcd_lost], "resizes, drains compared", (drain, resize, change, checkpoint), {"ceph": True},
                     disks=({}, {"copies": 3})),
    "shared-sessions": Scenario(SHARING, "move: forced attach", cluster={"hosts": 3, "san": True, "luns": len(MANY_DISKS)}, disks=MANY_DISKS),
    "shared-clients": Scenario(SHARING, "move: forced attach", cluster={"hosts": 3, "ceph": True}, disks=MANY_DISKS),

    # One kind of fault
    "outages": Scenario([*OUTAGES, copies_counted], "censuses"),
    "idle-disks": Scenario([faults_while_idle], disks=MANY_DISKS[:6]),
    "takeovers": Scenario([forced_attach, forced_attach, forced_attach_amid_outages], "stale requests, move: forced attach"),
    "migrations": Scenario([migrations, migrations_amid_outages, migrations_amid_outages, migration_loses_a_host, maintenance],
                           "stale requests, move: migration, move: migration aborted", cluster={"hosts": 5}),
    "lost-flash": Scenario([*LOSSES, second_loss_after_repair, host_retired], "fault: flash wiped", cluster={"hosts": 5}),
    "etcd-lost": Scenario([etcd_lost, etcd_restored, etcd_mislaid, etcd_and_a_host_lost, migrations_amid_outages], "fault: etcd emptied, fault: etcd restored"),
    "services": Scenario([etcd_or_array_away, etcd_or_array_away, outages, detached, detached_without_waiting, refusals, invalid_requests], "move: detach, detaches that did not wait", (drain,), ROOMY),
    "beyond-repair": Scenario([volume_rolled_back, migrations], "fault: volume rolled back, disks that said lost", endings=(every_copy_destroyed,)),

    # Disks that are not shared, as by default
    "one-writer": Scenario([second_writer, second_writer, *AMID[:3], everything_killed, owner_destroyed],
                           "second writers refused, second writers refused after a restart", disks=UNSHARED),
    "one-writer-storm": Scenario([storm, storm, rolling_restart, detached], "move: migration, move: forced attach", OPERATIONS, {"flash": "any"}, disks=UNSHARED),
    "stale-copies": Scenario([copy_waits_for_the_word] * 3 + [outages], "copies of a guest that were kept waiting, move: migration", disks=UNSHARED,
                             needs_commit=True, waits_for_needs=True),

    # Backups
    "bitmaps": Scenario([*AMID, migrations, owner_destroyed, owner_alone, etcd_lost], "partial bitmaps across a move, partial bitmaps across a restart, maps with holes",
                        (tracked_checkpoint,) * 8 + (drain, change), ROOMY, disks=SPARSE, load=("trickle",), needs_commit=True, waits_for_needs=True),
    "bitmaps-and-power-cuts": Scenario([array_power_cuts, array_power_cuts, everything_killed, forced_attach_amid_outages, migrations_amid_outages],
                                       "partial bitmaps across a restart", (tracked_checkpoint,) * 4 + (drain, resize), SMALL_SAN, disks=TWO_DISKS,
                                       load=("trickle",), array_has_cache=True, needs_commit=True, waits_for_needs=True),
    "bitmaps-on-ceph": Scenario([*AMID[:4], migrations], "partial bitmaps, maps with holes", (tracked_checkpoint,) * 4 + (resize,), {"ceph": True, "hosts": 3},
                                disks=ONE_DISK, load=("trickle",), needs_commit=True, waits_for_needs=True),
    "one-instant": Scenario(TOGETHER, "joint checkpoints read", (joint_checkpoint,), ROOMY, disks=({"span_mib": 6, "pace": 0.6},) * 3, load=("mixed",),
                            one_host=True, needs_commit=True, waits_for_needs=True),
    "backups": Scenario(TOGETHER, "incremental backups read, backups killed half-way", (backup,), ROOMY, disks=SPARSE,
                        endings=(backups_restored,), load=("trickle", "trickle", "trickle", "trims"), one_host=True, needs_commit=True, waits_for_needs=True),

    # Commands amid faults
    "changes": Scenario([*AMID, migrations], "resizes, settings changed, drains compared", (drain, resize, resize, change, change, retune)),
    "read-only": Scenario([outages, migrations, forced_attach], "writes refused as read-only", (read_only,), disks=({}, {"policy": "write-through"})),
    "checkpoints": Scenario([*AMID, migrations], "checkpoints read", (checkpoint,), ROOMY, load=("mixed", "trims", "reads", "trickle")),

    # Short of something
    "alone": Scenario([owner_alone, owner_alone, outages, forced_attach], "censuses", cluster={"hosts": 3}, disks=TWO_DISKS),
    "two-hosts": Scenario([owner_alone, *AMID], "censuses", cluster={"hosts": 2}, disks=(*TWO_DISKS, {"policy": "write-through"})),
    "full": Scenario([flash_full, flash_full, owner_destroyed, *AMID[:4]], "times that flash was full", cluster={"flash_mib": 32, "array_iops": 600},
                     load=("large", "surges and large", "mixed")),
    # Data is logged again only while flash is nearly full. Guests at their full pace would keep it fuller than that.
    "debt": Scenario([in_debt, in_debt, owner_destroyed, *AMID[:4]], "times that flash was full, owners that logged data again", cluster={"hosts": 3, "flash_mib": 32, "array_iops": 200},
                     disks=({"span_mib": 96, "pace": 0.15},) * 2, load=("surges", "surges", "mixed")),
    "deep-debt": Scenario([in_debt, in_debt, owner_destroyed, *AMID[:4]], "times that flash was full", cluster={"hosts": 3, "flash_mib": 32, "array_iops": 500},
                          disks=({"span_mib": 96},) * 2, load=("surges", "surges", "mixed")),
    "compacting": Scenario([in_debt, in_debt, migrations, forced_attach, owner_alone], "owners that logged data again", (resize, retune),
                           {"hosts": 3, "flash_mib": 32, "array_iops": 100}, disks=({"span_mib": 24},), load=("surges", "surges", "trims")),
    "copies-and-faults": Scenario([*map(amid_copies, [outages, everything_killed, owner_alone, migrations_amid_outages, migrations, forced_attach_amid_outages, etcd_lost])],
                                  "episodes that began amid copies", cluster=STARVED, tuning=QUICK_STAMPS, disks=ONE_DISK, load=("trickle",)),
    "copies-and-commands": Scenario([*map(amid_copies, [checkpoint, checkpoint, change, change, drain, resize, detached])],
                                    "episodes that began amid copies", cluster=STARVED, tuning=QUICK_STAMPS, disks=ONE_DISK, load=("trickle",)),
    "copies-and-power-cuts": Scenario([*map(amid_copies, [power_cut, array_power_cuts])], "episodes that began amid copies", cluster=DRIVES | STARVED,
                                      tuning=QUICK_STAMPS, disks=ONE_DISK, load=("trickle",), array_has_cache=True),
    "spare-copies": Scenario([spare_copies_freed], "hosts lost after spare copies were freed", cluster=STARVED | {"hosts": 4}, tuning=QUICK_STAMPS,
                             disks=ONE_DISK, load=("trickle",), needs_commit=True, waits_for_needs=True),
    "cramped": Scenario([*AMID, owner_alone, flash_full], "", OPERATIONS, {"hosts": 3, "flash_mib": 32, "array_iops": 1500}, {"index_budget_bytes": 150_000}),
    "slow-array": Scenario([outages, migrations, forced_attach], "checkpoints read", (checkpoint, drain), {"array_iops": 150, "array_latency": "10ms"} | ROOMY,
                           disks=({"span_mib": 12}, {"base_mib": 4090, "span_mib": 12}), load=("trickle", "reads")),

    # Other shapes, and other flash
    "three-copies": Scenario([two_hosts_destroyed, two_hosts_destroyed, copies_counted, *AMID[:3]], "fault: flash wiped", cluster={"hosts": 5},
                             disks=({"copies": 3}, {"copies": 3, "base_mib": 4084})),
    "copysets": Scenario([two_hosts_destroyed, storm, outages, maintenance], "move: migration", cluster={"hosts": 9, "racks": 3, "flash_mib": 32},
                         tuning={"partners": 4}, disks=({"copies": 3, "span_mib": 8, "pace": 0.5},) * 4),
    "racks": Scenario([rack_destroyed, rack_destroyed, *AMID[:3]], "fault: flash wiped", cluster={"hosts": 6, "racks": 3, "flash_mib": 64}),
    "loop-devices": Scenario([*OUTAGES, *MOVES[:3], *LOSSES[:2], copies_counted], "", (drain,), {"flash": "loop"}),
    "busy-threads": Scenario([tides, tides, rolling_restart, owner_destroyed], cluster={"hosts": 3, "flash": "any", "shards": [3], "array_iops": 150000} | ROOMY,
                             disks=({"span_mib": 12},) * 4, load=("trickle",)),
    "files": Scenario([*AMID, owner_destroyed], cluster={"flash": "file", "flash_mib": 64, "hosts": 3}, disks=TWO_DISKS),
    "power-cuts": Scenario([power_cut, power_cut, everything_killed, outages, migrations_amid_outages], "fault: power cut that lost unsynced writes",
                           cluster=DRIVES, disks=TWO_DISKS, load=("mixed", "surges", "surges and large", "large")),
    "staggered-boots": Scenario([staggered_boot, one_host_boots_much_later, one_host_is_excused], "staggered boots", cluster={"hosts": 5, "flash_mib": 64}),
    "slow-starts": Scenario([served_while_flash_is_read], "guests served while their host read its flash", cluster=ROOMY, tuning=DIRTY,
                            disks=({"span_mib": 12}, {"span_mib": 12, "base_mib": 4090}), load=("mixed", "trims", "trickle"), needs_commit=True, waits_for_needs=True),
    "unheard-hosts": Scenario([boot_behind_cuts, live_host_failed_over], "staggered boots, live hosts failed over without --force",
                              cluster={"hosts": 5, "flash_mib": 64}, disks=TWO_DISKS),
    "san-power-cuts": Scenario([*[array_power_cuts] * 3, array_power_cut_amid_a_sync, everything_killed, forced_attach_amid_outages, migrations_amid_outages],
                               "fault: array power cut that lost unsynced writes", (drain, resize, change, checkpoint),
                               {"hosts": 3, "flash_mib": 64, "san": True}, disks=TWO_DISKS, array_has_cache=True),
    "failing-flash": Scenario([flash_fails, flash_fails, outages, migrations], cluster={"hosts": 5, "flash_mib": 64, "drives": ("h1", "h2")}),
    "bad-flash": Scenario([flash_rots, flash_forgets], "fault: flash rotted", cluster=ANY_FLASH, tuning=SCRUB),

    # Several drives in each host
    "failing-drives": Scenario([drive_sets.one_drive_fails, drive_sets.one_drive_fails, power_cut, copies_counted], "censuses", cluster=FAULTY_SETS, tuning=DIRTY,
                               disks=TWO_DISKS),
    "lost-drives": Scenario([drive_sets.one_drive_is_lost, drive_sets.power_cut_takes_a_drive, *LOSSES[:3], etcd_lost], "fault: flash wiped",
                            cluster=SETS | {"flash": "any"}, tuning=DIRTY),
    "late-drives": Scenario([drive_sets.last_copy_is_late, drive_sets.last_copy_is_late, drive_sets.drives_take_turns, drive_sets.drives_change_paths],
                            "fault: drive missing, fault: drives changed paths", cluster=SETS | {"hosts": 3, "flash": "any"}, tuning=DIRTY, disks=TWO_DISKS),
    "absent-drives": Scenario([drive_sets.absent_drive_is_let_go, drive_sets.etcd_lost_without_a_drive], "drives let go, fault: etcd restored",
                              cluster=SETS | {"flash": "any"}, tuning=DIRTY, disks=TWO_DISKS),
    "replaced-drives": Scenario([drive_sets.drive_removed, drive_sets.drives_replaced_in_a_storm], "drives removed, drives added, erased drives searched", cluster=FAULTY_SETS, tuning=DIRTY,
                                disks=TWO_DISKS),

    # Faults that leave most of a thing working
    "full-volume": Scenario([volume_full], "times that full volume was met, times that flash was full", cluster={"hosts": 3, "flash_mib": 32, "shards": [1]},
                            array_has_cache=True),
    "slow-volume": Scenario([volume_slow], "times that slow volume was met", cluster=SMALL_SAN | ROOMY | {"shards": [1], "san_threads": 16}, array_has_cache=True,
                            disks=({"span_mib": 128, "pace": 0.1},) * 2),
    "bad-lun": Scenario([volume_unwritable, volume_lossy, volume_unreadable, volume_unsyncable],
                        ", ".join(f"times that {kind} volume was met" for kind in ("unwritable", "lossy", "unreadable", "unsyncable")),
                        cluster=SMALL_SAN | {"san_threads": 4}, disks=TWO_DISKS, array_has_cache=True),
    "bad-sectors": Scenario([flash_has_bad_sectors, flash_has_a_slow_sector, flash_has_a_dead_superblock],
                            "times that unreadable flash was met, times that dead flash was met", cluster=DRIVES, tuning=SCRUB, disks=TWO_DISKS),
    "failed-syncs": Scenario([flash_unsyncable], "times that unsyncable flash was met", cluster=DRIVES, tuning={"hold": "5s"}, disks=TWO_DISKS,
                             load=("mixed", "surges", "surges and large")),
    "half-connected": Scenario([mirror_without_etcd, mirror_without_array, owner_without_array], cluster={"hosts": 5}, disks=TWO_DISKS),
    "cut-off-owners": Scenario([owner_stranded, owner_stranded, owner_isolated], "disks left to a holder", cluster={"hosts": 5, "array_iops": 1500},
                               tuning={"hold": "5s", "repair_bytes_per_second": 4_000_000}, disks=TWO_DISKS, load=("mixed", "trims", "surges and large")),
    "slow-drives": Scenario([drive_slow, drive_slow, migrations], "times that slow flash was met", cluster=DRIVES | {"hosts": 4, "drives": ("h1", "h2", "h3", "h4")},
                            disks=TWO_DISKS),
    "slow-links": Scenario([holder_on_a_slow_link, packets_lost, large_packets_lost, array_slower], "slow parts, cuts that dropped packets"),
    "hostile": Scenario(hostile_vmms, "hostile connections", cluster={"hosts": 3, "shards": [1]}, disks=TWO_DISKS),

    # Narrow cases, each of which needs one rule of the protocol
    "adopted-tail": Scenario([tail_adopted], "censuses", cluster=DRIVES, disks=({"span_mib": 6},), array_has_cache=True,
                             load=("mixed", "surges")),
    "forgotten-watermark": Scenario([watermark_forgotten], "fault: etcd emptied", cluster={"hosts": 2}, tuning={"stamp_interval": "1h", "hold": "1s"},
                                    disks=ONE_DISK, load=("mixed", "surges")),

    # Where the documents promise less than the requirements. These are kept apart, since a round stops when a disk does.
    "zeroed-flash": Scenario([flash_zeroed_while_clean, flash_zeroed_while_busy], "fault: flash zeroed under its daemon", cluster=ANY_FLASH, tuning=SCRUB),
    "restored-etcd": Scenario([etcd_restored_under_a_stale_owner], "stale requests", cluster={"hosts": 5}, tuning={"standbys": 0}, disks=ONE_DISK),
    "stranded": Scenario([migrations], tuning={"standbys": 1}, disks=ONE_DISK, endings=(owner_never_returns_amid_restarts,)),
    "untimely": Scenario([change_while_a_service_is_away, detach_while_its_host_restarts], cluster=ROOMY, disks=ONE_DISK),
}
