//! `rbd://POOL[/NAMESPACE]/IMAGE[?conf=PATH&id=USER]`.

use std::fmt;

use tandem_protocol::VolumeId;

use crate::BadUri;

/// An RBD image, and how to reach it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RbdImage {
    pub(super) pool: String,
    /// Empty for the pool's default namespace.
    pub(super) namespace: String,
    pub(super) name: String,
    /// Without it, librados looks in its usual places.
    pub(super) conf: Option<String>,
    /// Without `client.`. The default is `admin`.
    pub(super) user: Option<String>,
    /// The image was larger than its disk when that was added, so the room for its [stamp](super::spare) is its own.
    pub(super) has_spare: bool,
    /// What every login must find there. It is kept beside the URI, and not in it.
    pub(super) identity: Option<VolumeId>,
}

impl RbdImage {
    /// Parses what follows `rbd://`.
    pub(crate) fn parse(text: &str, identity: Option<VolumeId>) -> Result<Self, BadUri> {
        let (path, options) = text.split_once('?').unwrap_or((text, ""));
        if path.contains('@') {
            return Err(BadUri("names a snapshot, which cannot be written"));
        }
        let names: Vec<_> = path.split('/').map(str::to_owned).collect();
        let is_sound = !text.contains('\0') && !names.iter().any(String::is_empty);
        let (pool, namespace, name) = match &names[..] {
            [pool, name] if is_sound => (pool.clone(), String::new(), name.clone()),
            [pool, namespace, name] if is_sound => (pool.clone(), namespace.clone(), name.clone()),
            _ => return Err(BadUri("needs a pool and an image")),
        };
        let mut image = Self { pool, namespace, name, identity, ..Self::default() };
        for option in options.split_terminator('&') {
            match option.split_once('=') {
                Some(("conf", path)) if path.starts_with('/') => image.conf = Some(path.into()),
                Some(("conf", _)) => {
                    return Err(BadUri("needs a full path for conf, which every host has"));
                }
                Some(("id", user)) if !user.is_empty() => image.user = Some(user.into()),
                Some(("spare", "yes")) => image.has_spare = true,
                // The builds with wire version 5 stored the disk's size here too. Its entry has that.
                Some(("journal", offset)) if offset.parse::<u64>().is_ok() => {}
                _ => return Err(BadUri("has an unknown option")),
            }
        }
        Ok(image)
    }

    pub(super) fn to_stored(&self) -> String {
        let spare = self.has_spare.then(|| "yes".to_owned());
        let options = [("conf", &self.conf), ("id", &self.user), ("spare", &spare)];
        let given =
            options.iter().filter_map(|(name, value)| Some(format!("{name}={}", value.as_ref()?)));
        format!("{self}?{}", given.collect::<Vec<_>>().join("&")).trim_end_matches('?').to_owned()
    }
}

/// Only what identifies the image in its cluster.
impl fmt::Display for RbdImage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.namespace {
            "" => write!(f, "rbd://{}/{}", self.pool, self.name),
            namespace => write!(f, "rbd://{}/{namespace}/{}", self.pool, self.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::VolumeUri;

    #[test]
    fn options_are_stored_but_not_shown() {
        for (shown, options) in [("rbd://p/i", ""), ("rbd://p/n/i", "?conf=/c&id=u")] {
            let uri: VolumeUri = format!("{shown}{options}").parse().unwrap();
            assert_eq!(
                (uri.to_string(), uri.to_stored()),
                (shown.into(), format!("{shown}{options}"))
            );
        }
    }

    /// Each is as `disk add` of a build with wire version 5 left it in etcd.
    #[test]
    fn every_kind_of_uri_that_an_earlier_build_stored_is_read() {
        let now = |stored: &str| stored.parse::<VolumeUri>().map(|it| it.to_stored());
        assert_eq!(now("rbd://p/i?journal=33554432"), Ok("rbd://p/i".into()));
        assert_eq!(
            now("rbd://p/n/i?conf=/c&id=u&journal=512"),
            Ok("rbd://p/n/i?conf=/c&id=u".into())
        );
        for unchanged in [
            "tandem://10.0.0.1:7412/vm",
            "iscsi://san:3260/iqn.x/1?mark=196608",
            "iscsi://vm%secret@san:3260/iqn.x/1?abort=no&unmap=no&portal=other:3260&mark=196608",
        ] {
            assert_eq!(now(unchanged), Ok(unchanged.into()));
        }
    }

    #[test]
    fn malformed_uris_are_refused() {
        for rest in [
            "",
            "p",
            "p/",
            "p//i",
            "a/b/c/d",
            "p/i@snap",
            "p/i?conf=c",
            "p/i?id=",
            "p/i?x=1",
            "p/i?journal=pool",
            "p/\0",
        ] {
            assert!(format!("rbd://{rest}").parse::<VolumeUri>().is_err(), "{rest}");
        }
    }
}
