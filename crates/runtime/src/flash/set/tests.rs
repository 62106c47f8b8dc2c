//! What a start does before any roster exists. The end-to-end tests have the rest.

use std::os::unix::fs::FileExt;
use std::time::UNIX_EPOCH;

use tandem_protocol::FORMATS;

use super::*;
use crate::Error;
use crate::flash::purpose::{Formatting, Set};
use crate::flash::tests::{SIZE, Scratch};

const ABSENT: &str = "/dev/disk/by-id/no-such-drive";

fn opener(paths: &[&Path]) -> Opener {
    let settings = |path: &&Path| FlashSettings { path: path.into(), ..Scratch::new().settings };
    let (host, configured) = ("h1".parse().unwrap(), paths.iter().map(settings).collect());
    Opener {
        host,
        configured,
        note: RosterNote::new(None),
        mounts: MountNote::default(),
        locks: DriveLocks::default(),
        hung: HungDevices::default(),
        poller: Arc::default(),
    }
}

fn path(scratch: &Scratch) -> &Path {
    &scratch.settings.path
}

fn is_empty(path: &Path) -> bool {
    fs::metadata(path).unwrap().len() == 0
}

fn members(paths: &[&Path]) -> Vec<PathBuf> {
    opener(paths).find_members().unwrap().members.into_iter().map(|it| it.path).collect()
}

fn join(first: &Scratch, new: &Scratch, formatting: Formatting) -> Result<Superblock, FlashError> {
    let Superblock { flash, geometry, .. } = first.open().unwrap().superblock;
    let purpose = Purpose::Join(Set { flash, geometry }, formatting);
    opener(&[path(first)]).open(&new.settings, purpose).map(|it| it.superblock)
}

#[test]
fn of_several_blank_drives_a_start_formats_only_the_first() {
    let [a, b] = [(); 2].map(|()| Scratch::new());
    assert_eq!(members(&[path(&a), path(&b)]), [path(&a)]);
    assert_eq!(members(&[path(&b), path(&a)]), [path(&a)]);
    assert!(is_empty(path(&b)) && a.open().unwrap().superblock.format == FORMATS.oldest);
}

#[test]
fn a_blank_drive_founds_no_set_while_another_is_absent() {
    let blank = Scratch::new();
    let opener = opener(&[path(&blank), ABSENT.as_ref()]);
    let found = opener.find_members().unwrap();
    assert!(found.members.is_empty() && is_empty(path(&blank)));
    assert_eq!(found.late_drives(&opener)[0].path, Path::new(ABSENT));
}

#[test]
fn somebody_elses_drive_stops_a_start_only_if_there_is_no_member() {
    let [ours, theirs] = [(); 2].map(|()| Scratch::new());
    fs::write(path(&theirs), "precious").unwrap();
    let refusal = opener(&[path(&ours), path(&theirs)]).find_members().err();
    assert!(matches!(refusal, Some(Error::Flash { error: FlashError::Foreign, .. })));
    ours.open().unwrap();
    assert_eq!(members(&[path(&theirs), path(&ours), ABSENT.as_ref()]), [path(&ours)]);
    assert_eq!(fs::read(path(&theirs)).unwrap(), b"precious");
}

#[test]
fn two_drives_with_one_id_stop_a_start() {
    let [original, copy] = [(); 2].map(|()| Scratch::new());
    original.open().unwrap();
    fs::copy(path(&original), path(&copy)).unwrap();
    let refusal = opener(&[path(&original), path(&copy)]).find_members().err();
    assert!(matches!(refusal, Some(Error::Flash { error: FlashError::CopyOf(_), .. })));
}

#[test]
fn a_drive_that_no_roster_lists_is_no_member_even_alone() {
    let [first, second] = [(); 2].map(|()| Scratch::new());
    let joined = join(&first, &second, Formatting::IfUnused).unwrap();
    assert!(joined.format == FORMATS.oldest && joined.drive.0 != joined.flash.0);
    assert_eq!(members(&[path(&second), path(&first)]), [path(&first)]);
    assert!(members(&[path(&second), ABSENT.as_ref()]).is_empty());
    assert_eq!(second.open().unwrap().superblock, joined);
}

#[test]
fn an_image_with_blank_ends_is_formatted_only_if_the_operator_insists() {
    let [first, image] = [(); 2].map(|()| Scratch::new());
    let file = fs::File::create(path(&image)).unwrap();
    file.set_len(SIZE).and_then(|()| file.write_all_at(b"precious", 3_000_000)).unwrap();
    assert!(matches!(join(&first, &image, Formatting::Never), Err(FlashError::Blank)));
    assert!(matches!(join(&first, &image, Formatting::IfUnused), Err(FlashError::HasData(_))));
    assert!(fs::read(path(&image)).unwrap()[3_000_000..].starts_with(b"precious"));
    join(&first, &image, Formatting::IfEndsAreBlank).unwrap();
}

#[test]
fn a_further_drive_has_the_segments_of_its_set_and_no_smaller_ledger() {
    let geometry = tandem_log::Geometry::for_size(100 << 30, 512);
    let set = Set { flash: Default::default(), geometry };
    let Err(FlashError::UnlikeTheOthers { least, .. }) = set.lay_out(SIZE) else { panic!() };
    for size_bytes in [least, 1 << 30, 30 << 40] {
        let other = set.lay_out(size_bytes).unwrap();
        assert!(set.suits(other) && other.ledger().end <= Superblock::room_in(size_bytes));
    }
}

/// The members of a start that has a state directory.
fn members_with_note(state: &Path, paths: &[&Path]) -> Vec<PathBuf> {
    let opener = Opener {
        note: RosterNote::new(Some(state)),
        mounts: MountNote::new(Some(state)),
        ..opener(paths)
    };
    opener.find_members().unwrap().members.into_iter().map(|it| it.path).collect()
}

#[test]
fn an_earlier_set_is_not_used_while_a_path_that_may_have_the_last_one_cannot_be_read() {
    let ([old, new], state) = ([(); 2].map(|()| Scratch::new()), tempfile::tempdir().unwrap());
    let (old, new) = (path(&old), path(&new));
    let members = |paths: &[&Path]| members_with_note(state.path(), paths);
    assert_eq!([members(&[old]), members(&[new])], [[old], [new]]);
    assert!(members(&[ABSENT.as_ref(), old]).is_empty());
    assert_eq!(members(&[new, old, ABSENT.as_ref()]), [new]);

    fs::write(state.path().join("drives.json"), "torn").unwrap();
    assert!(members(&[ABSENT.as_ref(), old]).is_empty());
    assert_eq!(members(&[old]), [old]);
}

#[test]
fn a_drive_that_was_removed_stays_out_of_every_later_set_erased_or_not() {
    let ([removed, other], state) =
        ([(); 2].map(|()| Scratch::new()), tempfile::tempdir().unwrap());
    let Superblock { flash, drive, .. } = removed.open().unwrap().superblock;
    let (removed, other) = (path(&removed), path(&other));
    let noted = serde_json::json!({ "flash": flash, "roster": { "drives": [
        { "id": drive, "stage": "removed", "path": removed, "is_dismissed": true, "has": 0, "sent": 0 }
    ] } });
    fs::write(state.path().join("drives.json"), noted.to_string()).unwrap();
    for is_erased in [false, false, true] {
        if is_erased {
            fs::write(removed, "").unwrap();
        }
        let untouched = fs::File::open(removed).unwrap();
        untouched.set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(members_with_note(state.path(), &[removed, other]), [other]);
        assert_eq!(members_with_note(state.path(), &[other, removed]), [other]);
        assert_eq!(untouched.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
        fs::write(other, "").unwrap();
    }
}

#[test]
fn a_drive_with_a_smaller_ledger_joins_only_the_set_that_it_has_been_in() {
    let small = Scratch::new();
    let Superblock { flash, geometry, .. } = small.open().unwrap().superblock;
    let join = |flash| {
        let set = Set { flash, geometry: geometry.for_another_drive(16 * SIZE) };
        opener(&[path(&small)]).open(&small.settings, Purpose::Join(set, Formatting::Never)).err()
    };
    assert!(matches!(join(Default::default()), Some(FlashError::OtherGeometry)));
    assert!(join(flash).is_none());
}

#[test]
fn no_set_is_founded_while_a_member_may_be_late_at_a_removed_or_an_unlisted_path() {
    let ([removed, blank, new], state) =
        ([(); 3].map(|()| Scratch::new()), tempfile::tempdir().unwrap());
    let Superblock { flash, drive, .. } = removed.open().unwrap().superblock;
    let note = |first: &Path, is_dismissed: bool, member: &Path| {
        let noted = serde_json::json!({ "flash": flash, "roster": { "drives": [
            { "id": drive, "stage": "removed", "path": first, "is_dismissed": is_dismissed, "has": 0, "sent": 0 },
            { "id": tandem_log::DriveId(7), "stage": "member", "path": member, "is_dismissed": false, "has": 0, "sent": 0 }
        ] } });
        fs::write(state.path().join("drives.json"), noted.to_string()).unwrap();
    };
    let members = |paths: &[&Path]| members_with_note(state.path(), paths);
    // The two drives have swapped names.
    note(ABSENT.as_ref(), true, path(&removed));
    assert!(members(&[path(&removed), ABSENT.as_ref()]).is_empty());
    assert!(members(&[path(&blank), ABSENT.as_ref()]).is_empty());
    assert_eq!(removed.open().unwrap().superblock.drive, drive);

    note(path(&blank), false, ABSENT.as_ref());
    assert!(members(&[path(&blank)]).is_empty());

    // Like a lack of access, this is no failure of a device, and it keeps root out too.
    let closed = state.path().join("closed");
    std::os::unix::fs::symlink(&closed, &closed).unwrap();
    let is_refused = |paths: &[&Path]| {
        let opener = Opener { note: RosterNote::new(Some(state.path())), ..opener(paths) };
        matches!(opener.find_members(), Err(Error::Flash { path, .. }) if path == closed)
    };
    note(&closed, true, path(&blank));
    assert!(is_refused(&[path(&blank), &closed]));
    note(path(&blank), false, &closed);
    assert!(is_refused(&[path(&blank)]));
    assert_eq!(members(&[path(&new)]), [path(&new)]);
}

fn shell(script: &str, args: [&Path; 2]) -> bool {
    std::process::Command::new("sh").args(["-c", script]).args(args).status().unwrap().success()
}

#[test]
fn a_file_whose_file_system_is_not_mounted_is_waited_for_with_or_without_a_note() {
    let [state, real, point] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let run = |script| shell(script, [real.path(), point.path()]);
    if !run("mkdir $0/tandem && touch $0/tandem/flash && mount --bind $0 $1") {
        return crate::flash::tests::skip("root");
    }
    let flash = point.path().join("tandem/flash");
    let members = || members_with_note(state.path(), &[&flash]).len();
    let while_mounted = members();
    assert!(run("umount --lazy $1") && while_mounted == 1);
    assert!(members() == 0 && !flash.parent().unwrap().exists());
    fs::remove_dir_all(&state).unwrap();
    assert!(members() == 0 && !flash.parent().unwrap().exists());
}

#[test]
fn neither_a_sandbox_nor_an_earlier_file_passes_for_a_file_system_that_is_not_mounted() {
    for has_earlier_file in [false, true] {
        let [state, real, point] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let run = |script| shell(script, [real.path(), point.path()]);
        let flash = point.path().join("flash");
        let opener = Opener { mounts: MountNote::new(Some(state.path())), ..opener(&[&flash]) };
        let is_used_and_ready = || {
            let is_used = opener.find_members().is_ok_and(|it| !it.members.is_empty());
            (is_used, opener.ready_flash(&opener.configured[0]).is_some())
        };
        assert!(run("touch $0/flash"));
        assert!(!has_earlier_file || run("touch $1/flash") && is_used_and_ready() == (true, true));
        for (mount, is_real) in [
            ("mount --bind $0 $1", true),
            ("mount --bind $1 $1", false),
            ("mount --bind $0 $1", true),
        ] {
            if !run(mount) {
                return crate::flash::tests::skip("root");
            }
            let while_mounted = is_used_and_ready();
            assert!(run("umount --lazy $1"));
            assert_eq!((while_mounted, is_used_and_ready()), ((is_real, is_real), (false, false)));
        }
    }
}

#[test]
fn another_file_system_of_the_same_kind_does_not_pass_for_the_one_with_the_flash() {
    for make in
        ["truncate -s 32M $0 $1 && mkfs=mkfs.ext4", "truncate -s 320M $0 $1 && mkfs=mkfs.xfs"]
    {
        let [state, point] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let [real, other] = ["real", "other"].map(|name| state.path().join(name));
        if !shell(&format!("{make} && $mkfs -q $0 && $mkfs -q $1"), [&real, &other]) {
            return crate::flash::tests::skip("e2fsprogs and xfsprogs");
        }
        let flash = point.path().join("flash");
        for (image, is_real) in [(&real, true), (&other, false), (&real, true)] {
            if !shell("mount -o loop $0 $1 && touch $1/flash", [image, point.path()]) {
                return crate::flash::tests::skip("root and loop devices");
            }
            let outcome =
                (members_with_note(state.path(), &[&flash]).len() == 1, !is_empty(&flash));
            assert!(shell("umount --lazy $1", [image, point.path()]));
            assert_eq!(outcome, (is_real, is_real), "{make}");
        }
    }
}

#[test]
fn a_missing_file_is_never_made_and_founds_no_set_beside_a_blank_drive() {
    let (blank, state) = (Scratch::new(), tempfile::tempdir().unwrap());
    let flash = state.path().join("flash");
    assert_eq!(start(state.path(), &flash), (false, false));
    assert!(members(&[path(&blank), &flash]).is_empty() && is_empty(path(&blank)));
    fs::write(&flash, "").unwrap();
    assert_eq!(start(state.path(), &flash), (true, true));
    fs::remove_file(&flash).unwrap();
    assert_eq!(start(state.path(), &flash), (false, false));
}

/// Whether a start has flash, and whether it has left a file at the path.
fn start(state: &Path, flash: &Path) -> (bool, bool) {
    let opener = Opener { mounts: MountNote::new(Some(state)), ..opener(&[flash]) };
    let found = opener.find_members().unwrap();
    assert_eq!(found.late_drives(&opener).is_empty(), !found.members.is_empty());
    (!found.members.is_empty(), flash.exists())
}

#[test]
fn another_drive_that_opens_does_not_make_a_members_missing_file_pass_for_a_new_one() {
    for stage in ["member", "removed"] {
        let ([there, missing], state) =
            ([(); 2].map(|()| Scratch::new()), tempfile::tempdir().unwrap());
        let Superblock { flash, drive, .. } = there.open().unwrap().superblock;
        let (there, missing) = (path(&there), path(&missing));
        fs::remove_file(missing).unwrap();
        let noted = serde_json::json!({ "flash": flash, "roster": { "drives": [
            { "id": drive, "stage": stage, "path": there, "is_dismissed": false, "has": 0, "sent": 0 },
            { "id": tandem_log::DriveId(7), "stage": "member", "path": missing, "is_dismissed": false, "has": 0, "sent": 0 }
        ] } });
        fs::write(state.path().join("drives.json"), noted.to_string()).unwrap();
        let (note, mounts) =
            (RosterNote::new(Some(state.path())), MountNote::new(Some(state.path())));
        let found = Opener { note, mounts, ..opener(&[there, missing]) }.find_members().unwrap();
        assert!(matches!(found.errors[missing], FlashError::Missing), "{stage}");
        assert_eq!(found.members.len(), usize::from(stage == "member"));
    }
}

#[test]
fn a_file_that_a_later_mount_has_covered_is_not_made_anew() {
    let [state, real, point] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let flash = point.path().join("flash");
    fs::write(&flash, "").unwrap();
    assert_eq!(members_with_note(state.path(), &[&flash]).len(), 1);
    if !shell("mount --bind $0 $1", [real.path(), point.path()]) {
        return crate::flash::tests::skip("root");
    }
    let while_covered = start(state.path(), &flash);
    assert!(shell("umount --lazy $1", [real.path(), point.path()]));
    assert_eq!(while_covered, (false, false));
    assert_eq!(start(state.path(), &flash), (true, true));
}

#[test]
fn a_file_system_that_cannot_be_told_from_another_of_its_kind_proves_no_deletion() {
    let [state, point] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let flash = point.path().join("flash");
    if !shell("mount -t ramfs other $1", [state.path(), point.path()]) {
        return crate::flash::tests::skip("root");
    }
    let mount = serde_json::json!({
        "point": point.path(), "root_inode": fs::metadata(&point).unwrap().ino()
    });
    let note = serde_json::json!({ text_of(&flash): mount });
    fs::write(state.path().join("mounts.json"), note.to_string()).unwrap();
    let outcome = std::panic::catch_unwind(|| start(state.path(), &flash));
    assert!(shell("umount --lazy $1", [state.path(), point.path()]));
    assert_eq!(outcome.ok(), Some((false, false)));
}

#[test]
fn a_mount_note_that_cannot_be_read_lets_only_the_last_runs_drive_pass() {
    let ([real, earlier], state) = ([(); 2].map(|()| Scratch::new()), tempfile::tempdir().unwrap());
    let (flash, away) = (path(&real), state.path().join("away"));
    let members = || members_with_note(state.path(), &[flash]).len();
    earlier.open().unwrap();
    assert_eq!(members(), 1);
    let note = state.path().join("mounts.json");
    fs::write(&note, "{").unwrap();

    fs::copy(flash, &away).unwrap();
    fs::write(flash, "").unwrap();
    assert!(members() == 0 && is_empty(flash));
    fs::copy(path(&earlier), flash).unwrap();
    assert_eq!(members(), 0);
    fs::copy(&away, flash).unwrap();
    assert_eq!(members(), 1);
    assert_eq!(fs::read(&note).unwrap(), b"{");
}

#[test]
fn a_drive_is_neither_used_nor_given_a_new_id_while_another_run_has_its_lock() {
    let (scratch, state) = (Scratch::new(), tempfile::tempdir().unwrap());
    let superblock = scratch.open().unwrap().superblock;
    let opener = Opener { locks: DriveLocks::new(Some(state.path())), ..opener(&[path(&scratch)]) };
    let earlier = DriveLocks::new(Some(state.path())).try_take(superblock.drive).unwrap();
    for purpose in [Purpose::Keep, Purpose::Found] {
        assert!(matches!(opener.open(&scratch.settings, purpose), Err(FlashError::StillClaimed)));
    }
    assert_eq!(opener.ready_flash(&scratch.settings), None);
    drop(earlier);
    assert_eq!(opener.open(&scratch.settings, Purpose::Keep).unwrap().superblock, superblock);
}
