//! Metadata contexts, through which a checkpoint's export tells a backup program what to copy.

use bytes::{Buf, BufMut, Bytes};
use tandem_nbd::{
    REPLY_FLAG_DONE, REPLY_TYPE_BLOCK_STATUS, STATE_DIRTY, STATE_HOLE, STATE_ZERO,
    STRUCTURED_REPLY_MAGIC,
};
use tandem_protocol::{Context, Export, Extent, GuestOp};

/// An option that lists or selects contexts.
pub struct Query<'a> {
    pub export_name: &'a [u8],
    patterns: Vec<&'a [u8]>,
}

impl<'a> Query<'a> {
    /// Returns `None` if the option's lengths do not add up.
    pub fn decode(mut data: &'a [u8]) -> Option<Self> {
        fn string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
            let len = data.try_get_u32().ok()?;
            data.split_off(..len as usize)
        }
        let export_name = string(&mut data)?;
        let count = data.try_get_u32().ok()?;
        let patterns = (0..count).map(|_| string(&mut data)).collect::<Option<_>>()?;
        data.is_empty().then_some(Self { export_name, patterns })
    }

    /// The export's contexts that it asks for, with their names. Only a list may leave out the end of a
    /// name, or ask for all of them by naming none.
    pub fn matches(&self, export: &Export, is_list: bool) -> Vec<(Context, String)> {
        let bitmap = export.since.map(|job| (Context::Changes, job.bitmap_context()));
        let offered = [(Context::Holes, "base:allocation".to_owned())].into_iter().chain(bitmap);
        let is_wanted = |name: &[u8]| {
            let begins_it = |pattern: &&[u8]| pattern.ends_with(b":") && name.starts_with(pattern);
            self.patterns.contains(&name)
                || (is_list && (self.patterns.is_empty() || self.patterns.iter().any(begins_it)))
        };
        offered.filter(|(_, name)| is_wanted(name.as_bytes())).collect()
    }
}

/// A request for the status of so many bytes.
#[derive(Clone, Copy, Debug)]
pub struct StatusRequest {
    pub len: u32,
    pub wants_one: bool,
}

impl StatusRequest {
    /// What to ask the host, for a client that has selected `contexts`.
    pub fn op(self, offset: u64, contexts: &[Context]) -> GuestOp {
        let [holes, changes] = [Context::Holes, Context::Changes].map(|it| contexts.contains(&it));
        GuestOp::Status { offset, len: self.len.into(), holes, changes }
    }

    /// The whole reply, with one chunk for each context, from the host's answer.
    pub fn reply(self, cookie: u64, contexts: &[Context], mut answer: &[u8]) -> Bytes {
        let mut reply = Vec::new();
        for context in contexts {
            let extents = Extent::decode(&mut answer, self.len.into());
            let mut extents = extents.expect("the host has checked its answer");
            extents.truncate(if self.wants_one { 1 } else { usize::MAX });
            let state = match context {
                Context::Holes => STATE_HOLE | STATE_ZERO,
                Context::Changes => STATE_DIRTY,
            };
            reply.put_u32(STRUCTURED_REPLY_MAGIC);
            reply.put_u16(if Some(context) == contexts.last() { REPLY_FLAG_DONE } else { 0 });
            reply.put_u16(REPLY_TYPE_BLOCK_STATUS);
            reply.put_u64(cookie);
            reply.put_u32(((1 + 2 * extents.len()) * size_of::<u32>()) as u32);
            reply.put_u32(*context as u32);
            for extent in extents {
                reply.put_u32(extent.bytes as u32);
                reply.put_u32(if extent.is_set { state } else { 0 });
            }
        }
        reply.into()
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::DiskId;
    use tandem_protocol::{Generation, JobName};

    use super::Context::{Changes, Holes};
    use super::*;

    fn option(patterns: &[&str]) -> Vec<u8> {
        let mut data = [0, patterns.len() as u32].map(u32::to_be_bytes).concat();
        for pattern in patterns {
            data.put_u32(pattern.len() as u32);
            data.put_slice(pattern.as_bytes());
        }
        data
    }

    #[test]
    fn a_list_takes_the_start_of_a_name_and_a_selection_only_the_whole() {
        let since = JobName::new("monday");
        let export = Export { since, ..Export::new(DiskId(1), "d".into(), 512, Generation(1)) };
        let matches = |patterns: &[&str], is_list| {
            let found = Query::decode(&option(patterns)).unwrap().matches(&export, is_list);
            Vec::from_iter(found.into_iter().map(|(context, _)| context))
        };
        assert_eq!(matches(&[], true), [Holes, Changes]);
        assert_eq!(matches(&["qemu:", "qemu:dirty-bitmap:"], true), [Changes]);
        assert_eq!(matches(&["qemu:dirty-bitmap:monday"], false), [Changes]);
        for patterns in [&[][..], &["base:"], &["qemu:dirty-bitmap:mon"]] {
            assert_eq!(matches(patterns, false), []);
        }
    }

    #[test]
    fn an_option_that_is_cut_short_or_too_long_is_refused() {
        let whole = option(&["base:", "qemu:"]);
        assert!((0..whole.len()).all(|len| Query::decode(&whole[..len]).is_none()));
        assert!(Query::decode(&[&whole[..], &[0]].concat()).is_none());
    }
}
