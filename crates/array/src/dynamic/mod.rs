//! C libraries that are loaded on first use, so that only the hosts that need one must have it.

#[cfg(test)]
pub(crate) mod headers;

/// Declares a struct with a pointer to each function, and its `load`, which tries these file names.
macro_rules! library {
    (
        $library:ident in $files:expr;
        $($name:ident($($argument:ty),*) $(-> $result:ty)?;)*
    ) => {
        pub(super) struct $library {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _library: libloading::Library,
        }

        #[cfg(test)]
        const SIGNATURES: &[$crate::dynamic::headers::Signature] =
            &[$((stringify!($name), &[$(stringify!($argument)),*], stringify!($($result)?)),)*];

        /// `None` if it is not installed. It is looked for again next time, so installing needs no restart.
        pub(super) fn load() -> Option<&'static $library> {
            static LOADED: std::sync::OnceLock<$library> = std::sync::OnceLock::new();
            // SAFETY: the library is safe to initialise, the signatures are those of its headers,
            // and the pointers live as long as the library beside them.
            let open = |file: &str| unsafe {
                let library = libloading::Library::new(file).ok()?;
                Some($library {
                    $($name: *library.get(stringify!($name).as_bytes()).ok()?,)*
                    _library: library,
                })
            };
            LOADED.get().or_else(|| {
                let library = $files.into_iter().find_map(open)?;
                Some(LOADED.get_or_init(|| library))
            })
        }
    };
}

pub(crate) use library;
