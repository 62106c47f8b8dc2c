//! Whether an old session can still put a write on the LUN, and so whether its owner may write data yet.
//!
//! On most targets the fence has stopped that session's writes, and ending it only guards against a LUN that loses its
//! reservation. A login under the session's name at any portal is enough there, and so is the target's refusal of it.
//!
//! LIO's fence passes over a stalled write whose connection is closing. A login under the session's name waits for that
//! write, but only in the session's own portal group, and only if LIO admits it. LIO also skips a session that it is
//! closing by itself. A socket that stays open shows such a session, but a close proves nothing, since it may not be LIO's.
//! The session's [command window](super::window) then shows whether LIO can be closing it.
//!
//! Nothing here knows the time. See journal/bugs/closed-connection-escapes-the-fence.md.

use super::super::kind::Kind;

/// A portal, and the group that it named, if it has named one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place<'a> {
    pub portal: &'a str,
    pub group: Option<u16>,
}

/// What has come of a login under the old session's name that began after the session's last write was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Admitted,
    /// The target will not end that session: it refuses the name, or keeps a session whose name logs in again.
    Refused,
    /// The portal is down, silent or busy, which says nothing of the session.
    Unanswered,
}

/// This host's end of the old session's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::iscsi) enum Socket {
    /// The session is known to have ended or to hold no write, or was another process's.
    Gone,
    /// It has been closed, or has broken. A proxy or a firewall can do that while the target keeps the session.
    Closed,
    /// It is open, and its portal has not been tried since.
    Open,
    /// It is open although its portal answers, so the target still has the session.
    OpenOnWorkingPath,
    /// Its portal has answered nothing between two logins at another portal of its group. Such a path would not
    /// pass the target's close on.
    OpenOnHungPath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The session has ended.
    Write,
    /// The session may go on, and the fence keeps its writes out.
    WriteBehindFence,
    /// No login has reached the session yet.
    WaitForLogin,
    /// A login should have ended the session, and its socket is still open.
    WaitForSocket,
    /// A login should have ended the session, and its socket cannot tell. It has ended if its window is unchanged.
    CompareWindows,
}

/// Whether a login at `login` looks for a session that was made at `session`.
pub(super) fn reaches(kind: Kind, login: Place, session: Place) -> bool {
    match (kind, session.group) {
        (Kind::Other | Kind::Lio { has_one_group: true }, _) => true,
        (Kind::Lio { .. }, Some(group)) => login.group == Some(group),
        (Kind::Lio { .. }, None) => login.portal == session.portal,
    }
}

pub(super) fn verdict(
    kind: Kind,
    session: Place,
    socket: Socket,
    logins: &[(Place, Outcome)],
) -> Verdict {
    let has = |outcome| logins.iter().any(|it| it.1 == outcome && reaches(kind, it.0, session));
    match (kind, has(Outcome::Admitted), socket) {
        (Kind::Other, true, _) => Verdict::Write,
        (Kind::Other, false, _) if has(Outcome::Refused) => Verdict::WriteBehindFence,
        (_, false, _) => Verdict::WaitForLogin,
        (Kind::Lio { .. }, true, Socket::Gone) => Verdict::Write,
        (Kind::Lio { .. }, true, Socket::Closed | Socket::OpenOnHungPath) => {
            Verdict::CompareWindows
        }
        (Kind::Lio { .. }, true, Socket::Open | Socket::OpenOnWorkingPath) => {
            Verdict::WaitForSocket
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::Socket::*;
    use super::Verdict::*;
    use super::*;

    const OTHER: Kind = Kind::Other;
    const ONE_GROUP: Kind = Kind::Lio { has_one_group: true };
    const GROUPS: Kind = Kind::Lio { has_one_group: false };

    const fn at(portal: &str, group: Option<u16>) -> Place<'_> {
        Place { portal, group }
    }

    /// Portal `a` in group 1, and so on. `A` and `B` have not named their groups.
    const A1: Place = at("a", Some(1));
    const A2: Place = at("a", Some(2));
    const B1: Place = at("b", Some(1));
    const B2: Place = at("b", Some(2));
    const A: Place = at("a", None);
    const B: Place = at("b", None);

    #[test]
    fn each_case_has_its_verdict() {
        #[rustfmt::skip]
        let table: &[(_, _, _, _, &[_], _)] = &[
            ("nothing tried", OTHER, A, Gone, &[], WaitForLogin),
            ("any portal will do", OTHER, A1, Open, &[(B2, Admitted)], Write),
            ("every portal is down", OTHER, A, Gone, &[(A, Unanswered), (B, Unanswered)], WaitForLogin),
            ("the name is refused", OTHER, A, Gone, &[(B, Refused)], WriteBehindFence),
            ("refused at one portal only", OTHER, A, Gone, &[(A, Refused), (B2, Admitted)], Write),

            ("nothing tried", ONE_GROUP, A, Gone, &[], WaitForLogin),
            ("a dead path", ONE_GROUP, A, Gone, &[(A, Unanswered), (B1, Admitted)], Write),
            ("the name is refused", ONE_GROUP, A, Gone, &[(A1, Refused), (B1, Refused)], WaitForLogin),
            ("the group is silent", ONE_GROUP, A, Gone, &[(A, Unanswered), (B, Unanswered)], WaitForLogin),
            ("the path is untried", ONE_GROUP, A1, Open, &[(B1, Admitted)], WaitForSocket),
            ("LIO is closing it", ONE_GROUP, A1, OpenOnWorkingPath, &[(A1, Admitted)], WaitForSocket),
            ("a hung path", ONE_GROUP, A1, OpenOnHungPath, &[(B1, Admitted)], CompareWindows),
            ("a path that has died or closed", ONE_GROUP, A1, Closed, &[(B1, Admitted)], CompareWindows),
            ("a hung path alone", ONE_GROUP, A1, OpenOnHungPath, &[(B1, Unanswered)], WaitForLogin),

            ("its own portal", GROUPS, A, Gone, &[(A1, Admitted)], Write),
            ("another portal of its group", GROUPS, A1, Gone, &[(A1, Unanswered), (B1, Admitted)], Write),
            ("its group is down", GROUPS, A1, Gone, &[(A1, Unanswered), (B2, Admitted)], WaitForLogin),
            ("its group is unknown", GROUPS, A, Gone, &[(A, Unanswered), (B1, Admitted)], WaitForLogin),
            ("neither group is known", GROUPS, A, Gone, &[(B, Admitted)], WaitForLogin),
            ("its group refuses the name", GROUPS, A1, Gone, &[(A1, Refused), (B2, Admitted)], WaitForLogin),
            ("its portal has changed groups", GROUPS, A1, Gone, &[(A2, Admitted)], WaitForLogin),
            ("another taker has silenced its group", GROUPS, A1, OpenOnHungPath, &[(B2, Admitted)], WaitForLogin),
        ];
        for (case, kind, session, socket, logins, expected) in table {
            assert_eq!(verdict(*kind, *session, *socket, logins), *expected, "{kind:?}: {case}");
        }
    }

    #[test]
    fn no_answer_changes_no_verdict_and_on_lio_no_refusal_does() {
        let places = [A, A1, A2, B, B1, B2];
        let logins = places.map(|at| [Admitted, Refused, Unanswered].map(|it| (at, it))).concat();
        for kind in [OTHER, ONE_GROUP, GROUPS] {
            for socket in [Gone, Closed, Open, OpenOnWorkingPath, OpenOnHungPath] {
                for (session, first) in
                    places.iter().flat_map(|at| logins.iter().map(|it| (*at, *it)))
                {
                    let says_nothing =
                        |it: &&(_, _)| it.1 == Unanswered || (kind != OTHER && it.1 == Refused);
                    for second in logins.iter().filter(says_nothing) {
                        let judge = |logins: &[_]| verdict(kind, session, socket, logins);
                        assert_eq!(judge(&[*second]), WaitForLogin);
                        assert_eq!(judge(&[first, *second]), judge(&[first]));
                    }
                }
            }
        }
    }
}
