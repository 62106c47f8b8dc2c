//! Telling of a command's failure: in words on stderr, and with `--json` also by a stable code.

use std::io::Write;

use serde_json::json;
use tandem_admin::config::ConfigError;

use crate::global::has_printed;

/// The code of a command that printed its result, and found in it that work is left.
const UNFINISHED: &str = "unfinished";
/// The code of an error that has no other.
const FAILED: &str = "failed";
/// The code of a command line that cannot be parsed.
pub const USAGE: &str = "usage";

/// The code of the outermost cause that has one. `docs/scripting.md` lists them.
pub fn code(error: &anyhow::Error) -> &str {
    let known = error.chain().find_map(|cause| {
        None.or_else(|| cause.downcast_ref().map(tandem_admin::Error::code))
            .or_else(|| cause.downcast_ref().map(tandem_admin::registry_code))
            .or_else(|| cause.is::<ConfigError>().then_some("config"))
            .or_else(|| cause.is::<tandem_tls::TlsError>().then_some("tls"))
    });
    known.unwrap_or(if has_printed() { UNFINISHED } else { FAILED })
}

/// Prints the error as the command's JSON document. If it has printed one already, that stays the
/// only one on stdout, and this goes to stderr.
pub fn print_json(code: &str, message: &str) {
    let document = json!({ "error": { "code": code, "message": message } });
    match has_printed() {
        true => eprintln!("{document}"),
        false => writeln!(std::io::stdout(), "{document}").unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use strum::VariantNames;
    use tandem_admin::api::ProblemCode;
    use tandem_protocol::Refusal;

    use super::*;

    /// Codes come from variants' names, so this is what stops a renaming from changing one.
    #[test]
    fn every_code_is_documented_and_every_documented_code_exists() {
        let page = include_str!("../../../docs/scripting.md");
        let (_, table) = page.split_once("## Errors").unwrap();
        let first_cells =
            table.lines().filter_map(|line| line.strip_prefix("| `")?.split('|').next());
        let documented: BTreeSet<_> =
            first_cells.flat_map(|cell| cell.split('`').step_by(2)).collect();

        let variants = [tandem_admin::Error::VARIANTS, Refusal::VARIANTS, ProblemCode::VARIANTS];
        let of_etcd = ["etcd-unavailable", "etcd-full", "etcd-halted", "etcd-empty", "name-in-use"];
        let mut codes = BTreeSet::from_iter([&variants.concat()[..], &of_etcd].concat());
        codes.extend([FAILED, UNFINISHED, USAGE, "cancelled"]);
        // These always give the code of the refusal or the error in them.
        codes.retain(|code| !["refused", "unusable", "partly"].contains(code));
        let differing: Vec<_> = codes.symmetric_difference(&documented).collect();
        assert!(differing.is_empty(), "docs/scripting.md and the code differ in {differing:?}");
    }
}
